#pragma once

// Which log nodes a live writer should use. No machine counts twice.

#include <optional>
#include <set>
#include <vector>

#include "storage/log/peers.hpp"

namespace halvard::log {

/// The present boots of the three best nodes among `preferred` that are alive, or of two if there
/// are no more. Empty if there are not even two. They are in different racks if they can be.
/// None is on a drained machine, which may be switched off at any time.
Quorum best_quorum(Peers& peers, std::vector<Address> preferred,
                   const std::set<Address>& late = {});

/// How many of its members are not drained.
size_t lasting_members(const Roster& roster, const Quorum& quorum);

/// Where the copies of what `quorum` commits belong: its members, made up to three from `others`.
std::vector<Address> nodes_for(const Roster& roster, const Quorum& quorum,
                               const std::vector<Address>& others);

/// The first of `choices` that shares a rack with fewest of `taken`, and a machine with none.
std::optional<Address> apart_from(const Roster& roster, const std::vector<Address>& taken,
                                  const std::vector<Address>& choices);

}  // namespace halvard::log
