#include "adapters/nexus/pulse_finder.hpp"

#include <algorithm>
#include <cmath>

#include "adapters/nexus/layout.hpp"
#include "base/find_pulse.hpp"

namespace halvard::nexus {
namespace {

/// An export's logs are in seconds from its first pulse, which rounds them if that one is wild.
constexpr int64_t kLogRoundingNs = 1000;

/// Marks as many pulses as can be with times that never fall.
std::vector<bool> longest_rise(const std::vector<PulseInfo>& pulses) {
  const auto time_of = [&](size_t at) { return pulses[at].time_ns; };
  // For each length, the rise of that length that ends earliest.
  std::vector<size_t> ends;
  std::vector<size_t> before(pulses.size());
  for (size_t at = 0; at < pulses.size(); ++at) {
    const auto end = std::ranges::upper_bound(ends, time_of(at), {}, time_of);
    before[at] = end == ends.begin() ? pulses.size() : end[-1];
    (end == ends.end() ? ends.emplace_back() : *end) = at;
  }
  std::vector<bool> rises(pulses.size());
  for (size_t at = ends.back(); at < pulses.size(); at = before[at]) rises[at] = true;
  return rises;
}

}  // namespace

PulseFinder::PulseFinder(const Recording& recording)
    : recording_(recording), slack_ns_(is_export(recording.contents.entry) ? kLogRoundingNs : 0) {
  const std::vector<PulseInfo>& pulses = recording.pulses;
  const auto span_ns = [&](int64_t ids) {
    return std::llround(static_cast<double>(ids) * recording.period_ns /
                        static_cast<double>(recording.stride));
  };
  const std::vector<bool> rises = longest_rise(pulses);
  for (size_t at = 0; at < pulses.size(); ++at) {
    const Pulse pulse = pulses[at].pulse;
    const uint64_t ids = at + 1 < pulses.size() ? pulses[at + 1].pulse - pulse : recording.stride;
    const Mark mark{pulses[at].time_ns, static_cast<int64_t>(pulse.value),
                    span_ns(static_cast<int64_t>(ids))};
    ordered_.push_back(mark);
    (rises[at] ? sound_ : strays_).push_back(mark);
  }
  std::ranges::stable_sort(strays_, {}, &Mark::time_ns);
  auto next = sound_.begin();
  for (Mark& mark : ordered_) {
    if (next != sound_.end() && next->id == mark.id) {
      ++next;
      continue;
    }
    const Mark& known = next == sound_.begin() ? *next : next[-1];
    mark.time_ns = known.time_ns + span_ns(mark.id - known.id);
    if (next != sound_.end()) mark.time_ns = std::min(mark.time_ns, next->time_ns);
  }
}

std::optional<int64_t> PulseFinder::id_at(int64_t time_ns) const {
  const std::vector<PulseInfo>& pulses = recording_.pulses;
  if (time_ns == kBadTime || pulses[0].time_ns == kBadTime) return std::nullopt;
  time_ns += slack_ns_;
  const Mark* const stray = find_pulse_at(strays_, time_ns).last;
  const Mark* const sound = find_pulse_at(sound_, time_ns).last;
  if (stray != nullptr && time_ns - stray->time_ns < stray->lasts_ns &&
      (sound == nullptr || stray->time_ns > sound->time_ns)) {
    return stray->id;
  }
  const std::optional<int64_t> id = id_in_order(time_ns);
  // After a clock was set back, the time before the first pulse may lie after the last.
  const bool first_is_followed = pulses.size() > 1 && pulses[0].time_ns < pulses[1].time_ns;
  return !id && first_is_followed && time_ns < pulses[0].time_ns ? -1 : id;
}

std::optional<int64_t> PulseFinder::id_in_order(int64_t time_ns) const {
  const auto [last, next, periods] = find_pulse_at(ordered_, time_ns, recording_.period_ns);
  if (last != nullptr && next != nullptr) return last->id;
  const Mark& end = last != nullptr ? *last : ordered_.front();
  const auto last_id = static_cast<int64_t>(recording_.length) - 1;
  const int64_t since_ns = time_ns - end.time_ns;
  if (recording_.period_ns == 0 || end.id == (last != nullptr ? last_id : 0)) {
    if (last == nullptr) return -1;
    return since_ns - slack_ns_ > end.lasts_ns ? std::nullopt : std::optional(end.id);
  }
  // A long stretch of skipped IDs is cut short.
  return std::min(end.id + periods * static_cast<int64_t>(recording_.stride), last_id);
}

}  // namespace halvard::nexus
