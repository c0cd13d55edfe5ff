// The pulses of a file, and which events belong to each.

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/pulse_times.hpp"
#include "adapters/nexus/recording.hpp"
#include "adapters/nexus/units.hpp"
#include "base/error.hpp"

namespace halvard::nexus {
namespace {

using Lists = std::vector<std::vector<int64_t>*>;

constexpr double kShortestPeriodNs = 0.99e6;
constexpr double kLongestPeriodNs = 1.01e10;
/// Six days at 60 Hz.
constexpr uint64_t kMaxPulses = uint64_t{1} << 25;

bool is_plausible(double period_ns) {
  return period_ns >= kShortestPeriodNs && period_ns <= kLongestPeriodNs;
}

/// The shortest period that any one list keeps, or 0.
double own_period(const Lists& lists) {
  double shortest = 0;
  for (std::vector<int64_t>* list : lists) {
    if (list != lists[0] && *list == *lists[0]) continue;
    const double period = typical_period(distinct_pulses({list}));
    if (period > 0 && (shortest == 0 || period < shortest)) shortest = period;
  }
  return shortest;
}

bool has_time_near(const std::vector<int64_t>& times, int64_t time, int64_t reach_ns) {
  const auto near = std::ranges::lower_bound(times, time - reach_ns);
  return near != times.end() && *near <= time + reach_ns;
}

/// The times of a charge log that has an entry for each of these pulses. Otherwise none.
std::vector<int64_t> logged_pulses(std::vector<int64_t> times, const std::vector<int64_t>& listed,
                                   int64_t same_ns) {
  mend_wild_times({&times});
  const std::vector<int64_t> logged = distinct_pulses({&times}, same_ns);
  const size_t found = std::ranges::count_if(
      listed, [&](int64_t time) { return has_time_near(logged, time, same_ns); });
  return found * 10 >= listed.size() * 9 ? logged : std::vector<int64_t>();
}

/// A step of several periods leaves out pulses. They were empty, and are added, unless the file
/// `lists_all` that the instrument got: then their IDs are skipped.
void number_pulses(Recording& recording, const std::vector<int64_t>& times, const Beat& beat,
                   bool lists_all) {
  std::vector<PulseInfo>& pulses = recording.pulses;
  pulses.push_back({.time_ns = times[0]});
  for (const int64_t time : std::span(times).subspan(1)) {
    const PulseInfo last = pulses.back();
    const auto step = static_cast<double>(time - last.time_ns);
    const uint64_t periods = beat.is_kept ? std::max(std::llround(step / beat.period_ns), 1LL) : 1;
    if (last.pulse.value + periods > kMaxPulses) {
      throw Error("by {} the file spans more than {} pulses, which is the limit", format_time(time),
                  kMaxPulses);
    }
    for (uint64_t added = beat.stride; added < periods && !lists_all; added += beat.stride) {
      const double part = static_cast<double>(added) / static_cast<double>(periods);
      pulses.push_back({last.pulse + added, last.time_ns + std::llround(step * part)});
    }
    pulses.push_back({last.pulse + periods, time});
  }
}

/// Groups may list different pulses, repeat one, list them out of order, or stamp them by clocks
/// that differ a little.
void join_by_time(Recording& recording, const Lists& lists, double stated_ns, const Note& note) {
  const double own_ns = own_period(lists);
  const int64_t grain_ns = recording.clock.grain_ns();
  const int64_t same_ns = recording.same_pulse_ns =
      std::max<int64_t>(kSamePulseNs, std::llround(stated_ns > 0 ? stated_ns / 4 : own_ns / 10));
  std::vector<int64_t> times = distinct_pulses(lists, same_ns);
  if (distinct_pulses(lists).size() > times.size())
    note(fmt::format("pulse times within {:.3g} ms are taken as one pulse's", same_ns / 1e6));
  const Series charge = charge_series_of(recording);
  std::vector<int64_t> logged = logged_pulses(charge.times_ns, times, same_ns);
  if (stated_ns > 0 && !beat_of(logged, stated_ns, grain_ns).is_kept) logged.clear();
  // A log that only runs on another clock tells of no further pulses.
  if (steady_shift(charge.times_ns, times, same_ns) ||
      lie_in_periods(charge.times_ns, times, std::llround(own_ns))) {
    logged.clear();
  }
  const bool lists_all = !logged.empty() || charge.values.size() == times.size();
  std::erase_if(logged, [&](int64_t time) { return has_time_near(times, time, 2 * same_ns); });
  times = distinct_pulses({&times, &logged}, same_ns);

  const double period_ns = stated_ns > 0 ? stated_ns : typical_period(times);
  const Beat beat = is_plausible(period_ns) ? beat_of(times, period_ns, grain_ns) : Beat();
  if (times.size() > 1 && is_plausible(period_ns) &&
      static_cast<double>(grain_ns) > period_ns / 2) {
    throw Error(
        "event_time_zero has single precision, which is only good to {:.3g} ms by the run's end, "
        "so its pulses cannot be told apart",
        static_cast<double>(grain_ns) / 1e6);
  }
  recording.keeps_beat = beat.is_kept;
  recording.period_ns = beat.is_kept ? beat.period_ns * static_cast<double>(beat.stride) : own_ns;
  number_pulses(recording, times, beat, lists_all);
  for (EventStream& stream : recording.streams) {
    for (Slice& one : stream.slices) {
      const auto after = std::ranges::upper_bound(recording.pulses, stream.times_ns[one.pulse], {},
                                                  &PulseInfo::time_ns);
      one.pulse = after[-1].pulse.value;
    }
    std::ranges::stable_sort(stream.slices, {}, &Slice::pulse);
  }
}

}  // namespace

void find_pulses(Recording& recording, const ReadOptions& options, double pulse_hz,
                 const Note& note) {
  Lists lists;
  bool guessed = false;
  for (EventStream& stream : recording.streams) {
    const Node field = required_field(stream.group, "event_time_zero");
    guessed = guessed || (options.pulse_time_unit.empty() && field.attribute("units").empty());
    stream.times_ns = recording.clock.read_pulses(field);
    slice_by_index(stream, is_export(recording.contents.entry), note);
    if (!stream.times_ns.empty() && stream.kind != EventStream::Kind::kUndeclared)
      lists.push_back(&stream.times_ns);
  }
  if (lists.empty()) throw Error("{} has no pulses", options.file.string());
  const auto are_alike = [&] {
    return std::ranges::all_of(lists, [&](const auto* list) { return *list == *lists[0]; });
  };
  // An export lists each pulse once and in order, whatever time the timing system gave it.
  const bool exported = is_export(recording.contents.entry) && are_alike();
  const bool kept = exported && std::ranges::count(*lists[0], kBadTime) == 0;
  if (const size_t mended = kept ? 0 : mend_wild_times(lists); mended > 0)
    note(fmt::format("{} pulse times are wild, and are taken from their neighbours'", mended));
  const bool usable = std::ranges::none_of(
      lists, [](const auto* list) { return std::ranges::count(*list, kBadTime) > 0; });
  if (guessed && lists[0]->size() > 1 && !(usable && is_plausible(own_period(lists)))) {
    throw Error(
        "event_time_zero has no units, and its values do not settle them; give --pulse-time-unit");
  }
  if (usable && !exported) {
    join_by_time(recording, lists, pulse_hz > 0 ? 1e9 / pulse_hz : 0, note);
  } else if (are_alike()) {
    if (!usable)
      note("the pulse times are impossible, so the pulses are taken in the file's order");
    for (const int64_t time : *lists[0])
      recording.pulses.push_back({Pulse{recording.pulses.size()}, usable ? time : kBadTime});
    if (usable) recording.period_ns = own_period(lists);
  } else {
    throw Error(
        "the pulse times are impossible, so the banks' pulses cannot be matched; if the unit is "
        "wrong, give --pulse-time-unit");
  }
  recording.length = recording.pulses.back().pulse.value + 1;
  if (!is_plausible(recording.period_ns)) recording.period_ns = 0;
}

}  // namespace halvard::nexus
