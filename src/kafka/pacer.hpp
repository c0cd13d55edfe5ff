#pragma once

#include <optional>
#include <vector>

#include "kafka/config.hpp"
#include "kafka/cursor.hpp"

namespace halvard::kafka {

/// Decides which partition to read and how far pulses may be closed. It decides only when things
/// happen, so none of it is saved.
class Pacer {
 public:
  Pacer(const Config& config, const std::vector<Place>& places, Instant now);

  /// Where the brokers say that each partition ends.
  void set_ends(const std::vector<int64_t>& ends);
  /// The brokers did not answer. Producers may need a while to find them again.
  void note_outage(Instant now);
  /// The partition has been read up to `next`.
  void advance(size_t partition, int64_t next);
  /// It had a message for this time.
  void note_time(size_t partition, int64_t time_ns, Instant now);

  /// Of the partitions with unread messages, the one that is furthest behind.
  std::optional<size_t> next_to_read() const;
  /// Whether no other partition keeps pulses open for longer.
  bool holds_back(size_t partition, Instant now) const;
  /// The time up to which pulses may be closed. `now` and `now_ns` are from before `set_ends`.
  int64_t horizon(Instant now, int64_t now_ns) const;
  std::vector<int64_t> positions() const;

 private:
  struct Lane {
    bool has_pulses = false;
    int64_t next = 0;
    int64_t end = 0;
    int64_t last_ns = 0;
    /// The latest time that two messages in a row have reached, so that one alone moves nothing.
    int64_t reached_ns = 0;
    Instant idle_at;
  };

  static bool awaited(const Lane& lane, Instant now);

  Duration disorder_;
  Duration idle_;
  std::vector<Lane> lanes_;
};

}  // namespace halvard::kafka
