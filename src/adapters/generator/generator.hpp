#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "adapters/generator/ledger.hpp"
#include "adapters/generator/packets.hpp"
#include "adapters/generator/scene.hpp"
#include "cluster/access/cluster.hpp"

namespace halvard::generator {

struct Options {
  std::string instrument;
  Traffic traffic;
  /// Without it, until it is interrupted.
  std::optional<double> seconds;
  /// Puts exactly the pulses played in a new run.
  bool run = false;
  /// Is played first, and is not in that run.
  double lead_in_seconds = 0;
  std::string title;
  /// With none, all of them.
  std::vector<std::string> sources;
  /// Generators that share an instrument agree on these two. Without them, one starts at once,
  /// after the last pulse that its sources have told about.
  std::optional<Pulse> first_pulse;
  std::optional<int64_t> start_ns;
  std::filesystem::path ledger;
  std::filesystem::path events_out;
  /// Takes the places of sources that have not signed off.
  bool displace = false;
  /// Without them, each pulse is sent whole.
  std::optional<PacketSizes> packets;
};

struct Progress {
  /// What every source has had acknowledged.
  Tally saved;
  /// 0 if the play has no set end.
  uint64_t planned_pulses = 0;
  Pulse first_pulse;
  RunId run = kNoRun;
  /// How far behind real time the slowest source is with its sending, now and at worst.
  Duration behind{};
  Duration most_behind{};
  /// Why acknowledgements are not coming, if the source library knows.
  std::string trouble;
  /// How often a source has turned to another ingest.
  uint64_t switches = 0;
};

/// Plays an instrument's sources in real time, and returns once everything is acknowledged.
/// `watch` is called as the play begins and five times a second; if it returns false, the play ends
/// at the next pulse. Throws `Error` if anything is refused or has to be given up.
Progress generate(const cluster::Cluster& cluster, const Options& options,
                  const std::function<bool(const Progress&)>& watch);

}  // namespace halvard::generator
