#pragma once

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/yield.hpp"

namespace halvard::kafka {

/// Relates the bridge's clock, which is UTC, to the pulses' by the lead that the description
/// declares. Nothing is estimated: the messages can only prove that lead false. All times here are
/// by the pulses' clock.
class Clocks {
 public:
  Clocks(const Instrument& instrument, const Config& config, const Checkpoint& checkpoint);

  /// Call it for each step, once its messages have been taken.
  void begin(const Step& step);
  /// Whether the step's messages were read before this time had come.
  bool is_ahead(int64_t time_ns) const { return time_ns - slack_ns_ > read_by_ns_; }
  /// Whether pulses come before their times, so that their clock leads by more than is declared.
  /// `pulse_ns` is of one that is being numbered.
  bool is_contradicted(int64_t pulse_ns = 0) const;
  /// How long pulses take to get here. Their clock may be slower than declared by any part of that.
  int64_t delay_ns(int64_t pulse_ns) const;
  /// Gives the pulse's run an omission if the lead is contradicted there.
  void mark(const PulseInfo& pulse, Yield& yield);

 private:
  const Config& config_;
  const Checkpoint& checkpoint_;
  const int64_t lead_ns_;
  const int64_t slack_ns_;
  int64_t now_ns_ = 0;
  int64_t read_by_ns_ = kNeverNs;
  /// Every partition with pulses that are not numbered yet has reached this time.
  int64_t reached_ns_ = 0;
  /// The last pulse that was read and that the step may number.
  int64_t newest_ns_ = 0;
  bool was_contradicted_ = false;
};

}  // namespace halvard::kafka
