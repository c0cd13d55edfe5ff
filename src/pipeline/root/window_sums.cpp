#include "pipeline/root/window_sums.hpp"

namespace halvard::root {

void WindowSums::add(const Sensor& sensor, const Reading& reading, PulseRange pulses) {
  // Such a reading tells of the past alone.
  if (pulses.empty() && (reading.placement == Placing::kLate || reading.age_ns > 0)) return;
  const PulseRange touched{pulses.begin, std::max(pulses.end, pulses.begin + 1)};
  if (const auto gate = gates_.find(sensor.name); gate != gates_.end()) {
    gate->second.range.contains(reading.value) ? add_range(in_range_[sensor.name], pulses)
                                               : add_range(out_of_range_[sensor.name], touched);
  }
  const auto from = [this](Pulse pulse) {
    return std::ranges::lower_bound(window_.pulses, pulse, {}, &PulseInfo::pulse);
  };
  const auto good =
      std::ranges::count(from(touched.begin), from(touched.end), false, &PulseInfo::vetoed);
  if (good == 0) return;
  SensorSum& sum = sums_[sensor.name];
  sum.unit = sensor.unit;
  sum.widen({reading.value, reading.value});
  sum.marked = sum.marked || reading.has_range();
  if (pulses.empty()) return;
  sum.pulses += static_cast<uint64_t>(good);
  sum.sum += reading.value * static_cast<double>(good);
}

void WindowSums::add_rivals(const std::string& sensor, const Rivals& rivals) {
  if (sums_.contains(sensor)) sums_.at(sensor).marked = true;
  if (!gates_.contains(sensor)) return;
  for (const PulseInfo& info : window_.pulses) {
    const PulseRange pulse{info.pulse, info.pulse + 1};
    const std::optional<ValueRange> values = rivals.values_in(pulse);
    if (values && !gates_.at(sensor).range.contains(*values))
      add_range(out_of_range_[sensor], pulse);
  }
}

SensorSums WindowSums::finish(const std::map<std::string, Sensor>& sensors) {
  for (const auto& [name, gate] : gates_) {
    if (!sensors.contains(name)) continue;
    for (const PulseInfo& info : window_.pulses) {
      if (info.vetoed ||
          (contains(in_range_[name], info.pulse) && !contains(out_of_range_[name], info.pulse))) {
        continue;
      }
      SensorSum& sum = sums_[name];
      add_range(sum.unguarded, {info.pulse - info.skipped, info.pulse + 1});
      ++sum.unguarded_pulses;
      sum.unguarded_charge_uah += info.charge_uah;
    }
  }
  return std::move(sums_);
}

}  // namespace halvard::root
