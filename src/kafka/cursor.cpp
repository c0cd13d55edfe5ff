#include "kafka/cursor.hpp"

#include <algorithm>
#include <numeric>

namespace halvard::kafka {

void Place::set_held(const std::vector<int64_t>& offsets) {
  held.clear();
  int64_t end = next;
  for (auto offset = offsets.rbegin(); offset != offsets.rend(); ++offset) {
    if (*offset == end) continue;
    if (held.empty() || *offset + 1 < end) held.insert(held.end(), {end - *offset - 1, 0});
    ++held.back();
    end = *offset;
  }
}

std::vector<int64_t> Place::held_offsets() const {
  std::vector<int64_t> offsets;
  int64_t end = next;
  for (size_t pair = 0; pair + 1 < held.size(); pair += 2) {
    end -= held[pair];
    for (int64_t count = 0; count < held[pair + 1]; ++count) offsets.push_back(--end);
  }
  std::ranges::reverse(offsets);
  return offsets;
}

int64_t Place::first() const {
  return next - std::accumulate(held.begin(), held.end(), int64_t{0});
}

}  // namespace halvard::kafka
