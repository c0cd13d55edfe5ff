#pragma once

// What the nodes' answers prove about the open segment. model/log.pml checks recovery's rule.

#include <map>
#include <optional>
#include <vector>

#include "storage/log/messages.hpp"

namespace halvard::log {

using Answers = std::map<Address, Holdings>;

/// Whether the fenced writer cannot have committed `offset`, and never can.
bool never_committed(const Chain& chain, const Answers& answers, Offset offset);

/// The members whose word could still settle `offset`.
std::vector<Address> undecided_members(const Chain& chain, const Answers& answers, Offset offset);

/// An offset past all that had been committed before the first answer, or nothing if the answers
/// are too few. `view` has merged theirs. A stream that has no segment belongs on `first_nodes`.
std::optional<Offset> end_bound(const View& view, const Answers& answers,
                                const std::vector<Address>& first_nodes);

}  // namespace halvard::log
