#pragma once

#include <memory>
#include <optional>
#include <span>

#include "fold/counts.hpp"
#include "instrument/instrument.hpp"

namespace halvard {

/// Whole event blocks of one pulse, end to end.
struct PulseBlocks {
  Bytes blocks;
  bool vetoed = false;
  MSGPACK_DEFINE(blocks, vetoed)
};

/// Turns one source's events into counts under one version of the settings.
class Folder {
 public:
  /// `instrument` outlives the folder.
  Folder(const Instrument& instrument, SourceIndex source, const Settings& settings);
  ~Folder();

  /// A pure function of the blocks. The result lists every histogram of the settings.
  /// Returns nothing if a block is malformed.
  [[nodiscard]] std::optional<Counts> fold(std::span<const PulseBlocks> pulses);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace halvard
