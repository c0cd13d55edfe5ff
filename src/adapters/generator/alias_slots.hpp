#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace halvard::generator {

/// One of Walker's alias slots: the first item with chance `split` in 2^32, or else the second.
template <class Item>
struct AliasSlot {
  uint32_t split = UINT32_MAX;
  std::array<Item, 2> items;
};

/// `weights` sum to 1.
template <class Item>
std::vector<AliasSlot<Item>> alias_slots(std::span<const Item> items, std::vector<double> weights) {
  std::vector<AliasSlot<Item>> slots(items.size());
  std::vector<uint32_t> light;
  std::vector<uint32_t> heavy;
  for (uint32_t position = 0; position < items.size(); ++position) {
    slots[position].items = {items[position], items[position]};
    weights[position] *= static_cast<double>(items.size());
    (weights[position] < 1 ? light : heavy).push_back(position);
  }
  while (!light.empty() && !heavy.empty()) {
    const uint32_t taker = light.back();
    const uint32_t giver = heavy.back();
    light.pop_back();
    slots[taker].split = static_cast<uint32_t>(std::max(weights[taker], 0.0) * UINT32_MAX);
    slots[taker].items[1] = items[giver];
    weights[giver] -= 1 - weights[taker];
    if (weights[giver] < 1) {
      heavy.pop_back();
      light.push_back(giver);
    }
  }
  return slots;
}

}  // namespace halvard::generator
