#include "nexus/recording.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/error.hpp"
#include "nexus/layout.hpp"
#include "nexus/units.hpp"

namespace halvard::nexus {
namespace {

/// Times this close are of one pulse. It is a tenth of the shortest period that Halvard takes.
constexpr int64_t kSamePulseNs = 100'000;
constexpr double kShortestPeriodNs = 0.99e6;
constexpr double kLongestPeriodNs = 1.01e10;

double stated_unit(const std::string& option, const std::string& unit) {
  const std::optional<double> size = nanoseconds_in(unit);
  if (!size) throw Error("{} takes ns, us, ms or s, not '{}'", option, unit);
  return *size;
}

Node required(const Node& group, const char* name) {
  const std::optional<Node> field = group.find(name);
  if (!field || !field->holds_numbers()) group.fail(fmt::format("it has events, but no {}", name));
  return *field;
}

EventStream open_stream(const Node& group, const Node& offsets) {
  EventStream stream{EventStream::Kind::kDetector,
                     name_of(group),
                     group,
                     find_any(group, {"event_id", "event_pixel_id"}),
                     offsets,
                     offsets.size()};
  if (group.parent().name() == kRejectedEvents) {
    stream.kind = EventStream::Kind::kRejected;
  } else if (const std::optional<Node> monitor = monitor_of(group)) {
    stream.kind = EventStream::Kind::kMonitor;
    stream.name = name_of(*monitor);
    stream.ids.reset();
  } else if (!stream.ids && stream.size > 0) {
    group.fail("it has no event_id, and belongs to no NXmonitor");
  }
  if (!offsets.holds_numbers() || offsets.shape().size() != 1)
    offsets.fail("it must be a list of numbers");
  if (stream.ids && stream.ids->shape() != offsets.shape()) {
    group.fail(
        fmt::format("it has {} ids for {} times of flight", stream.ids->size(), stream.size));
  }
  return stream;
}

/// Cuts a stream by its `event_index`. Each slice's pulse is a position in its own pulse times.
void slice(EventStream& stream, size_t pulses) {
  const Node field = required(stream.group, "event_index");
  std::vector<int64_t> index = field.read<int64_t>();
  const auto size = static_cast<int64_t>(stream.size);
  if (index.size() == pulses + 1 && index.back() == size) index.pop_back();
  if (index.size() != pulses) {
    field.fail(fmt::format("it has {} entries for {} pulse times", index.size(), pulses));
  }
  index.push_back(size);
  if (index.front() != 0)
    field.fail(fmt::format("it starts at {}, so some events are in no pulse", index.front()));
  for (size_t pulse = 0; pulse < pulses; ++pulse) {
    if (index[pulse] > index[pulse + 1]) {
      field.fail(fmt::format(
          "entry {} is {}, past the next entry or the {} events; the file may be cut short", pulse,
          index[pulse], size));
    }
    const auto first = static_cast<uint64_t>(index[pulse]);
    const auto count = static_cast<uint64_t>(index[pulse + 1]) - first;
    if (count > 0) stream.slices.push_back({pulse, first, count});
  }
}

/// The mean of the steps that are near the median, so that gaps and jitter both drop out.
double period_of(const std::vector<PulseInfo>& pulses) {
  std::vector<double> steps;
  for (size_t next = 1; next < pulses.size(); ++next) {
    steps.push_back(static_cast<double>(pulses[next].time_ns - pulses[next - 1].time_ns));
  }
  if (steps.empty()) return 0;
  std::ranges::sort(steps);
  const double median = steps[(steps.size() - 1) / 2];
  std::erase_if(steps, [&](double step) { return std::abs(step - median) > std::abs(median) / 4; });
  return std::max(std::reduce(steps.begin(), steps.end()) / static_cast<double>(steps.size()), 0.0);
}

/// Groups may list different pulses, repeat one, or list them out of order.
void join_by_time(Recording& recording, const std::vector<std::vector<int64_t>>& times) {
  std::vector<int64_t> all;
  for (size_t stream = 0; stream < times.size(); ++stream) {
    if (stream == 0 || times[stream] != times[0])
      all.insert(all.end(), times[stream].begin(), times[stream].end());
  }
  std::ranges::sort(all);
  std::vector<PulseInfo>& pulses = recording.pulses;
  for (const int64_t time : all) {
    if (pulses.empty() || time - pulses.back().time_ns > kSamePulseNs)
      pulses.push_back({.time_ns = time});
  }
  for (size_t stream = 0; stream < times.size(); ++stream) {
    std::vector<Slice>& slices = recording.streams[stream].slices;
    for (Slice& one : slices) {
      one.pulse =
          std::ranges::upper_bound(pulses, times[stream][one.pulse], {}, &PulseInfo::time_ns) -
          pulses.begin() - 1;
    }
    std::ranges::stable_sort(slices, {}, &Slice::pulse);
  }
}

void find_pulses(Recording& recording, const ReadOptions& options, const Note& note) {
  std::vector<std::vector<int64_t>> times;
  bool guessed = false;
  for (EventStream& stream : recording.streams) {
    const Node field = required(stream.group, "event_time_zero");
    const bool stated = !options.pulse_time_unit.empty();
    guessed = guessed || (!stated && field.attribute("units").empty());
    const double unit_ns =
        stated ? stated_unit("--pulse-time-unit", options.pulse_time_unit) : time_unit_of(field);
    times.push_back(read_times(field, unit_ns, recording.contents.entry));
    slice(stream, times.back().size());
  }
  const bool usable = std::ranges::none_of(
      times, [](const auto& list) { return std::ranges::count(list, kBadTime) > 0; });
  const bool alike = static_cast<size_t>(std::ranges::count(times, times[0])) == times.size();
  const bool exported = recording.contents.entry.find(std::string("DASlogs/") + kPulseIdLog) &&
                        recording.contents.entry.find(kRejectedEvents);
  if (usable && !(exported && alike)) {
    join_by_time(recording, times);
  } else if (alike) {
    if (!usable)
      note("some pulse times are impossible, so the pulses are taken in the file's order");
    for (const int64_t time : times[0])
      recording.pulses.push_back({.time_ns = usable ? time : kBadTime});
  } else {
    throw Error(
        "some pulse times are impossible, so the banks' pulses cannot be matched; if the unit is "
        "wrong, give --pulse-time-unit");
  }
  recording.period_ns = period_of(recording.pulses);
  const bool plausible =
      recording.period_ns >= kShortestPeriodNs && recording.period_ns <= kLongestPeriodNs;
  if (guessed && !plausible && times[0].size() > 1) {
    throw Error(
        "event_time_zero has no units, and its values do not settle them; give --pulse-time-unit");
  }
  if (!plausible) recording.period_ns = 0;
}

/// The one unit, if any, in which the longest flight is from a tenth of a pulse period to five.
double infer_offset_unit(const Recording& recording, const Note& note) {
  double longest = 0;
  for (const EventStream& stream : recording.streams) {
    if (!stream.offsets.attribute("units").empty()) continue;
    std::vector<double> sample(std::min(stream.size, EventStream::kMaxRead));
    stream.offsets.read(0, std::span(sample));
    for (const double offset : sample) longest = std::max(longest, offset);
  }
  for (const char* unit : {"ns", "us", "ms", "s"}) {
    const double unit_ns = nanoseconds_in(unit).value_or(0);
    if (longest * unit_ns <= recording.period_ns / 10 ||
        longest * unit_ns > recording.period_ns * 5)
      continue;
    note(fmt::format(
        "event_time_offset has no units; only {} fits the pulse period (--time-unit overrides)",
        unit));
    return unit_ns;
  }
  throw Error(
      "event_time_offset has no units, and its values (up to {:g}) do not settle them; give "
      "--time-unit",
      longest);
}

void find_offset_units(Recording& recording, const ReadOptions& options, const Note& note) {
  std::optional<double> inferred;
  for (EventStream& stream : recording.streams) {
    const std::string unit = stream.offsets.attribute("units");
    if (!options.time_unit.empty()) {
      stream.offset_unit_ns = stated_unit("--time-unit", options.time_unit);
    } else if (const std::optional<double> size = nanoseconds_in(unit)) {
      stream.offset_unit_ns = *size;
    } else if (stream.size > 0) {
      if (!unit.empty())
        stream.offsets.fail(fmt::format("{:?} is no unit of time; give --time-unit", unit));
      if (!inferred) inferred = infer_offset_unit(recording, note);
      stream.offset_unit_ns = *inferred;
    }
  }
}

}  // namespace

EventList EventStream::read(uint64_t first, uint64_t count) const {
  thread_local std::vector<double> flights;
  flights.resize(count);
  offsets.read(first, std::span(flights));
  EventList events;
  events.tofs_ns.resize(count);
  std::ranges::transform(flights, events.tofs_ns.begin(), [this](double flight) {
    // Rounding down keeps an event on its side of every edge that is a whole nanosecond.
    const double ns = flight * offset_unit_ns + 1e-6;
    if (!(ns >= -0x1p31 && ns < 0x1p31)) return std::numeric_limits<int32_t>::max();
    const auto towards_zero = static_cast<int32_t>(ns);
    return towards_zero - (towards_zero > ns ? 1 : 0);
  });
  if (!ids) return events;
  thread_local std::vector<int64_t> wide;
  wide.resize(count);
  ids->read(first, std::span(wide));
  events.ids.resize(count);
  std::ranges::transform(wide, events.ids.begin(), [](int64_t id) {
    return static_cast<uint32_t>(std::min<uint64_t>(id, std::numeric_limits<uint32_t>::max()));
  });
  return events;
}

Recording open_recording(const ReadOptions& options, const Note& note) {
  Recording recording{list_contents(options.file, options.entry, note)};
  for (const Node& group : recording.contents.event_groups) {
    const std::optional<Node> offsets = time_offsets_of(group);
    if (offsets && (offsets->size() > 0 || group.find("event_time_zero"))) {
      recording.streams.push_back(open_stream(group, *offsets));
    }
  }
  if (!recording.streams.empty()) find_pulses(recording, options, note);
  if (recording.pulses.empty()) throw Error("{} has no pulses", options.file.string());
  find_offset_units(recording, options, note);
  read_logs(recording, note);
  return recording;
}

}  // namespace halvard::nexus
