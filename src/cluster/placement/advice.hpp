#pragma once

#include <string>
#include <vector>

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// Sentences about placements that are allowed, but that one failed host or rack would stop.
std::vector<std::string> placement_warnings(const Facility& facility);

/// The text of a first facility file. `patterns` name its hosts, if it has any.
std::string starter_file(const std::vector<std::string>& patterns);

}  // namespace halvard::cluster
