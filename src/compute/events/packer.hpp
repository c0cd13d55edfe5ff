#pragma once

#include <cstdint>

#include "compute/events/blocks.hpp"
#include "compute/events/buffer.hpp"
#include "compute/events/ticks.hpp"

namespace halvard::events {

/// Packs a known number of events, one block at a time.
class Packer {
 public:
  /// Which layout a block gets.
  enum Effort : uint8_t { kShortest, kPlain };

  /// A block whose times all fit `clock` holds counts of its ticks.
  Packer(size_t events, std::optional<TickClock> clock, Effort effort = kShortest);

  /// Only the last block is not full. Spoils `block`.
  void add(Block& block);
  Bytes finish() const { return buffer_.finish(end_); }

 private:
  std::optional<TickClock> clock_;
  Effort effort_;
  OutputBuffer buffer_;
  uint8_t* end_;
};

}  // namespace halvard::events
