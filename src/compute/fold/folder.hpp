#pragma once

#include <memory>
#include <optional>
#include <span>

#include "base/recent_pulses.hpp"
#include "compute/fold/counts.hpp"
#include "compute/fold/lasting_tables.hpp"

namespace halvard {

/// Whole event blocks of one pulse, end to end.
struct PulseBlocks {
  Bytes blocks;
  /// The first of these that holds is the tally that takes all its events.
  bool vetoed = false;
  bool undeclared = false;
  bool not_live = false;
  /// Its stamp, and what is known as of that. Under a band, each event takes from this whether it
  /// is vetoed or undeclared, and those two flags do not count.
  Pulse pulse;
  RecentPulses recent;
  /// How many IDs after the first of its run it is, if it is in one.
  std::optional<uint64_t> into_run;
  /// What it adds to its slice's entry of each ledger. See `exposure_marks`.
  std::vector<uint64_t> exposure;
  /// Only where sensors are known. Without it, it is in no histogram that awaits them.
  std::optional<double> sensor;
  /// How many IDs later timing's next pulse is due. With 0, no `Overruns` are tallied.
  uint32_t spacing = 0;
  /// Whether it was declared, and is within a stride of its window's end or of a pulse through
  /// which a readout may hold its stamp.
  bool at_end = false;
  /// As in its `Window`.
  bool counts_out_of_band = true;
  Pulse window_begin;

  bool is_binned() const { return !vetoed && !undeclared && !not_live; }
  MSGPACK_DEFINE(blocks, vetoed, undeclared, not_live, pulse, recent, into_run, exposure, sensor,
                 spacing, at_end, counts_out_of_band, window_begin)
};

/// Turns one source's events into counts under one version of the settings.
class Folder {
 public:
  /// `instrument` is the first description. The tables of the settings' revision have their values.
  Folder(const Instrument& instrument, SourceIndex source, const Settings& settings);
  /// The same for one of many folders. It may outlive `tables`. With `sensors_known`, a sensor's
  /// axis goes by each pulse's `sensor`. Otherwise its histogram comes out `as_folded`.
  Folder(LastingTables& tables, SourceIndex source, const Settings& settings,
         bool sensors_known = false);
  ~Folder();

  /// A pure function of the blocks. The result lists every histogram of the settings.
  /// Returns nothing if a block is malformed.
  [[nodiscard]] std::optional<Counts> fold(std::span<const PulseBlocks> pulses);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace halvard
