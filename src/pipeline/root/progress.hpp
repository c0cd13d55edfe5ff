#pragma once

#include <functional>
#include <map>

#include "base/ids.hpp"
#include "runtime/env.hpp"

namespace halvard::root {

/// A standby opens a link to each other root with this, to hear of its progress.
struct Watch {
  static constexpr MessageType kType = 0x0521;
  MSGPACK_DEFINE()
};

/// How far a root that leads, or is about to, has come. The summary stream cannot tell a late
/// leader from a slow log, and this can.
struct LeaderProgress {
  static constexpr MessageType kType = 0x0523;
  /// It has appended the last frame of every window before this pulse.
  Pulse complete_before;
  /// As offsets in the frame stream, how far each of its two streams has committed.
  Offset published;
  Offset saved;
  /// Whether it waits for each of them to open or to commit.
  bool publishing = false;
  bool saving = false;
  /// It may append no frame, for a reason that would hold any root back.
  bool held = false;
  /// No window is due.
  bool idle = false;
  /// Of the largest entry that it has yet to save.
  uint64_t largest_bytes = 0;
  /// It sends the next of these within this time.
  int64_t next_within_ns = 0;
  /// Its runs wait for the catalogue, and it cannot reach etcd.
  bool lacks_etcd = false;
  MSGPACK_DEFINE(complete_before, published, saved, publishing, saving, held, idle, largest_bytes,
                 next_within_ns, lacks_etcd)
};

/// Tells the standbys of each step, and repeats the last if no other follows.
class ProgressSender {
 public:
  /// Past this many links from standbys, the oldest is closed.
  static constexpr size_t kMaxWatchers = 16;

  /// `progress` gives nothing while this root stands by.
  ProgressSender(Env& env, Duration window_period,
                 std::function<std::optional<LeaderProgress>()> progress)
      : env_(env), window_period_(window_period), progress_(std::move(progress)) {}

  void add_watcher(std::unique_ptr<Link> link);
  /// The steps of a burst are told together.
  void note_step();

 private:
  void send();

  Env& env_;
  Duration window_period_;
  std::function<std::optional<LeaderProgress>()> progress_;
  std::map<uint64_t, std::unique_ptr<Link>> watchers_;
  uint64_t next_watcher_ = 0;
  Instant stepped_at_;
  Instant sent_at_;
  Pending next_;
};

}  // namespace halvard::root
