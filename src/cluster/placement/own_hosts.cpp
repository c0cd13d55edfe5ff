#include "cluster/placement/own_hosts.hpp"

#include <algorithm>
#include <map>

#include "storage/pieces/plan.hpp"

namespace halvard::cluster {
namespace {

class KeeperChooser {
 public:
  KeeperChooser(const log::Roster& ring, std::span<const size_t> order)
      : ring_(ring),
        free_(order.begin(), order.end()),
        free_in_rack_(std::ranges::max(ring.racks) + 1) {
    for (const size_t log : order) ++free_in_rack_[rack_of(log)];
  }

  void choose(NodeGroup& group) {
    // The largest racks go first, so that the last hosts are not all in one. An instrument's first
    // keepers would be moved if they crowded a rack.
    std::vector<ptrdiff_t>& firsts =
        firsts_in_rack_.try_emplace(group.family, free_in_rack_.size()).first->second;
    std::ranges::stable_sort(free_, std::greater(), [&](size_t log) {
      return std::pair(free_in_rack_.at(rack_of(log)), -firsts[rack_of(log)]);
    });
    for (const size_t first : free_) {
      const std::vector<size_t> keepers = keepers_beginning_with(first, group);
      if (keepers.empty()) continue;
      group.first_keeper = first;
      ++firsts[rack_of(first)];
      if (keepers.size() > 1) group.second_keeper = keepers[1];
      for (const size_t log : keepers) {
        std::erase(free_, log);
        --free_in_rack_.at(rack_of(log));
      }
      return;
    }
  }

 private:
  size_t rack_of(size_t log) const { return ring_.racks.at(log); }

  /// Those that get a node. It is empty unless they are all free.
  std::vector<size_t> keepers_beginning_with(size_t first, const NodeGroup& group) const {
    if (group.nodes == 1) return {first};
    const auto second =
        std::ranges::find_if(free_, [&](size_t log) { return rack_of(log) != rack_of(first); });
    if (second == free_.end()) return {};
    if (group.nodes == 2) return {first, *second};
    // The third follows from the others.
    const auto keepers = pieces::keepers_from(first, ring_, group.family, *second);
    if (std::ranges::count(free_, keepers.back()) == 0) return {};
    return {keepers.begin(), keepers.end()};
  }

  const log::Roster& ring_;
  std::vector<size_t> free_;
  std::vector<size_t> free_in_rack_;
  /// By family, and by rack.
  std::map<size_t, std::vector<ptrdiff_t>> firsts_in_rack_;
};

}  // namespace

bool has_host_for_each_node(const Facility& facility, size_t hosts) {
  size_t nodes = 0;
  for (const Instrument& instrument : facility.instruments) nodes += instrument.processes.nodes;
  return hosts >= nodes;
}

void choose_own_keepers(std::span<NodeGroup> groups, const log::Roster& ring,
                        std::span<const size_t> order) {
  // Large groups have least choice.
  std::vector<NodeGroup*> by_size;
  for (NodeGroup& group : groups) by_size.push_back(&group);
  std::ranges::stable_sort(by_size, std::greater(), &NodeGroup::nodes);
  KeeperChooser chooser(ring, order);
  for (NodeGroup* group : by_size) chooser.choose(*group);
}

}  // namespace halvard::cluster
