#pragma once

#include <functional>
#include <string>

#include "adapters/nexus/recording.hpp"

namespace halvard::cluster {
struct Cluster;
}

namespace halvard::nexus {

struct PresentMasks {
  std::vector<PixelRange> mask;
  uint32_t veto_mask = Settings().veto_mask;
  uint64_t version = 0;
};

struct ReplayOptions {
  ReadOptions read;
  std::string instrument;
  /// Put exactly the file's pulses in a new run.
  bool run = false;
  /// As fast as the cluster accepts, rather than at the instrument's pulse rate.
  bool fast = false;
  bool allow_unknown = false;
  /// Count the pixels and pulses that the file masks, pauses or vetoes.
  bool ignore_masks = false;
  /// Give every pulse a charge of 0.
  bool ignore_charge = false;
  /// Play it even if it has its pixels elsewhere than the instrument does, or another beam.
  bool ignore_places = false;
  /// Take the places of sources that have not signed off.
  bool displace = false;
  /// Play a file of several periods whole.
  bool all_periods = false;
  /// With pulse skipping, how many periods after the file's first pulse one that is in use comes.
  std::optional<uint64_t> used_pulse;
  /// Gives the masks that the instrument will apply. It is asked only if the file has any.
  std::function<PresentMasks()> ask_masks;
};

struct ReplayProgress {
  RunId run = kNoRun;
  Pulse first_pulse;
  uint64_t pulses = 0;
  uint64_t planned_pulses = 0;
  uint64_t events = 0;
  /// Why nothing is being acknowledged. Empty if all is well.
  std::string trouble;
};

/// Plays a file as all of an instrument's sources, and returns once everything sent is saved.
/// When `watch` returns false it stops after the pulse that it is on. Throws `Error`.
ReplayProgress replay(const cluster::Cluster& cluster, const ReplayOptions& options,
                      const Note& note, const std::function<bool(const ReplayProgress&)>& watch);

}  // namespace halvard::nexus
