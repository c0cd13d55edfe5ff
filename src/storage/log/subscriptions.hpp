#pragma once

#include <functional>
#include <optional>

#include "runtime/hedge.hpp"
#include "storage/log/sources.hpp"

namespace halvard::log {

/// Decides what one reader asks of whom. One node serves it, a second sends copies of small
/// entries, and the others send notices. When a committed entry has not come, a hedge turns to
/// another node. But while its machine's port is full it keeps to the node on that machine, since
/// reading from afar would take the bandwidth that this node lacks.
class Subscriptions {
 public:
  /// `id` is the reader's. `buffering` says whether it holds entries that it could deliver.
  /// `neighbour` is the log node whose disk it shares, if any.
  Subscriptions(Peers& peers, uint64_t id, ReadOptions options, bool verbatim, Address neighbour,
                std::function<bool()> buffering);

  const ReadOptions& options() const { return options_; }
  Sources& sources() { return sources_; }
  /// Whether no node has yet found where reading starts.
  bool seeking() const { return !next_; }
  /// The offset after the last one taken. While seeking, any committed entry is waited for.
  Offset next() const { return next_.value_or(Offset{}); }

  void set_lazy(bool lazy);
  void on_link_change(Peer& peer);
  void on_tick();
  void on_notice(Source& source, Notice notice);
  /// Returns whether the next entry is gone for good.
  [[nodiscard]] bool on_missing(Source& source, const Missing& missing);
  /// Returns whether to keep its entries, whose offsets are `range`.
  [[nodiscard]] bool on_batch(Source& source, const Batch& batch, store::OffsetRange range);
  /// The reader has taken the entries before `end`.
  void advance(Offset end);
  /// Gives credit, and makes sure that a node is serving and that a hedge runs while one is late.
  void supervise();

 private:
  /// What the serving node has been asked, and has said.
  struct Turn {
    uint64_t number = 0;
    /// One past the last entry that it has sent.
    Offset sent;
    /// It has announced a batch that will take a while.
    bool announced = false;
    /// When it began, or the node last sent or announced a batch.
    Instant served_at;
    bool stopping = false;
    /// Its link's count of bytes when the present wait began, and whether it was pinged then.
    uint64_t bytes_before_wait = 0;
    bool pinged = false;
  };

  bool behind() const { return next() < committed_; }
  uint64_t lag() const { return behind() ? committed_ - next() : 0; }
  void note_progress_of(Source& source, Offset end, const Synced& synced);
  void watch_first_node();
  void on_caught_up();
  Source* beside_full_port();
  bool waits_for_port();
  void begin_wait(bool ping);
  void on_late();
  void turn_away();
  Source* candidate();
  void find_server();
  void serve_from(Source& source);
  Subscribe subscription() const;

  Peers& peers_;
  uint64_t id_;
  ReadOptions options_;
  bool verbatim_;
  Address neighbour_;
  std::function<bool()> buffering_;
  Sources sources_;
  Source* serving_ = nullptr;
  Turn turn_;
  /// Whether the serving node, and the one that sends copies, have been chosen since the last tick.
  bool ranked_ = false;
  bool assigned_ = false;
  std::optional<Offset> next_;
  Offset next_at_tick_;
  Offset next_two_ticks_ago_;
  /// While seeking: the nodes have shown that no entry before this passes the pulse.
  Offset seek_floor_;
  Offset committed_;

  Patience patience_;
  std::optional<Hedge> hedge_;
  Pending starting_;
  Offset awaited_;
  uint64_t lag_before_wait_ = 0;
  /// It has left a node without asking, and has not caught up since.
  bool turned_away_ = false;
};

}  // namespace halvard::log
