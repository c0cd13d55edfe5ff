#pragma once

#include <cstdint>

#include "compute/events/blocks.hpp"
#include "compute/events/buffer.hpp"
#include "compute/events/ticks.hpp"

namespace halvard::events {

/// Packs a known number of events, one block at a time.
class Packer {
 public:
  /// A block whose times all fit `clock` holds counts of its ticks.
  Packer(size_t events, std::optional<TickClock> clock);

  /// Only the last block is not full. Spoils `block`.
  void add(Block& block);
  /// Adds a full block, with no search for a shorter layout.
  void add_plainly(const uint32_t* pixels, const int32_t* tofs_ns);
  Bytes finish() const { return buffer_.finish(end_); }

 private:
  std::optional<TickClock> clock_;
  OutputBuffer buffer_;
  uint8_t* end_;
};

}  // namespace halvard::events
