#pragma once

// Recovery's rule for one offset of the open segment. model/log.pml checks the same rule.

#include <map>
#include <vector>

#include "log/messages.hpp"

namespace halvard::log {

/// The fenced nodes' answers.
using Answers = std::map<Address, Holdings>;

/// Whether the old writer cannot have committed `offset`, and never can.
bool never_committed(const Chain& chain, const Answers& answers, Offset offset);

/// The members whose word could still settle `offset`.
std::vector<Address> undecided_members(const Chain& chain, const Answers& answers, Offset offset);

}  // namespace halvard::log
