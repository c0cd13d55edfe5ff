#pragma once

#include "storage/log/chain.hpp"

namespace halvard::log {

/// Records an operator's order in the chain, for the recovery under way: the node is to count as
/// having an empty disk, unless it answers that it holds an entry. That loses nothing if the
/// segment's other disks are sound. Returns false if no recovery depends on that node.
bool give_up_node(Chain& chain, RecoveryOrder order);

}  // namespace halvard::log
