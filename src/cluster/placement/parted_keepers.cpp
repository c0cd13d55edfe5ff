#include "cluster/placement/parted_keepers.hpp"

#include <map>
#include <utility>

namespace halvard::cluster {
namespace {

/// A third keeper takes pieces only while another has failed.
constexpr size_t kWeightOfFirstTwo = 4;
constexpr size_t kWeightOfThird = 1;

class KeeperOverlap {
 public:
  KeeperOverlap(std::span<const Unit> units, const CopyHosts& other_keepers)
      : units_(units), other_keepers_(other_keepers) {}

  /// The sum of the squares of what the hosts keep of these stripes.
  size_t of(const std::vector<size_t>& stripes) const {
    std::map<size_t, size_t> kept;
    for (const size_t stripe : stripes) {
      const Unit& unit = units_[stripe];
      const size_t host = unit.host.value_or(0);
      const std::vector<size_t> others = other_keepers_(unit.family, host);
      kept[host] += kWeightOfFirstTwo;
      kept[others.front()] += kWeightOfFirstTwo;
      kept[others.back()] += kWeightOfThird;
    }
    size_t sum = 0;
    for (const auto& [host, weight] : kept) sum += weight * weight;
    return sum;
  }

 private:
  std::span<const Unit> units_;
  const CopyHosts& other_keepers_;
};

}  // namespace

void part_keepers(std::span<Unit> units, const std::vector<bool>& movable,
                  const std::vector<std::vector<size_t>>& sources, const CopyHosts& other_keepers) {
  const KeeperOverlap overlap(units, other_keepers);
  const auto try_swaps = [&](const std::vector<size_t>& one, const std::vector<size_t>& other) {
    bool improved = false;
    for (const size_t a : one) {
      for (const size_t b : other) {
        if (!movable[a] || !movable[b] || units[a].family != units[b].family ||
            units[a].weight != units[b].weight)
          continue;
        const size_t before = overlap.of(one) + overlap.of(other);
        std::swap(units[a].host, units[b].host);
        const bool gains = overlap.of(one) + overlap.of(other) < before;
        if (!gains) std::swap(units[a].host, units[b].host);
        improved = improved || gains;
      }
    }
    return improved;
  };
  for (bool improved = true; std::exchange(improved, false);) {
    for (size_t one = 0; one < sources.size(); ++one) {
      for (size_t other = 0; other < one; ++other)
        improved = try_swaps(sources[one], sources[other]) || improved;
    }
  }
}

}  // namespace halvard::cluster
