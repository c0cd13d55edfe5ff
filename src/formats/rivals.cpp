#include "formats/rivals.hpp"

#include <algorithm>
#include <ranges>

namespace halvard {

ValueRange values_of(const Reading& reading) {
  const bool is_number =
      reading.valid && !std::isnan(reading.value) && reading.placement != Placing::kUnplaced;
  return is_number ? ValueRange{reading.value, reading.value} : kAnyValue;
}

void Rivals::add(PulseRange pulses, ValueRange values) {
  if (pulses.empty()) return;
  ValueRange& known = values_.try_emplace({pulses.begin, pulses.end}, values).first->second;
  known = known.with(values);
}

void Rivals::add(const Rivals& more) {
  for (const auto& [pulses, values] : more.values_) add({pulses.first, pulses.second}, values);
}

Rivals Rivals::take_before(Pulse end) {
  Rivals taken;
  while (!empty() && values_.begin()->first.first < end) {
    const auto [pulses, values] = *values_.begin();
    values_.erase(values_.begin());
    taken.add({pulses.first, std::min(pulses.second, end)}, values);
    add({end, pulses.second}, values);
  }
  return taken;
}

void Rivals::place_in_era(Era era) {
  for (const auto& [pulses, values] : std::exchange(values_, {}))
    add({in_era(era, pulses.first), in_era(era, pulses.second)}, values);
}

PulseRanges Rivals::pulses() const {
  PulseRanges all;
  for (const auto& [begin, end] : values_ | std::views::keys) add_range(all, {begin, end});
  return all;
}

std::optional<ValueRange> Rivals::values_in(PulseRange pulses) const {
  std::optional<ValueRange> all;
  for (const auto& [its, values] : values_) {
    if (its.first >= pulses.end) break;
    if (its.second > pulses.begin) all = values.with(all);
  }
  return all;
}

void add_rival(SensorRivals& rivals, const Reading& reading, PulseRange within) {
  const PulseRange pulses{std::max(reading.earliest, within.begin),
                          std::min(reading.pulse, within.end)};
  if (reading.has_range() && !pulses.empty()) rivals[reading.name].add(pulses, values_of(reading));
}

}  // namespace halvard
