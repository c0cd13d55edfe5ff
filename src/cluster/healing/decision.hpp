#pragma once

// A host that stays silent is replaced: it is given no work, as if drained, until it answers again.
// Its log node and archiver keep their numbers and get no empty successors. So nobody speaks for
// its disks, and healing only ever adds copies.

#include <string>
#include <vector>

#include "cluster/facility/facility.hpp"
#include "runtime/message.hpp"

namespace halvard::cluster {

struct Decision {
  std::vector<std::string> replaced;
  std::vector<std::string> taken_back;
  /// The `basis_of` the places that it changes. It holds for no others.
  uint64_t basis = 0;
  /// The host that made it, and how many agreed.
  std::string by;
  uint32_t witnesses = 0;
  int64_t time_ns = 0;
  MSGPACK_DEFINE(replaced, taken_back, basis, by, witnesses, time_ns)
};

/// Where etcd has the latest decisions, oldest first. The places themselves are with the hosts.
inline constexpr const char* kDecisionsKey = "hosts/decisions";
inline constexpr size_t kDecisionsKept = 200;

/// The same number on all hosts that have the same places after as many changes.
uint64_t basis_of(const Facility& facility, uint64_t changes);

/// The facility with its processes where the decision puts them.
Facility carried_out(Facility facility, const Decision& decision);

/// Such as "replaced rack07, and took rack02 back".
std::string describe(const Decision& decision);

}  // namespace halvard::cluster
