#pragma once

// Which log nodes a writer should use. Any two members of a quorum commit, so no two are the same
// witness: they are on different machines, and in different racks if there are three.

#include <optional>
#include <set>
#include <vector>

#include "storage/log/peers.hpp"

namespace halvard::log {

/// The present boots of the three best nodes among `preferred` that are alive, or of two if there
/// is no third witness. Empty if there are not even two. None is on a drained machine, which may be
/// switched off at any time.
Quorum best_quorum(Peers& peers, std::vector<Address> preferred,
                   const std::set<Address>& late = {});

std::vector<Address> addresses_of(const Quorum& quorum);

/// Whether `one` outlasts greater losses than `other`, or else has more members that are to stay.
bool is_safer(const Roster& roster, const Quorum& one, const Quorum& other);

/// Where the copies of what `quorum` commits belong: its members, made up to three from `others`.
std::vector<Address> nodes_for(const Roster& roster, const Quorum& quorum,
                               const std::vector<Address>& others);

/// The best of `choices` for one more copy, unless all share a machine with one of `taken`.
std::optional<Address> apart_from(const Roster& roster, const std::vector<Address>& taken,
                                  const std::vector<Address>& choices);

/// How a stream is less safe than the log's hosts and racks allow, as a sentence. Empty if it is
/// not.
std::string weakness_of(const Peers& peers, const Chain& chain);

}  // namespace halvard::log
