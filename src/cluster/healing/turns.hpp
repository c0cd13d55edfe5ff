#pragma once

// Which hosts may be away together, and when the next may go. Nothing here asks or waits.

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/healing/groups.hpp"
#include "cluster/state/survey.hpp"

namespace halvard::cluster {

using Turn = std::vector<std::string>;

/// What would stop without these hosts, such as "they have every root of powder".
std::optional<std::string> why_indispensable(const Facility& facility, const Turn& hosts);

/// Which of the hosts that are `left` go next. With three racks or more, a rack goes as one if the
/// others can do without it. Further racks or hosts join while the turn has at most a quarter of
/// all hosts, and takes one member or a third of each of the `groups`. The host `last`, if there is
/// one, goes alone and at the end.
Turn next_turn(const Facility& facility, const HostGroups& groups,
               const std::set<std::string>& left, const std::string& last = {});

/// The first thing that keeps a status from being clean, after the name of its process. Those that
/// contain any of `despite` do not count, nor does a drained or replaced host that is off.
std::optional<std::string> why_unclean(const Facility& facility, const Survey& found,
                                       const std::vector<std::string>& despite);

}  // namespace halvard::cluster
