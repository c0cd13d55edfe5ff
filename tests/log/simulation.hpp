#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace halvard::log {

struct Outcome {
  /// The promise that was broken, or the progress that was not made. Empty if all went well.
  std::string failure;
  /// How often each kind of fault took effect, and how many entries and takeovers there were.
  std::map<std::string, uint64_t> counts;
  uint64_t fingerprint = 0;
};

/// From this seed on, there may be up to eight log nodes.
inline constexpr uint64_t kFirstWideSeed = 1'000'000;
/// From this seed on, every start checks its disk. In the second storm a node may be given a disk
/// of another cluster, or of a clone that was taken after the first.
inline constexpr uint64_t kFirstMixUpSeed = 2'000'000;
/// From this seed on, there are no such disks. Instead log nodes may share machines, hosts are
/// drained and given work again, and all may stop and start in any order around an emptied etcd.
/// Each committed entry must be on two machines at every step.
inline constexpr uint64_t kFirstHostsSeed = 3'000'000;
/// From this seed on, there are five to nine log nodes in three racks, and each committed entry
/// must be in two racks.
inline constexpr uint64_t kFirstRacksSeed = 4'000'000;

/// Runs rival writers, readers and up to two archivers on three to five log nodes, through two
/// storms of faults. The seed picks everything, the kinds of fault and their rate too. In each
/// storm one node's disk may lose data. After each, the log must take entries, serve them all, and
/// bring each back to three copies.
Outcome simulate(uint64_t seed);

}  // namespace halvard::log
