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
    if (stream.times_ns.empty()) continue;
    const int64_t last_ns = std::ranges::max(stream.times_ns);
    end = std::min(end, pulses_before(recording, last_ns - recording.same_pulse_ns));
  }
  if (end == 0) throw Error("the file is still being written, and has no whole pulse yet");
  keep_pulses(recording, 0, end);
  note(fmt::format("the file is still being written, so only its first {} pulses are read", end));
}

/// One past the position of the last pulse that a group of events lists.
size_t listed_end(const Recording& recording) {
  int64_t last_ns = 0;
  for (const EventStream& stream : recording.streams) {
    if (!stream.times_ns.empty()) last_ns = std::max(last_ns, std::ranges::max(stream.times_ns));
  }
  return pulses_before(recording, last_ns + 1);
}

/// The positions of the pulses that the events can answer for. A charge log may go on beyond the
/// pulses that they list, and those were empty only if such a long silence is like the others.
std::pair<size_t, size_t> recorded_pulses(const Recording& recording) {
  constexpr size_t kLongestSilence = 20;
  const size_t all = recording.pulses.size();
  size_t begin = all;
  const size_t end = listed_end(recording);
  size_t listed = 1;
  for (const EventStream& stream : recording.streams) {
    if (stream.times_ns.empty()) continue;
    const int64_t first_ns = std::ranges::min(stream.times_ns);
    begin = std::min(begin, pulses_before(recording, first_ns - recording.same_pulse_ns));
    listed = std::max(listed, stream.times_ns.size());
  }
  const size_t unlisted = std::max(end - std::min(begin, end), listed) - listed;
  const auto is_likely = [&](size_t empty) { return empty * listed <= kLongestSilence * unlisted; };
  return {is_likely(begin) ? 0 : begin, is_likely(all - end) ? all : end};
}

}  // namespace

void keep_pulses_of_run(Recording& recording, const Note& note) {
  const Node& entry = recording.contents.entry;
  if (is_export(entry) || recording.pulses[0].time_ns == kBadTime) return;
  if (entry.is_being_written()) keep_whole_pulses(recording, note);
  const auto text_of = [&](const char* name) {
    const std::optional<Node> field = entry.find(name);
    return field ? field->text() : "";
  };
  const std::vector<PulseInfo>& pulses = recording.pulses;
  const size_t all = pulses.size();
  const auto [first, last] = recorded_pulses(recording);
  const std::optional<int64_t> start =
      recording.clock.read_near(text_of("start_time"), pulses[std::min(first, all - 1)].time_ns);
  const std::optional<int64_t> stop =
      recording.clock.read_near(text_of("end_time"), pulses[std::max<size_t>(last, 1) - 1].time_ns);
  size_t begin =
      start ? pulses_before(recording, *start - recording.spread_ns - kSamePulseNs) : first;
  size_t end = stop ? pulses_before(recording, *stop + kSamePulseNs) : last;
  // An end in whole seconds was read off a computer's clock, and does not say which pulse was last.
  if (stop && text_of("end_time").find('.') == std::string::npos)
    end = std::max(end, listed_end(recording));
  if (begin >= end) {
    note("no pulse lies between start_time and end_time, so those are taken to be wrong");
    std::tie(begin, end) = std::pair(first, last);
  }
  if (begin >= end || end - begin == all) return;
  const uint64_t lost = keep_pulses(recording, begin, end);
  note(fmt::format(
      "{} pulses with {} events lie before start_time or after end_time, or only in the charge "
      "log, and are left out",
      all - (end - begin), lost));
}

}  // namespace halvard::nexus
