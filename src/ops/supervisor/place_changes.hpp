#pragma once

#include <optional>
#include <string>

#include "cluster/access/host_record.hpp"
#include "cluster/healing/healer.hpp"

namespace halvard::cluster {

// The changes of the processes' places that a host makes without an order. Each saves the change,
// and returns the cluster after it. If it cannot be saved, it logs why and returns nothing.

std::optional<Cluster> heal_places(const Cluster& cluster, const Decision& decision);
/// Nothing unless that is due. Every host comes to the same places.
std::optional<Cluster> take_up_two_copies(const Cluster& cluster);
/// `record` is that of a host that has seen more changes.
std::optional<Cluster> take_places_of(const Cluster& cluster, const HostRecord& record);
std::optional<Cluster> take_former_instruments(const Cluster& cluster, const std::string& host,
                                               const HostRecord& record);

}  // namespace halvard::cluster
