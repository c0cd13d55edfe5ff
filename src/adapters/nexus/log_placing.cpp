#include "adapters/nexus/log_placing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/pulse_times.hpp"
#include "base/find_pulse.hpp"

namespace halvard::nexus {
namespace {

[[noreturn]] void fail_for_times(const Node& log, const Series& series) {
  if (!series.time_fault.empty()) throw Error("{}", series.time_fault);
  log.fail("its times do not say which pulses its values are for");
}

size_t count_unplaced(const std::vector<std::optional<size_t>>& positions) {
  return std::ranges::count(positions, std::optional<size_t>());
}

/// Whether no value is lacking, or most lie next to another.
bool come_in_stretches(const std::vector<double>& values) {
  const auto has = [&](size_t at) { return at < values.size() && !std::isnan(values[at]); };
  size_t known = 0;
  size_t in_stretches = 0;
  for (size_t at = 0; at < values.size(); ++at) {
    known += has(at) ? 1 : 0;
    in_stretches += has(at) && (has(at - 1) || has(at + 1)) ? 1 : 0;
  }
  return known == values.size() || in_stretches * 4 > known * 3;
}

}  // namespace

LogPlacer::LogPlacer(const Recording& recording, const Note& note)
    : recording_(recording),
      note_(note),
      half_period_ns_(
          std::max<int64_t>(std::llround(recording.period_ns / 2), recording.same_pulse_ns)),
      exported_(is_export(recording.contents.entry)),
      listed_(recording.pulses.size(), exported_ || recording.pulses[0].time_ns == kBadTime) {
  const std::vector<int64_t>* last = nullptr;
  for (const EventStream& stream : recording.streams) {
    if (exported_ || (last != nullptr && *last == stream.times_ns)) continue;
    last = &stream.times_ns;
    for (const int64_t time : stream.times_ns) {
      const std::optional<size_t> at = nearest(time);
      if (!at) continue;
      listed_[*at] = true;
      const int64_t after_ns = time - recording.pulses[*at].time_ns;
      if (after_ns <= recording.same_pulse_ns) spread_ns_ = std::max(spread_ns_, after_ns);
    }
  }
}

std::optional<size_t> LogPlacer::nearest(int64_t time_ns) const {
  return within(time_ns, half_period_ns_);
}

std::optional<size_t> LogPlacer::within(int64_t time_ns, int64_t reach_ns) const {
  const std::vector<PulseInfo>& pulses = recording_.pulses;
  if (time_ns == kBadTime || pulses[0].time_ns == kBadTime) return std::nullopt;
  const FoundPulse<PulseInfo> found = find_pulse_at(pulses, time_ns - 1);
  const bool is_past =
      found.next == nullptr ||
      (found.last != nullptr && time_ns - found.last->time_ns < found.next->time_ns - time_ns);
  const PulseInfo* const pulse = is_past ? found.last : found.next;
  if (std::abs(pulse->time_ns - time_ns) > reach_ns) return std::nullopt;
  return pulse - pulses.data();
}

LogPlacer::Positions LogPlacer::by_time(const std::vector<int64_t>& times_ns,
                                        int64_t reach_ns) const {
  Positions positions;
  positions.reserve(times_ns.size());
  for (const int64_t time : times_ns) positions.push_back(within(time, reach_ns));
  return positions;
}

LogPlacer::Positions LogPlacer::by_order(size_t count) const {
  const auto listing = std::ranges::find(
      recording_.streams, count, [](const EventStream& one) { return one.times_ns.size(); });
  if (!exported_ && listing != recording_.streams.end()) {
    Positions positions = by_time(listing->times_ns, half_period_ns_);
    if (count_unplaced(positions) == 0) return positions;
  }
  Positions positions;
  for (size_t at = 0; count == recording_.pulses.size() && at < count; ++at)
    positions.emplace_back(at);
  return positions;
}

LogPlacer::Positions LogPlacer::positions_of(const Node& log, const Series& series) const {
  const size_t count = series.values.size();
  Positions ordered = by_order(count);
  if (exported_ || series.times_ns.empty()) {
    if (ordered.size() != count) fail_for_times(log, series);
    return ordered;
  }
  Positions timed = by_time(series.times_ns, recording_.same_pulse_ns);
  if (count_unplaced(timed) == 0) return timed;
  std::vector<int64_t> pulse_times;
  for (const auto& position : ordered) pulse_times.push_back(recording_.pulses[*position].time_ns);
  const auto shift = steady_shift(series.times_ns, pulse_times, recording_.same_pulse_ns);
  // A value may be stamped at any time within its pulse's period.
  if (lie_in_periods(series.times_ns, pulse_times, 2 * half_period_ns_)) return ordered;
  const auto agree = [](const auto& time, const auto& order) { return !time || time == order; };
  if (std::ranges::equal(timed, ordered, agree)) return ordered;
  timed = by_time(series.times_ns, half_period_ns_);
  if (shift || (!ordered.empty() && count_unplaced(timed) > 1 + count / 10))
    log.fail("it has a value for each pulse, but its times are those of other pulses");
  return timed;
}

PlacedLog LogPlacer::place(const Node& log, const Series& series) const {
  const Positions positions = positions_of(log, series);
  PlacedLog placed{std::vector<double>(recording_.pulses.size(), NAN)};
  std::vector<size_t> entries(placed.values.size());
  std::set<size_t> contested;
  size_t unplaced = 0;
  for (size_t entry = 0; entry < positions.size(); ++entry) {
    const double value = series.values[entry];
    if (!positions[entry] || !std::isfinite(value) || value < 0) {
      ++unplaced;
      continue;
    }
    const size_t at = *positions[entry];
    if (std::isnan(placed.values[at])) {
      placed.values[at] = value;
      entries[at] = entry;
      continue;
    }
    // A forwarder repeats its last update, with the same time and value.
    const bool same_time =
        series.times_ns.empty() ||
        std::abs(series.times_ns[entry] - series.times_ns[entries[at]]) <= kSamePulseNs;
    if (!same_time || value != placed.values[at]) contested.insert(at);
  }
  const size_t known = std::ranges::count_if(placed.values, [](double one) { return one >= 0; });
  placed.is_of_each_pulse = come_in_stretches(placed.values) && contested.size() <= 1 + known / 10;
  for (const size_t at : contested) placed.values[at] = NAN;
  if (placed.is_of_each_pulse && unplaced > 0)
    note_(fmt::format("{}: {} values fit no pulse, and are left out", log.path(), unplaced));
  if (placed.is_of_each_pulse && !contested.empty())
    note_(fmt::format("{}: {} pulses have several values, so none", log.path(), contested.size()));
  return placed;
}

/// A log of each pulse that lacks most of them still shows its kind: most of its values only repeat
/// the one before. In a log of changes few do.
PlacedLog LogPlacer::place_states(const Node& log, const Series& series,
                                  const std::function<bool(double)>& vetoes) const {
  PlacedLog placed = place(log, series);
  const size_t known = std::ranges::count_if(placed.values, [](double one) { return one >= 0; });
  const size_t listed = std::ranges::count(listed_, true);
  if (known >= listed) return placed;
  size_t telling = 0;
  size_t repeats = 0;
  for (size_t at = 0; at < placed.values.size(); ++at) {
    if (std::isnan(placed.values[at]) || vetoes(placed.values[at])) continue;
    ++telling;
    repeats += at > 0 && placed.values[at] == placed.values[at - 1] ? 1 : 0;
  }
  if (2 * telling < listed && 2 * repeats <= telling) placed.is_of_each_pulse = false;
  return placed;
}

std::vector<double> LogPlacer::in_force(const Node& log, const Series& series) const {
  const std::vector<PulseInfo>& pulses = recording_.pulses;
  std::map<int64_t, double> changes;
  for (size_t at = 0; at < series.times_ns.size(); ++at) {
    if (series.times_ns[at] != kBadTime && std::isfinite(series.values[at]))
      changes[series.times_ns[at]] = series.values[at];
  }
  if (changes.empty() || pulses[0].time_ns == kBadTime) fail_for_times(log, series);
  std::vector<double> values;
  values.reserve(pulses.size());
  for (const PulseInfo& pulse : pulses) {
    const auto after = changes.upper_bound(pulse.time_ns + spread_ns_ + kSamePulseNs);
    values.push_back(after == changes.begin() ? NAN : std::prev(after)->second);
  }
  return values;
}

}  // namespace halvard::nexus
