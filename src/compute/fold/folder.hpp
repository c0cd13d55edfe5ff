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

  bool is_binned() const { return !vetoed && !undeclared && !not_live; }
  MSGPACK_DEFINE(blocks, vetoed, undeclared, not_live, pulse, recent)
};

/// Turns one source's events into counts under one version of the settings.
class Folder {
 public:
  /// `instrument` is the first description. The tables of the settings' revision have their values.
  Folder(const Instrument& instrument, SourceIndex source, const Settings& settings);
  /// The same for one of many folders. It may outlive `tables`.
  Folder(LastingTables& tables, SourceIndex source, const Settings& settings);
  ~Folder();

  /// A pure function of the blocks. The result lists every histogram of the settings.
  /// Returns nothing if a block is malformed.
  [[nodiscard]] std::optional<Counts> fold(std::span<const PulseBlocks> pulses);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace halvard
