#pragma once

#include <cstdint>

#include "compute/events/blocks.hpp"
#include "compute/events/buffer.hpp"
#include "compute/events/ticks.hpp"

namespace halvard::events {

/// Packs a known number of events, one block at a time, each in its shortest layout.
class Packer {
 public:
  /// A block whose times all fit `clock` holds counts of its ticks.
  Packer(size_t events, std::optional<TickClock> clock);

  /// Only the last block is not full. Spoils `block`.
  void add(Block& block);
  Bytes finish() const { return buffer_.finish(end_); }

 private:
  std::optional<TickClock> clock_;
  OutputBuffer buffer_;
  uint8_t* end_;
};

}  // namespace halvard::events
