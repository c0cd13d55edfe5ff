#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.hpp"

namespace halvard::events {

/// Events are bit-packed in self-delimiting blocks of at most this many.
inline constexpr size_t kBlockEvents = 256;

/// Packs events, in order. `pixels` is as long as `tofs_ns`, or empty for a monitor (pixel 0).
Bytes pack(std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns);

/// The same with no search for a shorter layout, for events that are soon packed again.
Bytes pack_plainly(std::span<const uint32_t> pixels, std::span<const int32_t> tofs_ns);

struct BlockIndex {
  uint64_t events = 0;
  /// Where each block ends.
  std::vector<uint32_t> ends;
};

/// Checks that `blocks` is nothing but whole blocks. Whatever passes can be unpacked and folded.
[[nodiscard]] std::optional<BlockIndex> index_blocks(std::span<const uint8_t> blocks);

/// Appends the events of `blocks`. Returns false if they are malformed.
[[nodiscard]] bool unpack(std::span<const uint8_t> blocks, std::vector<uint32_t>& pixels,
                          std::vector<int32_t>& tofs_ns);

/// The longest time of flight in one of the blocks, which `turn` picks. Nothing if there are none,
/// or they are malformed.
std::optional<int32_t> sample_longest_flight(std::span<const uint8_t> blocks, uint64_t turn);

/// A block's stair, where it alone tells the pixels. It starts in the first event's pixel, and the
/// pixel changes whenever the height reaches a multiple of 2^`time_bits`.
struct PixelStair {
  static constexpr size_t kMaxBytes = 128;

  /// From each byte's low bit: a 0 for each rise, and a 1 for each event.
  std::span<const uint8_t> bits;
  uint8_t time_bits = 0;
  uint16_t first_height = 0;
};

/// One block's events. The entries from `events` on hold nothing of meaning.
struct Block {
  alignas(64) std::array<uint32_t, kBlockEvents> pixels{};
  alignas(64) std::array<int32_t, kBlockEvents> tofs_ns{};
  size_t events = 0;
  /// Set by unpacking, and lies in the packed block. If it has any bits, pixels never fall.
  PixelStair stair;
};

/// Unpacks the first of `blocks`, and moves past it. Returns false if it is malformed or absent.
[[nodiscard]] bool unpack_next(std::span<const uint8_t>& blocks, Block& block);

}  // namespace halvard::events
