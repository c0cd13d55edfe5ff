#include "pipeline/reduction/sieve.hpp"

#include <cmath>

#include "base/error.hpp"

namespace halvard::reduction {
namespace {

/// NaN if the sensor had none at that pulse of the frame.
double value_at(const Frame& frame, const std::string& sensor, Pulse pulse) {
  const auto gaps = frame.sensor_gaps.find(sensor);
  if (gaps != frame.sensor_gaps.end() && contains(gaps->second, pulse)) return NAN;
  double value = NAN;
  for (const std::vector<Reading>* readings : {&frame.in_force, &frame.readings}) {
    for (const Reading& reading : *readings) {
      if (reading.name == sensor && reading.pulse <= pulse)
        value = reading.valid && !reading.of_other_sensor ? reading.value : NAN;
    }
  }
  return value;
}

bool passes(const PulseFilter& filter, const Frame& frame, Pulse pulse) {
  return filter.pulses.contains(pulse) &&
         std::ranges::all_of(filter.sensors, [&](const SensorRange& range) {
           const double value = value_at(frame, range.sensor, pulse);
           return value >= range.low && value < range.high;
         });
}

}  // namespace

PulseRange pulses_to_read(const ReductionOrder& order) {
  const auto [begin, end] = order.pulses;
  const PulseRange& wanted = order.filter.pulses;
  return {std::max(begin, wanted.begin),
          std::min(end, std::min(end, wanted.end) + RecentPulses::kLags)};
}

Window Sieve::sift(Frame& frame) {
  for (const auto& [source, gaps] : frame.gaps) {
    if (gaps.unlisted > 0 && !order_.filter.sensors.empty()) {
      throw Error("the window of pulse {} has too many readings to filter by",
                  id_of(frame.window.begin));
    }
  }
  Window window = frame.window;
  if (!vetoed_) {
    // The pulses before a run keep their vetoes, and pass if its first pulse does.
    const bool from_start =
        window.begin == order_.pulses.begin && passes(order_.filter, frame, window.begin);
    vetoed_ = from_start ? window.earlier.vetoed : window.earlier.declared;
  }
  window.earlier.vetoed = *vetoed_ & window.earlier.declared;
  frame.window.pulses.clear();
  for (PulseInfo& info : window.pulses) {
    if (order_.veto_mask) info.vetoed = (info.veto_bits & *order_.veto_mask) != 0 || info.held != 0;
    if (passes(order_.filter, frame, info.pulse)) {
      frame.window.pulses.push_back(info);
    } else {
      info.vetoed = true;
    }
  }
  if (!passes(order_.filter, frame, window.end - 1)) frame.window.skipped = 0;
  vetoed_ = window.recent_at(window.end - 1).vetoed;
  return window;
}

}  // namespace halvard::reduction
