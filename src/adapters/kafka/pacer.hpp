#pragma once

#include <optional>
#include <vector>

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/roster.hpp"

namespace halvard::kafka {

/// Decides which partition to read, and how far pulses may be numbered. A numbered pulse still
/// takes events until `Roster` lets it be closed. This decides only when things happen, so none of
/// it is saved. Its `now_ns` is the bridge's clock.
class Pacer {
 public:
  /// Nothing is numbered or given up before `quiet_from`.
  Pacer(const Instrument& instrument, const Config& config, const Checkpoint& checkpoint,
        Instant now, Instant quiet_from);

  void hold(Instant quiet_from) { quiet_from_ = quiet_from; }
  /// Nothing after this time is numbered, and while memory is crowded it is not read either.
  void stop_at(int64_t time_ns) { stop_ns_ = time_ns; }
  /// Where the brokers say that each partition ends.
  void set_ends(const std::vector<int64_t>& ends);
  /// The partition has been read up to `next`.
  void advance(size_t partition, int64_t next);
  /// It had a message, which tells of this time.
  void note(size_t partition, int64_t time_ns, int64_t written_ns, Instant now, int64_t now_ns,
            size_t bytes = 0);

  /// Of the partitions with unread messages, the one that is furthest behind. If memory
  /// `is_crowded`, only one that keeps pulses from being numbered.
  std::optional<size_t> next_to_read(Instant now, bool is_crowded) const;
  std::vector<int64_t> positions() const;

  // In these three, the times are from before `set_ends`.

  /// A step up to what has been read, and no further than `allow` has last said.
  Step step(Instant now, int64_t now_ns) const;
  Reckoning reckon(Instant now, int64_t now_ns, bool is_crowded) const;
  /// Brokers are not asked at one instant. By the next step, all have been asked since the pulses
  /// so far were read, so a run's start that was written before them has been seen.
  void allow(const Review& review, Instant now, int64_t now_ns);

 private:
  /// A run of messages that all lie beyond what is sure.
  struct Leap {
    int64_t least_ns = kNeverNs;
    /// How far it has come from there by small steps.
    int64_t reached_ns = 0;
    int64_t last_ns = 0;
    size_t messages = 0;
    size_t bytes = 0;
  };

  struct Lane {
    TopicUse use;
    int64_t next = 0;
    int64_t end = 0;
    int64_t last_ns = 0;
    /// The latest time that two messages in a row have reached, so that one alone moves nothing.
    int64_t reached_ns = 0;
    /// A time that it reached by small steps, or that a great many messages bear out. In a backlog
    /// no clock shows a time to be wild, so only this counts while there is more to read.
    int64_t sure_ns = 0;
    Leap leap;
    /// When `last_ns` was set.
    Instant told_at;

    bool is_unread() const { return next < end; }
    int64_t read_ns() const { return is_unread() ? std::min(sure_ns, reached_ns) : reached_ns; }
  };

  void note_leap(Lane& lane, int64_t time_ns, size_t bytes) const;
  /// The time up to which a lane lets pulses be numbered, or `kNeverNs` if it is idle.
  int64_t limit_of(const Lane& lane, Instant now) const;
  int64_t limit_ns(Instant now) const;
  /// The latest time that messages of pulses bear out.
  int64_t newest_ns() const;

  const int64_t disorder_ns_;
  const int64_t lead_ns_;
  const Duration idle_;
  Instant quiet_from_;
  std::vector<Lane> lanes_;
  /// Nothing until the producers have been reviewed.
  std::optional<int64_t> allowed_ns_;
  int64_t stop_ns_ = kNeverNs;
  bool waits_for_timing_ = false;
};

}  // namespace halvard::kafka
