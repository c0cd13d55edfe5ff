#pragma once

// Each host reads its own copy of the facility file, and one that was away may have an old copy.

#include <map>
#include <string>
#include <vector>

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// By the name that a user knows, such as `powder's processes`, a digest of each key that must be
/// the same on all hosts. Hosts and descriptions are compared in other ways.
using SharedKeys = std::map<std::string, uint64_t>;

SharedKeys shared_keys(const Facility& facility);

/// Those that both have, since their programs may differ.
std::vector<std::string> differing_keys(const SharedKeys& own, const SharedKeys& other);

}  // namespace halvard::cluster
