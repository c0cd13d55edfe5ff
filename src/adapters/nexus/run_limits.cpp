// Which of a file's pulses belong to its run.

#include <fmt/format.h>

#include <algorithm>

#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/pulse_times.hpp"
#include "adapters/nexus/recording.hpp"
#include "adapters/nexus/units.hpp"
#include "base/error.hpp"

namespace halvard::nexus {
namespace {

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
