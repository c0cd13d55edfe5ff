#include "serve/api/masks.hpp"

#include <map>
#include <utility>

#include "model/instrument/pixels.hpp"

namespace halvard::gateway {

Masked masked_under(const std::vector<const Settings*>& in_force) {
  // By id, how many more masks hold it than the id before.
  std::map<uint64_t, int> steps;
  for (const Settings* settings : in_force) {
    for (const PixelRange& range : normalise(settings->mask)) {
      ++steps[range.first];
      --steps[uint64_t{range.last} + 1];
    }
  }
  Masked masked;
  int masks = 0;
  uint64_t from = 0;
  for (const auto& [id, step] : steps) {
    if (masks > 0) {
      (std::cmp_equal(masks, in_force.size()) ? masked.throughout : masked.partly)
          .push_back({static_cast<uint32_t>(from), static_cast<uint32_t>(id - 1)});
    }
    masks += step;
    from = id;
  }
  return {normalise(std::move(masked.throughout)), normalise(std::move(masked.partly))};
}

Masked with_mask(const Masked& before, const std::vector<PixelRange>& mask) {
  const Settings least{.mask = before.throughout};
  Settings most = least;
  most.mask.insert(most.mask.end(), before.partly.begin(), before.partly.end());
  const Settings more{.mask = mask};
  return masked_under({&least, &most, &more});
}

}  // namespace halvard::gateway
