#pragma once

#include <list>

#include "pipeline/supply/supply.hpp"
#include "pipeline/tree/worker_group.hpp"

namespace halvard::tree {

/// Has a node's workers fold some shares window by window, once for all the parents that want them.
/// It goes as fast as its quickest subscriber.
class FoldStream {
 public:
  /// A backlog is worked off this many windows at a time. Once it has lasted `kLongBacklog` windows
  /// it takes more, which share their writes and wake-ups.
  static constexpr size_t kFirstUnstarted = 2;
  static constexpr size_t kMaxUnstarted = 16;
  static constexpr size_t kLongBacklog = 128;
  /// One late worker holds the others up only once this much waits for it.
  static constexpr size_t kMaxUnfinished = 1024;
  static constexpr size_t kMaxUnfinishedBytes = size_t{64} << 20;
  /// The deltas of so many windows are kept for a parent that asks a little later than another. It
  /// also folds so many that are no longer wanted, which costs its workers less than a replay.
  static constexpr size_t kNearWindows = 8;

  /// None of these may destroy the stream, or change who subscribes.
  class Subscriber {
   public:
    virtual ~Subscriber() = default;
    virtual bool has_room() const = 0;
    /// As in `Outbox`.
    virtual bool is_told(Pulse begin) const = 0;
    /// One share's delta, with the time at which the node had the window.
    virtual void take(const Delta& delta, Instant available_at) = 0;
    /// A part of a large window is done.
    virtual void on_part() = 0;
    /// As in `WentRound`.
    virtual void on_went_round(const Address& node) = 0;
    /// It had no room while another had, and is subscribed no more.
    virtual void on_dropped() = 0;
  };

  FoldStream(Context& context, supply::Neighbours& neighbours, WorkerGroup& worker_group,
             Replayer& replayer, ShareSet set, Pulse from);

  /// Whether it can give every window of these shares from `pulse` on, and none before is in the
  /// way but those that the follower may have postponed.
  bool serves(const ShareSet& set, Pulse pulse) const;
  /// Whether a new stream should start at `pulse` instead. What the log has sent cannot be taken
  /// back, so a young stream is not given up.
  bool is_far_behind(Pulse pulse) const;

  /// It is given the deltas that are kept, at once.
  void subscribe(Subscriber& subscriber);
  void unsubscribe(Subscriber& subscriber) { std::erase(subscribers_, &subscriber); }
  /// Call it when a subscriber has room again.
  void pump();
  /// As in `supply::Supply`.
  void hurry(Pulse end) { supply_.hurry(end); }

 private:
  struct Folding {
    std::map<Share, WorkerGroup::Ticket> tickets;
    std::vector<Delta> deltas;
    /// All of a delta but its share and counts.
    Delta outline;
    size_t bytes = 0;
    Instant available_at;
    /// It has tasks, and none has been answered.
    bool unstarted = false;
  };
  using Supplied = supply::Supply::Supplied;

  bool has_room() const;
  void hand_out(Supplied input);
  void hand_out_part(Supplied input);
  /// For the share with that place in the set.
  worker::Task task_of(supply::CutWindow& window, size_t place);
  uint32_t home_of(Share share) const;
  WorkerGroup::Ticket submit(worker::Task task, const Supplied& input,
                             std::function<void(Counts)> done);
  void take_result(Pulse begin, Share share, Counts counts);
  void pass_on(Folding& window, Share share, Counts counts);
  void review_sleep(bool idle);
  void finish(Folding& window);
  /// Begins again at this window, whose named bytes were gone.
  void fetch_from(Pulse begin);

  Context& context_;
  WorkerGroup& worker_group_;
  Replayer& replayer_;
  ShareSet set_;
  std::vector<Subscriber*> subscribers_;
  /// By first pulse: those under way, and the last few before them.
  std::map<Pulse, Folding> windows_;
  /// Where the next window begins.
  Pulse next_;
  size_t unfinished_bytes_ = 0;
  size_t unstarted_ = 0;
  /// All its shares were idle in the last window, and no subscriber waits for such windows.
  bool asleep_ = false;
  /// How many in a row were finished at over twice the usual pace.
  size_t quick_windows_ = 0;
  /// A large window's parts are folded one after another. These are the tasks of the one under way,
  /// and each share's counts so far.
  std::map<Share, WorkerGroup::Ticket> part_tickets_;
  std::map<Share, Counts> earlier_;
  Instant started_at_;
  /// When the last window was finished, or else reading began.
  Instant finished_at_;
  /// What a worker has made of no events, under that version of the settings.
  std::optional<std::pair<uint64_t, Counts>> blank_;
  supply::Supply supply_;
};

/// A node's streams. Each lasts as long as a subscriber holds it.
class FoldStreams {
 public:
  FoldStreams(Context& context, supply::Neighbours& neighbours, WorkerGroup& worker_group,
              Replayer& replayer)
      : context_(context),
        neighbours_(neighbours),
        worker_group_(worker_group),
        replayer_(replayer) {}

  /// The oldest that serves them, or null. So subscribers that catch up with each other end up on
  /// one.
  std::shared_ptr<FoldStream> find(const ShareSet& set, Pulse pulse) const;
  std::shared_ptr<FoldStream> start(const ShareSet& set, Pulse pulse);

 private:
  Context& context_;
  supply::Neighbours& neighbours_;
  WorkerGroup& worker_group_;
  Replayer& replayer_;
  std::list<std::weak_ptr<FoldStream>> streams_;
};

}  // namespace halvard::tree
