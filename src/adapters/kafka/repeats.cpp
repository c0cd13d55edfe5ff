#include "adapters/kafka/repeats.hpp"

#include <algorithm>
#include <ranges>

namespace halvard::kafka {

/// A producer that does not count its messages gives them all 0 or 1, and two of those may well be
/// alike.
bool Repeats::is_repeat(const Record& record, const EventMessage& message) {
  if (message.id <= 1 || message.parts.empty()) return false;
  const auto [partition, offset] = record.origin;
  const int64_t time_ns = std::ranges::max(message.parts, {}, &EventMessage::Part::time_ns).time_ns;
  if (!is_date(time_ns) || time_ns < checkpoint_.places[partition].repeats_from_ns) return false;
  return !seen_[partition].try_emplace({time_ns, checksum(record.value)}, offset).second;
}

void Repeats::forget_old(Duration disorder) {
  const Progress& progress = checkpoint_.progress;
  const bool some_are_open =
      std::min(progress.open.detectors, progress.open.monitors) < progress.next_pulse;
  for (size_t partition = 0; partition < seen_.size(); ++partition) {
    Place& place = checkpoint_.places[partition];
    int64_t from_ns = progress.closed_ns;
    if (some_are_open) from_ns = std::min(from_ns, place.pulse_ns - disorder.count());
    place.repeats_from_ns = std::max(place.repeats_from_ns, from_ns);
    std::map<Key, int64_t>& seen = seen_[partition];
    seen.erase(seen.begin(), seen.lower_bound({place.repeats_from_ns, 0}));
  }
}

void Repeats::forget(Origin origin) {
  std::erase_if(seen_[origin.partition],
                [&](const auto& entry) { return entry.second == origin.offset; });
}

void Repeats::list(std::vector<HeldTime>& times) const {
  for (size_t partition = 0; partition < seen_.size(); ++partition) {
    if (seen_[partition].empty()) continue;
    times.push_back({{partition, std::ranges::min(seen_[partition] | std::views::values)}});
  }
}

}  // namespace halvard::kafka
