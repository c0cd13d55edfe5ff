#include "adapters/kafka/cursor.hpp"

#include <numeric>

namespace halvard::kafka {

void Place::hold(int64_t first, const std::set<int64_t>& skipped) {
  held.clear();
  auto gap = std::make_reverse_iterator(skipped.lower_bound(next));
  for (int64_t end = next; end > first;) {
    const int64_t from = end;
    for (; end > first && gap != skipped.rend() && *gap == end - 1; ++gap) --end;
    const int64_t begin = gap == skipped.rend() ? first : std::max(first, *gap + 1);
    held.insert(held.end(), {from - end, end - begin});
    end = begin;
  }
}

int64_t Place::first() const {
  return next - std::accumulate(held.begin(), held.end(), int64_t{0});
}

int64_t Place::first_to_read() const {
  return std::min(first(), recall_from);
}

std::set<int64_t> Place::skipped() const {
  std::set<int64_t> offsets;
  int64_t end = next;
  for (size_t pair = 0; pair + 1 < held.size(); pair += 2) {
    for (int64_t count = 0; count < held[pair]; ++count) offsets.insert(--end);
    end -= held[pair + 1];
  }
  return offsets;
}

SourceProgress& Progress::of(const SourceSpec& source) {
  return sources.try_emplace(source.name, SourceProgress{open_of(source)}).first->second;
}

Pulse Progress::open_of(const SourceSpec& source) const {
  if (!source.has_events()) return Pulse::max();
  if (const auto known = sources.find(source.name); known != sources.end())
    return known->second.open;
  return source.kind == SourceKind::kDetector ? open.detectors : open.monitors;
}

void Progress::close_all() {
  open = {next_pulse, next_pulse};
  for (auto& [name, source] : sources) source.open = next_pulse;
  anchors.clear();
  earlier_anchors.clear();
  rate_from = {};
  phasing = 0;
}

}  // namespace halvard::kafka
