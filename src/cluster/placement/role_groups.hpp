#pragma once

// The processes that stand in for each other, and how the rule for racks judges their places.

#include <optional>
#include <string>
#include <vector>

#include "cluster/facility/facility.hpp"
#include "model/racks/rack_rule.hpp"

namespace halvard::cluster {

struct RoleGroup {
  /// They have one role, and there is at least one.
  std::vector<Process> processes;
  /// The work goes on while so many are left.
  size_t needed = 1;
};

/// etcd's members, the gateways, and each instrument's ingests, roots, mergers and nodes.
std::vector<RoleGroup> role_groups(const Facility& facility);

racks::Site host_site(const Facility& facility, const std::string& host);
std::vector<racks::Site> process_sites(const Facility& facility,
                                       std::span<const Process> processes);

/// A sentence that says what this host or rack has of the group, and what its loss would cost.
std::string describe_weakness(const Facility& facility, const RoleGroup& group,
                              racks::Weakness weakness);

struct Misplacement {
  std::string host;
  /// What is wrong, and how to mend it.
  std::string problem;
};

/// One for each group that is less safe than the hosts that are declared for its role allow.
std::vector<Misplacement> misplacements(const Facility& facility);

/// A table by role deals processes over its hosts in turn. Where that puts a whole group without
/// disks on one host or in one rack, this gives its last process a better one of those hosts.
void part_listed_roles(Facility& facility);

}  // namespace halvard::cluster
