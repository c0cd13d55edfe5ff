#include "serve/api/masks.hpp"

#include <algorithm>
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
  Masked masked = masked_under({&least, &most, &more});
  masked.regrouped = before.regrouped;
  return masked;
}

Groupings groupings_in(const Settings& settings) {
  constexpr std::string_view kKind = "grouping/";
  Groupings groupings;
  for (const auto& [name, part] : settings.revision.parts) {
    if (name.starts_with(kKind))
      groupings[name.substr(kKind.size())] = part.table ? part.table->hash : 0;
  }
  return groupings;
}

void note_regrouped(const Groupings& before, const Groupings& after, Masked& masked) {
  Groupings changed;
  std::ranges::set_symmetric_difference(before, after, std::inserter(changed, changed.end()));
  for (const auto& [bank, hash] : changed) masked.regrouped.insert(bank);
}

}  // namespace halvard::gateway
