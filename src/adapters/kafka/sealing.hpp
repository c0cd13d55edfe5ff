#pragma once

#include <span>

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/pulse_times.hpp"
#include "adapters/kafka/yield.hpp"

namespace halvard::kafka {

/// A step whose pulses have been numbered.
struct Sealing {
  const Instrument& instrument;
  const Config& config;
  const PulseTimes& times;
  const Step& step;
  /// For each source, a time after which it must close nothing.
  std::span<const int64_t> limits_ns;
};

/// Closes each source's pulses as far as `progress` allows, and fills in `yield.closings`. A source
/// that would have more open pulses than Halvard or the cursor can hold loses the oldest.
void seal(const Sealing& sealing, Progress& progress, Yield& yield);

}  // namespace halvard::kafka
