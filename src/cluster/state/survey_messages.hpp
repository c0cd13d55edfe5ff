#pragma once

// How a host's `halvard up` reports for its processes, so that one link serves for all of them.
// Programs of different levels exchange these, so fields are only ever added.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "runtime/env.hpp"
#include "runtime/role.hpp"

namespace halvard::cluster {

/// Asks it to `observe` some of its processes, and to pass their own reports on.
struct ObservationRequest {
  static constexpr MessageType kType = 0x0603;
  std::vector<Address> addresses;
  /// For the `RelayedReport`s. With 0, none is wanted.
  uint64_t id = 0;
  /// As in the caller's `Cluster`. A host speaks only for processes that would take its links.
  uint64_t cluster = 0;
  std::map<std::string, uint64_t> descriptions;
  MSGPACK_DEFINE(addresses, id, cluster, descriptions)
};

/// The answer, which comes at once.
struct Observations {
  static constexpr MessageType kType = 0x0604;
  std::vector<Report> reports;
  /// Those that it has asked. The caller must ask the others itself.
  std::vector<Address> relayed;
  MSGPACK_DEFINE(reports, relayed)
};

struct RelayedReport {
  static constexpr MessageType kType = 0x0609;
  uint64_t id = 0;
  Address address;
  /// Nothing if the host could not link to the process.
  std::optional<Report> report;
  MSGPACK_DEFINE(id, address, report)
};

/// The start of one, for finding who asked without decoding the report.
struct RelayedId {
  uint64_t id = 0;
  MSGPACK_DEFINE(id)
};

}  // namespace halvard::cluster
