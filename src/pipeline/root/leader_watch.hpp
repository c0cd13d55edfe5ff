#pragma once

#include <deque>

#include "model/instrument/instrument.hpp"
#include "pipeline/root/leader_wait.hpp"
#include "pipeline/root/progress.hpp"
#include "runtime/time_limit.hpp"

namespace halvard::root {

/// Something that a standby would have published by now, or within `grace`.
struct Owed {
  /// It changes when the leader gets on.
  uint64_t mark = 0;
  Duration grace{};
  bool operator==(const Owed&) const = default;
};

/// What a standby has at hand.
struct Readiness {
  /// The frame stream's offset after the newest summary that it has read.
  Offset published;
  /// By those summaries, every window before this pulse has had its last frame.
  Pulse complete_before;
  /// It has been given all of every window before this pulse. Nothing unless it gathers them all.
  std::optional<Pulse> gathered_before;
  /// The oldest partial frame, correction or command that it could publish.
  std::optional<Owed> owed;
  /// When it read the newest window, if another is due.
  std::optional<Instant> window_at;
};

/// A standby's hedge against the leader: it says when to take over. The log's fencing makes that
/// safe at any moment. A leader that is silent, or behind this root, gets one short wait. One that
/// waits for the log gets a longer one, since the log may be as slow for any root.
class LeaderWatch {
 public:
  /// What a root has learnt. It outlasts each watch.
  struct Waits {
    Waits(Duration window_period, Instant now);
    /// Roots that keep replacing each other do so ever more slowly. And if the log kept this one
    /// waiting, it may keep the next as long.
    void note_lost_lead(Duration uncommitted_for, Instant now);

    LeaderWait for_leader;
    LeaderWait for_log;
    /// What this has grown by is added to every wait for the log, so that a takeover can finish.
    TimeLimit for_commit{kLongestWait};
  };

  /// `take_over` may destroy the watch.
  LeaderWatch(Env& env, const Instrument& instrument, uint32_t index, Waits& waits,
              std::function<void(std::string_view why)> take_over);

  void update(const Readiness& own);
  /// Whether the root that it heard last has published anything.
  bool has_heard_a_leader() const { return said_.complete_before > Pulse{}; }
  /// The root that it last heard from.
  std::optional<uint32_t> leader() const { return leader_; }

 private:
  struct Peer {
    uint32_t index;
    std::unique_ptr<Link> link;
    Pending redial;
  };
  /// Times the wait for one thing, and starts again when that changes.
  struct Clock {
    /// Returns how long the last thing took, if this ends the wait for it.
    std::optional<Duration> await(std::optional<Owed> next, Instant now);

    std::optional<Owed> owed;
    Instant since;
  };

  void time_own_turn();
  void connect(Peer& peer);
  void redial_after(Peer& peer, Duration delay);
  void hear(Peer& peer, const LeaderProgress& progress);
  void allow_for_own_lateness(Pulse complete_before);
  void review();
  std::pair<Instant, std::string_view> deadline() const;
  void arm();
  void check_own_delay(Instant due);
  void check_own_etcd(bool answered_before);

  Env& env_;
  const Instrument& instrument_;
  uint32_t index_;
  Waits& waits_;
  std::function<void(std::string_view)> take_over_;
  std::deque<Peer> peers_;
  Readiness own_;
  /// The root that was heard last, and what it said.
  std::optional<uint32_t> leader_;
  LeaderProgress said_{.idle = true};
  bool link_closed_ = false;
  Instant heard_at_;
  Instant next_word_at_;
  /// When this root was last found slow, and when the log was. Waits start again from then.
  Instant awake_at_;
  Instant log_resumed_at_;
  Clock complete_;
  Clock other_;
  Clock publishing_;
  Clock saving_;
  /// From when the leader had nothing to commit until it has nothing again.
  Clock committing_;
  /// How far the leader had come when this root fell behind it, and when that was.
  std::optional<std::pair<Pulse, Instant>> trailing_;
  Pending timer_;
  Pending turn_;
  Pending checking_;
  Pending asking_etcd_;
};

}  // namespace halvard::root
