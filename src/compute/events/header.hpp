#pragma once

// A block is a `Header`, perhaps a `TickScale`, a column of pixel ids, a column of times of flight
// and perhaps a stair.
// A column holds offsets from a base, in rows of 8 lanes. Each lane is a stream of 32-bit words,
// filled from the low bit, and the lanes' words alternate, so that one vector shift unpacks a row.

#include <bit>
#include <cstddef>
#include <cstdint>

#include "compute/events/ticks.hpp"

namespace halvard::events {

static_assert(std::endian::native == std::endian::little);

inline constexpr size_t kLanes = 8;
inline constexpr size_t kRowBytes = kLanes * sizeof(uint32_t);

/// Bits 4 to 6 are the format's version.
enum class Layout : uint8_t {
  kTimes = 0x10,
  /// Each time is stored as its step from the one a row before, which is shorter if they are in
  /// order. The first row steps from `extra`.
  kSteps = 0x11,
  /// The columns hold only low bits, and a `Stair` has the rest.
  kStair = 0x12,
};

/// The high bits of an event's pixel, followed by those of its time, are its height. Where heights
/// never fall they are stored as a 0 bit for each rise and a 1 bit for each event (Elias and Fano).
struct Stair {
  static constexpr int kMaxTimeBits = 16;

  /// Its length, in 32-bit words.
  uint8_t words = 0;
  /// How many bits of a height belong to the time.
  uint8_t time_bits = 0;
  uint16_t first_height = 0;
};

struct Header {
  Layout layout : 7 = Layout::kTimes;
  /// A `TickScale` follows, and what the rest of the block calls times are counts of ticks.
  bool ticked : 1 = false;
  uint8_t last_event = 0;
  uint8_t pixel_bits = 0;
  uint8_t tof_bits = 0;
  uint32_t pixel_base = 0;
  uint32_t tof_base = 0;
  uint32_t extra = 0;

  size_t events() const { return size_t{last_event} + 1; }
  size_t rows() const { return last_event / kLanes + 1; }
  Stair stair() const { return layout == Layout::kStair ? std::bit_cast<Stair>(extra) : Stair(); }
  size_t column_bytes(size_t bits) const { return (rows() * bits + 31) / 32 * kRowBytes; }
  size_t columns_at() const { return sizeof(Header) + (ticked ? sizeof(TickScale) : 0); }
  size_t bytes() const {
    return columns_at() + column_bytes(pixel_bits) + column_bytes(tof_bits) +
           stair().words * sizeof(uint32_t);
  }
  bool sound() const {
    if (pixel_bits > 32 || tof_bits > 32) return false;
    if (layout != Layout::kStair) return layout == Layout::kTimes || layout == Layout::kSteps;
    return pixel_bits < 32 && tof_bits < 32 && stair().time_bits <= Stair::kMaxTimeBits;
  }
};

/// A column's base and width.
struct Extent {
  uint32_t base = 0;
  uint8_t bits = 0;
};

constexpr uint32_t low_mask(size_t bits) {
  return static_cast<uint32_t>((uint64_t{1} << bits) - 1);
}

}  // namespace halvard::events
