#include "cluster/placement/ring.hpp"

#include <algorithm>
#include <map>

namespace halvard::cluster {
namespace {

/// Direct neighbours share archives for good. Those two apart share only the log's third copy.
constexpr int kNeighbourCost = 8;

class RingMender {
 public:
  RingMender(std::vector<size_t>& ring, std::span<const size_t> racks)
      : ring_(ring), racks_(racks) {}

  /// Into the best gap, and among equals into `gap`, which is before the member at that place.
  /// Says whether it found a better one.
  bool insert(size_t member, size_t gap) {
    size_t best = gap;
    for (size_t other = ring_.size(); other > 0 && ring_.size() >= 3; --other) {
      if (cost(member, other) < cost(member, best)) best = other;
    }
    ring_.insert(ring_.begin() + static_cast<ptrdiff_t>(best), member);
    return best != gap;
  }

  bool improve(size_t place) {
    const size_t member = ring_[place];
    ring_.erase(ring_.begin() + static_cast<ptrdiff_t>(place));
    return insert(member, place);
  }

 private:
  /// By how much the ring gets worse.
  int cost(size_t member, size_t gap) const {
    const auto rack = [&](size_t step) {
      return racks_[ring_[(gap + ring_.size() - 2 + step) % ring_.size()]];
    };
    const auto same = [](size_t one, size_t other) { return one == other ? 1 : 0; };
    const size_t own = racks_[member];
    const int parted = same(rack(1), rack(2));
    return kNeighbourCost * (same(own, rack(1)) + same(own, rack(2)) - parted) + parted +
           same(own, rack(0)) + same(own, rack(3)) - same(rack(0), rack(2)) -
           same(rack(1), rack(3));
  }

  std::vector<size_t>& ring_;
  std::span<const size_t> racks_;
};

/// Each rack's members, evenly spaced among the others'.
std::vector<size_t> interleave(std::span<const size_t> members, std::span<const size_t> racks) {
  std::map<size_t, double> sizes;
  for (const size_t member : members) ++sizes[racks[member]];
  std::map<size_t, double> taken;
  std::multimap<double, size_t> by_fraction;
  for (const size_t member : members) {
    by_fraction.emplace((taken[racks[member]]++ + 0.5) / sizes[racks[member]], member);
  }
  std::vector<size_t> order;
  order.reserve(members.size());
  for (const auto& [fraction, member] : by_fraction) order.push_back(member);
  return order;
}

}  // namespace

void mend_ring(std::vector<size_t>& ring, std::span<const size_t> joining,
               std::span<const size_t> racks) {
  RingMender mender(ring, racks);
  if (ring.empty()) {
    ring = interleave(joining, racks);
  } else {
    for (const size_t member : interleave(joining, racks)) mender.insert(member, ring.size());
  }
  // In a smaller ring the pairs that `cost` counts overlap.
  for (bool moved = ring.size() > 5; moved;) {
    moved = false;
    for (size_t place = 0; place < ring.size(); ++place) moved |= mender.improve(place);
  }
}

}  // namespace halvard::cluster
