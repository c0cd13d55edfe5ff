#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "base/time.hpp"

namespace halvard::kafka {

/// What ingest has asked so far. Its questions' numbers are never 0.
struct Asked {
  uint64_t newest = 0;
  /// How many were for a stop.
  uint64_t stops = 0;
};

/// Ingest's questions for the present pulse. Each waits until the pulses before it are in Kafka.
class Questions {
 public:
  explicit Questions(Duration disorder) : linger_(std::min(disorder, kLongestLinger)) {}

  /// They had been asked by this time.
  void note(Asked asked, Instant now, int64_t now_ns) {
    if (std::exchange(noted_, asked.newest) != asked.newest) open_.push_back({asked, now, now_ns});
  }

  /// The newest that can be answered, once all that Kafka had at this time has been read. A pulse
  /// that is dated after a question ends its wait, unless the pulses' clock is seen to be ahead.
  std::optional<Asked> take_ripe(Instant now, int64_t now_ns, int64_t newest_pulse_ns) {
    std::optional<Asked> ripe;
    for (; !open_.empty(); open_.pop_front()) {
      const Question& first = open_.front();
      const bool is_passed = first.asked_ns <= newest_pulse_ns && newest_pulse_ns <= now_ns;
      if (!is_passed && now < first.asked_at + linger_) break;
      ripe = first.asked;
    }
    return ripe;
  }

 private:
  /// An order cannot wait much longer.
  static constexpr Duration kLongestLinger = 3s;

  struct Question {
    Asked asked;
    Instant asked_at;
    int64_t asked_ns = 0;
  };

  Duration linger_;
  uint64_t noted_ = 0;
  std::deque<Question> open_;
};

}  // namespace halvard::kafka
