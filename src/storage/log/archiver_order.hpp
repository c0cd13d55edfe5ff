#pragma once

// Any archiver may hold any stream. Each stream has one order of all archivers, which every process
// works out for itself, and its entries belong with the first two that can take them.

#include "storage/log/client.hpp"

namespace halvard::log {

/// Few streams get further in their order than this before their hosts are replaced.
inline constexpr size_t kLikelyArchivers = 12;

/// The stream's `Roster::keepers`. A stripe that the roster lacks has those of its source's first.
const std::vector<Address>& planned_archivers(const Roster& roster, const std::string& stream);

/// All archivers: the planned ones, the others in an order of the stream's own, and then the
/// retired. So a lost host's streams fall on many hosts, and a new host disturbs no other's place.
std::vector<Address> archiver_order(const Roster& roster, const std::string& stream);

/// One that the roster does not locate is a host and a rack of its own.
racks::Site archiver_site(const Roster& roster, const Address& archiver);

/// What the hosts and racks of the archivers allow, leaving the retired out.
racks::Rule archive_rule(const Roster& roster);

}  // namespace halvard::log
