#pragma once

// Which hosts may be away together, and when the next may go. Nothing here asks or waits.

#include <optional>
#include <string>
#include <vector>

#include "cluster/state/survey.hpp"

namespace halvard::cluster {

using Turn = std::vector<std::string>;

/// What would stop without these hosts, such as "they have every root of powder".
std::optional<std::string> why_indispensable(const Facility& facility, const Turn& hosts);

/// Every host once. With three racks or more, a rack goes as one if the others can do without it.
/// The host `last`, if there is one, goes alone and at the end.
std::vector<Turn> plan_turns(const Facility& facility, const std::string& last = {});

/// The first thing that keeps a status from being clean, after the name of its process. Those that
/// contain any of `despite` do not count, nor does a drained or replaced host that is off.
std::optional<std::string> why_unclean(const Facility& facility, const Survey& found,
                                       const std::vector<std::string>& despite);

}  // namespace halvard::cluster
