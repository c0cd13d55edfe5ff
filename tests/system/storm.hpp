#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace halvard::system {

struct StormOutcome {
  std::vector<std::string> violations;
  /// How often each kind of fault hit each role.
  std::map<std::string, uint64_t> faults;
  /// How often a log node told background work to give way to a backlog.
  uint64_t gave_way = 0;
  uint64_t partial_frames = 0;
  /// Of large windows, since each node last started.
  double window_parts = 0;
  uint64_t fingerprint = 0;
};

enum class Crowd {
  /// Commands take effect at once, and every source stays.
  kPlain,
  /// Also the operators of `meddle`, on instruments with other windows, flight times and roots.
  kMeddling,
  /// As plain, but everything lasts 20 times as long: up to a minute, so that back-offs grow.
  kLingering,
  /// As meddling, with ports so narrow during the storm that the network saturates.
  kNarrow,
  /// As plain, while every port keeps changing its width, and is often full.
  kFull,
  /// As plain, but timing restarts halfway at lower pulse IDs, and nodes take a few hundred bytes
  /// for a large window, so that they fold most in parts and often have to read again.
  kRestarting,
  /// As meddling, with many shares and quiet sources that have bursts, so that nodes sleep and
  /// wake.
  kBursting,
  /// Three plain storms with calms between, and the deletions, disks and hosts of a `Keeper`.
  kKeeping,
  /// Hosts in three racks. Racks lose power or are split off while sources see both sides, and then
  /// a rack or some hosts are lost for good. Each saved event's copies are counted by rack.
  kRacks,
  /// The same hosts. One after another is lost or fills up for good, and nobody acts. Saved events
  /// must come to be in two racks again, and each run must recount without any one rack.
  kLasting,
  /// The same, but whole hosts are lost, and the first returns. Healers move their work.
  kHealing,
  /// As healing, while retention deletes every second run and the events between runs.
  kExpiring,
};

/// Runs a cluster for a few simulated seconds of overlapping faults and live commands, all drawn
/// from the seed, heals it, and judges what its clients saw. A piece has so many `copies`.
/// `trace` prints each step.
StormOutcome run_storm(uint64_t seed, Crowd crowd, uint32_t copies, bool trace = false);

}  // namespace halvard::system
