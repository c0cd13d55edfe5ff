// The pulses of a file, and which events belong to each.

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/error.hpp"
#include "nexus/layout.hpp"
#include "nexus/pulse_times.hpp"
#include "nexus/recording.hpp"
#include "nexus/series.hpp"
#include "nexus/units.hpp"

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

/// Keeps the pulses from position `begin` up to `end`, and returns how many events are lost.
uint64_t keep_pulses(Recording& recording, size_t begin, size_t end) {
  std::vector<PulseInfo>& pulses = recording.pulses;
  pulses.resize(end);
  pulses.erase(pulses.begin(), pulses.begin() + static_cast<ptrdiff_t>(begin));
  const uint64_t first = pulses.front().pulse.value;
  for (PulseInfo& pulse : pulses) pulse.pulse.value -= first;
  recording.length = pulses.back().pulse.value + 1;
  uint64_t lost = 0;
  for (EventStream& stream : recording.streams) {
    std::erase_if(stream.slices, [&](const Slice& one) {
      const bool outside = one.pulse < first || one.pulse >= first + recording.length;
      lost += outside ? one.count : 0;
      return outside;
    });
    for (Slice& one : stream.slices) one.pulse -= first;
  }
  return lost;
}

size_t pulses_before(const Recording& recording, int64_t time_ns) {
  return std::ranges::lower_bound(recording.pulses, time_ns, {}, &PulseInfo::time_ns) -
         recording.pulses.begin();
}

/// Of a file that is being written: the pulses that every group with events has gone beyond.
void keep_whole_pulses(Recording& recording, const Note& note) {
  size_t end = recording.pulses.size();
  for (const EventStream& stream : recording.streams) {
    if (!stream.times_ns.empty())
      end =
          std::min(end, pulses_before(recording, std::ranges::max(stream.times_ns) - kSamePulseNs));
  }
  if (end == 0) throw Error("the file is still being written, and has no whole pulse yet");
  keep_pulses(recording, 0, end);
  note(fmt::format("the file is still being written, so only its first {} pulses are read", end));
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

void keep_pulses_of_run(Recording& recording, const Note& note) {
  const Node& entry = recording.contents.entry;
  if (is_export(entry) || recording.pulses[0].time_ns == kBadTime) return;
  if (entry.is_being_written()) keep_whole_pulses(recording, note);
  // A time with no zone may be local, and so be off by any number of quarter hours.
  constexpr int64_t kZoneStepNs = int64_t{14} * 60 * 1'000'000'000;
  const auto limit = [&](const char* name, int64_t nearest_ns) -> std::optional<int64_t> {
    const std::optional<Node> field = entry.find(name);
    const std::string text = field ? field->text() : "";
    const std::optional<int64_t> time = parse_time(text);
    if (!time) return std::nullopt;
    const bool has_zone =
        text.find_first_of("ZU+-", std::string_view("1970-01-01").size()) != text.npos;
    return has_zone || std::abs(*time - nearest_ns) < kZoneStepNs ? time : std::nullopt;
  };
  const size_t all = recording.pulses.size();
  const std::optional<int64_t> start = limit("start_time", recording.pulses.front().time_ns);
  const std::optional<int64_t> stop = limit("end_time", recording.pulses.back().time_ns);
  const size_t begin = start ? pulses_before(recording, *start - kSamePulseNs) : 0;
  // An end in whole seconds was read off a computer's clock, and does not say which pulse was last.
  const bool exact = stop && entry.child("end_time").text().find('.') != std::string::npos;
  const size_t end = exact ? pulses_before(recording, *stop + kSamePulseNs) : all;
  if (begin >= end) {
    note("no pulse lies between start_time and end_time, so those are taken to be wrong");
  } else if (end - begin < all) {
    const uint64_t lost = keep_pulses(recording, begin, end);
    note(fmt::format(
        "{} pulses with {} events lie before start_time or after end_time, and are left out",
        all - (end - begin), lost));
  }
}

}  // namespace halvard::nexus
