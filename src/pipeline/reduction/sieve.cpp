#include "pipeline/reduction/sieve.hpp"

#include <cmath>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "formats/slices.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/parts.hpp"

namespace halvard::reduction {
namespace {

bool passes(const PulseFilter& filter, const Frame& frame, Pulse pulse) {
  return filter.pulses.contains(pulse) &&
         std::ranges::all_of(filter.sensors, [&](const SensorRange& range) {
           const auto [low, high] = possible_values(frame, range.sensor, pulse);
           return low >= range.low && high < range.high;
         });
}

}  // namespace

PulseRange pulses_to_read(const ReductionOrder& order) {
  const auto [begin, end] = order.pulses;
  const PulseRange& wanted = order.filter.pulses;
  return {std::max(begin, wanted.begin),
          std::min(end, std::min(end, wanted.end) + RecentPulses::kLags)};
}

Sieve::Sieve(const ReductionOrder& order, SensorRivals late_rivals)
    : order_(order), late_rivals_(std::move(late_rivals)) {
  if (const Axis* axis = sensor_axis(order.histogram)) sensor_edges_ = bin_edges(*axis);
  for (const std::string& whole_name : order.parts | std::views::keys) {
    const PartName part(whole_name);
    if (part.kind->name == "sensor") described_sensors_.emplace_back(part.name);
  }
}

void Sieve::add_late_rivals(Frame& frame) {
  const PulseRange last{frame.window.end - 1, frame.window.end};
  for (auto& [name, later] : late_rivals_) {
    const Rivals own = later.take_before(last.end);
    if (!own.empty()) frame.rivals[name].add(own);
    // They tell whether the next pulse enters its bin.
    if (const std::optional<ValueRange> values = own.values_in(last)) later.add(last, *values);
  }
}

void Sieve::note(const Frame& frame, PulseNotes& notes) const {
  const Axis* axis = sensor_axis(order_.histogram);
  for (const Pulse pulse : sensed_pulses(frame.window)) {
    PulseNote note{.fails = !passes(order_.filter, frame, pulse)};
    if (axis != nullptr) {
      note.sensor = sliced_value(frame, axis->sensor, sensor_edges_, pulse);
      note.enters = enters_bin(frame, axis->sensor, sensor_edges_, pulse);
    }
    for (const auto& [name, in_step] : frame.motors) {
      if (!in_step) note.motors[name] = sensor_value(frame, name, pulse);
    }
    // The frame judged only the motors of its time, by their tolerances of that time.
    for (const std::string& name : described_sensors_)
      note.motors[name] = sensor_value(frame, name, pulse);
    if (note.fails || note.sensor || !note.motors.empty()) notes[pulse] = std::move(note);
  }
}

Window Sieve::sift(Frame& frame) {
  for (const auto& [source, gaps] : frame.gaps) {
    if (gaps.unlisted > 0 && (!order_.filter.sensors.empty() || awaits_sensors(order_.histogram))) {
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
    flight_ = from_start ? window.flight : window.flight.vetoed();
  }
  flight_.describe(window.flight);
  window.flight = flight_;
  frame.window.flight = {};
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
  flight_ = window.flight_at_end();
  std::erase_if(strays_, [&](const auto& one) { return !one.second.bears_on(window.begin); });
  for (const auto& [name, stray] : std::exchange(frame.strays, {})) add_stray(strays_, name, stray);
  window.flight.allow_for(strays_, window.begin, /*placed=*/true);
  return window;
}

}  // namespace halvard::reduction
