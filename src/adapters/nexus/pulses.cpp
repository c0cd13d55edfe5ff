// The pulses of a file, and which events belong to each.

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/pulse_times.hpp"
#include "adapters/nexus/recording.hpp"
#include "adapters/nexus/series.hpp"
#include "adapters/nexus/units.hpp"
#include "base/error.hpp"

namespace halvard::nexus {
namespace {

constexpr double kShortestPeriodNs = 0.99e6;
constexpr double kLongestPeriodNs = 1.01e10;
/// Six days at 60 Hz.
constexpr uint64_t kMaxPulses = uint64_t{1} << 25;

Node required(const Node& group, const char* name) {
  const std::optional<Node> field = group.find(name);
  if (!field || !field->holds_numbers()) group.fail(fmt::format("it has events, but no {}", name));
  return *field;
}

/// An entry that was never set, or that alone is out of order, is taken for an empty pulse. Returns
/// how many were out of order. `index` ends with the number of events.
size_t mend_index(std::vector<int64_t>& index) {
  for (size_t at = index.size() - 1; at-- > 0;) {
    if (index[at] < 0 || index[at] == std::numeric_limits<int64_t>::max())
      index[at] = at == 0 ? 0 : index[at + 1];
  }
  size_t mended = 0;
  for (size_t at = 0; at + 1 < index.size(); ++at) {
    const int64_t before = at == 0 ? 0 : index[at - 1];
    const int64_t after = index[at + 1];
    if (before > after || after > index.back() || (index[at] >= before && index[at] <= after))
      continue;
    index[at] = at == 0 ? 0 : after;
    ++mended;
  }
  return mended;
}

/// Cuts a stream by its `event_index`. Each slice's pulse is a position in its own pulse times.
void slice(EventStream& stream, const Note& note) {
  const Node field = required(stream.group, "event_index");
  std::vector<int64_t> index = field.read<int64_t>();
  std::vector<int64_t>& times = stream.times_ns;
  const auto size = static_cast<int64_t>(stream.size);
  if (stream.group.is_being_written()) {
    // The last pulse whose first event is here may not be whole. It only ends the one before.
    index.resize(std::min(index.size(), times.size()));
    while (!index.empty() && index.back() > size) index.pop_back();
    times.resize(index.size());
    if (!index.empty()) index.push_back(index.back());
  } else if (index.size() == times.size()) {
    index.push_back(size);
  } else if (index.size() != times.size() + 1 || index.back() != size) {
    field.fail(fmt::format("it has {} entries for {} pulse times", index.size(), times.size()));
  }
  if (index.empty()) return;
  if (const size_t mended = mend_index(index); mended > 0) {
    note(fmt::format("{}: {} entries are out of order, so their events go with the pulse before",
                     field.path(), mended));
  }
  for (size_t pulse = 0; pulse < times.size(); ++pulse) {
    if (index[pulse] > index[pulse + 1]) {
      field.fail(fmt::format(
          "entry {} is {}, past the next entry or the {} events; the file may be cut short", pulse,
          index[pulse], size));
    }
    const auto first = static_cast<uint64_t>(index[pulse]);
    const auto count = static_cast<uint64_t>(index[pulse + 1]) - first;
    if (count > 0) stream.slices.push_back({pulse, first, count});
  }
  if (index.front() == 1)
    field.fail("it begins at 1, so either it counts from 1 or some events are in no pulse");
  stream.before_pulses = static_cast<uint64_t>(index.front());
  if (index.front() > 0) {
    note(fmt::format("{}: the first {} events are in no pulse, and are left out", field.path(),
                     index.front()));
  }
}

/// The times of a charge log that has an entry for each of these pulses. Otherwise none.
std::vector<int64_t> logged_pulses(const Series& charge, const std::vector<int64_t>& listed) {
  std::vector<int64_t> times = charge.times_ns;
  mend_wild_times({&times});
  const std::vector<int64_t> logged = distinct_pulses({&times});
  const auto found = std::ranges::count_if(listed, [&](int64_t time) {
    const auto near = std::ranges::lower_bound(logged, time - kSamePulseNs / 2);
    return near != logged.end() && *near <= time + kSamePulseNs / 2;
  });
  return static_cast<size_t>(found) * 10 >= listed.size() * 9 ? logged : std::vector<int64_t>();
}

/// A step of several periods leaves out pulses. They were empty, and are added, unless the file
/// `lists_all` that the instrument got: then their IDs are skipped.
void number_pulses(Recording& recording, const std::vector<int64_t>& times, const Rhythm& rhythm,
                   bool lists_all) {
  std::vector<PulseInfo>& pulses = recording.pulses;
  pulses.push_back({.time_ns = times[0]});
  for (const int64_t time : std::span(times).subspan(1)) {
    const PulseInfo last = pulses.back();
    const auto step = static_cast<double>(time - last.time_ns);
    const uint64_t periods =
        rhythm.steady ? std::max(std::llround(step / rhythm.period_ns), 1LL) : 1;
    if (last.pulse.value + periods > kMaxPulses) {
      throw Error("by {} the file spans more than {} pulses, which is the limit", format_time(time),
                  kMaxPulses);
    }
    for (uint64_t added = 1; added < periods && !lists_all; ++added) {
      const double part = static_cast<double>(added) / static_cast<double>(periods);
      pulses.push_back({last.pulse + added, last.time_ns + std::llround(step * part)});
    }
    pulses.push_back({last.pulse + periods, time});
  }
}

bool is_plausible(double period_ns) {
  return period_ns >= kShortestPeriodNs && period_ns <= kLongestPeriodNs;
}

/// Groups may list different pulses, repeat one, or list them out of order.
void join_by_time(Recording& recording, std::vector<std::vector<int64_t>*> lists) {
  const Node& entry = recording.contents.entry;
  std::vector<int64_t> times = distinct_pulses(lists);
  const std::optional<Node> log = charge_log_of(recording.contents);
  const Series charge = (log ? try_read_series(*log, entry) : std::nullopt).value_or(Series());
  std::vector<int64_t> logged = logged_pulses(charge, times);
  const bool lists_all = !logged.empty() || charge.values.size() == times.size();
  lists.push_back(&logged);
  times = distinct_pulses(lists);
  Rhythm rhythm = rhythm_of(times);
  rhythm.steady = rhythm.steady && is_plausible(rhythm.period_ns);
  recording.period_ns = rhythm.period_ns;
  number_pulses(recording, times, rhythm, lists_all);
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

void find_pulses(Recording& recording, const ReadOptions& options, const Note& note) {
  const Node& entry = recording.contents.entry;
  std::vector<std::vector<int64_t>*> lists;
  bool guessed = false;
  for (EventStream& stream : recording.streams) {
    const Node field = required(stream.group, "event_time_zero");
    const bool stated = !options.pulse_time_unit.empty();
    guessed = guessed || (!stated && field.attribute("units").empty());
    const double unit_ns =
        stated ? stated_unit("--pulse-time-unit", options.pulse_time_unit) : time_unit_of(field);
    stream.times_ns = read_times(field, unit_ns, entry);
    slice(stream, note);
    if (!stream.times_ns.empty() && stream.kind != EventStream::Kind::kUndeclared)
      lists.push_back(&stream.times_ns);
  }
  if (lists.empty()) throw Error("{} has no pulses", options.file.string());
  const auto are_alike = [&] {
    return std::ranges::all_of(lists, [&](const auto* list) { return *list == *lists[0]; });
  };
  // An export lists each pulse once and in order, whatever time the timing system gave it.
  const bool exported = is_export(entry) && are_alike();
  if (const size_t mended = exported ? 0 : mend_wild_times(lists); mended > 0)
    note(fmt::format("{} pulse times are wild, and are taken from their neighbours'", mended));
  const bool usable = std::ranges::none_of(
      lists, [](const auto* list) { return std::ranges::count(*list, kBadTime) > 0; });
  if (usable && !exported) {
    join_by_time(recording, lists);
  } else if (are_alike()) {
    if (!usable)
      note("the pulse times are impossible, so the pulses are taken in the file's order");
    for (const int64_t time : *lists[0])
      recording.pulses.push_back({Pulse{recording.pulses.size()}, usable ? time : kBadTime});
    if (usable) recording.period_ns = rhythm_of(distinct_pulses(lists)).period_ns;
  } else {
    throw Error(
        "the pulse times are impossible, so the banks' pulses cannot be matched; if the unit is "
        "wrong, give --pulse-time-unit");
  }
  recording.length = recording.pulses.back().pulse.value + 1;
  if (is_plausible(recording.period_ns)) return;
  if (guessed && lists[0]->size() > 1) {
    throw Error(
        "event_time_zero has no units, and its values do not settle them; give --pulse-time-unit");
  }
  recording.period_ns = 0;
}

}  // namespace halvard::nexus
