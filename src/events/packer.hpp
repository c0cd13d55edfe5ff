#pragma once

#include <cstdint>

#include "events/blocks.hpp"
#include "events/buffer.hpp"

namespace halvard::events {

/// Packs a known number of events, one block at a time, each in its shortest layout.
class Packer {
 public:
  explicit Packer(size_t events);

  /// Only the last block is not full. Spoils the entries of `block` after its events.
  void add(Block& block);
  Bytes finish() const { return buffer_.finish(end_); }

 private:
  OutputBuffer buffer_;
  uint8_t* end_;
};

}  // namespace halvard::events
