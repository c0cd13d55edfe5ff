#pragma once

// Which hosts stand in for each other, and so must not be away together. Nothing here does I/O.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/state/survey.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::cluster {

/// Hosts that have the same role, or the copies of the same data.
struct HostGroup {
  /// In order, and once for each of its processes there.
  std::vector<std::string> hosts;
  /// How many of those must stay.
  size_t needed = 1;
  auto operator<=>(const HostGroup&) const = default;
};

using HostGroups = std::set<HostGroup>;

/// Those of each role, and the planned keepers of each stream, stripe and archive.
HostGroups planned_groups(const Facility& facility);

/// The log nodes that commit each stream now, which may be spares.
HostGroups committing_groups(const Survey& found);

/// By stream, and then by host, the entries that are archived there.
using ArchivedRanges = std::map<std::string, std::map<std::string, log::Ranges>>;

/// The holders of each archived entry. Old entries have been handed on, so no plan names those.
HostGroups holding_groups(const ArchivedRanges& archived);

}  // namespace halvard::cluster
