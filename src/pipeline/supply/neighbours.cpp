#include "pipeline/supply/neighbours.hpp"

#include <ranges>

#include "model/instrument/names.hpp"
#include "model/shares/tree_plan.hpp"
#include "runtime/durations.hpp"
#include "runtime/shelf.hpp"

namespace halvard::supply {

void Neighbours::look() {
  if (env_.now() < look_again_at_) return;
  look_again_at_ = env_.now() + tree::kLongestWait;
  nodes_.clear();
  for (uint32_t node = 0; node < instrument_.processes.nodes; ++node) {
    if (env_.shelf().is_near(address_in(instrument_.name, node_name(node)))) nodes_.insert(node);
  }
}

ShareSet Neighbours::shares_like(const ShareSet& set) {
  look();
  const ProcessCounts& counts = instrument_.processes;
  ShareSet here = ShareSet::all(set.source, set.count);
  std::erase_if(here.shares, [&](Share share) {
    const uint32_t worker = tree::home_worker(instrument_, set.source, set.count, share);
    return !nodes_.contains(node_of_worker(worker, counts.workers, counts.nodes));
  });
  return here;
}

std::vector<Address> Neighbours::followers() {
  std::vector<Address> followers;
  look();
  if (nodes_.size() < least_nodes_) return followers;
  for (const uint32_t node : nodes_ | std::views::take(kFollowers)) {
    followers.push_back(address_in(instrument_.name, node_name(node)));
  }
  return followers;
}

}  // namespace halvard::supply
