#pragma once

#include <set>

#include "storage/log/chain.hpp"

namespace halvard::log {

/// Records an operator's order in the chain, for the recovery under way: the node is to count as
/// having an empty disk, unless it answers that it holds an entry. That loses nothing if the
/// segment's other disks are sound. Returns false if no recovery depends on that node.
bool give_up_node(Chain& chain, RecoveryOrder order);

/// The nodes that a recovery under way may depend on, and that are not among `known`. No empty disk
/// will ever answer for such a node, so only an order can end the wait for it.
std::set<Address> unknown_members(const Chain& chain, const std::vector<Address>& known);

}  // namespace halvard::log
