#pragma once

#include <functional>
#include <span>
#include <vector>

#include "cluster/placement/spread.hpp"

namespace halvard::cluster {

/// The other hosts that get a copy of what a unit of this family takes in on this host.
using CopyHosts = std::function<std::vector<size_t>(size_t family, size_t host)>;

/// Units that are spread evenly can still send many copies to one host. This swaps the hosts of
/// units of equal weight until no swap makes the loads more even, with the copies counted in.
/// Only those that are `movable` are swapped, and no host gets a second unit of a family.
void even_out_copies(std::span<Unit> units, const std::vector<bool>& movable,
                     std::span<const HostRoom> hosts, const CopyHosts& copy_hosts);

/// Swaps cannot help where units are of many weights. This moves `movable` ones away from hosts
/// that work far more than the mean, to hosts without a unit of their family. So much of each
/// unit's weight as `beside_copy` says is worked on the host of its one copy.
void relieve_hot_hosts(std::span<Unit> units, const std::vector<bool>& movable,
                       std::span<const size_t> beside_copy, size_t hosts,
                       const CopyHosts& copy_hosts);

}  // namespace halvard::cluster
