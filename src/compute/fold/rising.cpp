#include "compute/fold/rising.hpp"

#include <bit>

#include "compute/events/buffer.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "compute/fold/rising.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "compute/fold/masks-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace halvard::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

/// For each byte, a byte for each of its 0 bits, with how many 1 bits come before that.
constexpr auto kOnesBefore = [] {
  std::array<uint64_t, 256> table{};
  for (size_t byte = 0; byte < table.size(); ++byte) {
    for (uint64_t bit = 0, ones = 0; bit < 8; ++bit) {
      if ((byte >> bit & 1) == 0) table[byte] |= ones << 8 * (bit - ones);
      ones += byte >> bit & 1;
    }
  }
  return table;
}();

/// Writes how many events come before each rise. That is right up to the last event, since no
/// earlier byte overflows.
HWY_INLINE void count_before_rises(std::span<const uint8_t> bits, uint8_t* out) {
  constexpr uint64_t kEveryByte = 0x0101010101010101;
  uint64_t events = 0;
  for (size_t word = 0; word < bits.size(); word += sizeof(uint32_t)) {
#pragma GCC unroll 4
    for (size_t at = word; at < word + sizeof(uint32_t); ++at) {
      const uint64_t byte = bits[at];
      store_bytes(out + (8 * at - events), kOnesBefore[byte] + events * kEveryByte);
      events += hwy::PopCount(byte);
    }
  }
}

/// No bin has all 256 events.
uint32_t* add_rising(std::span<const uint32_t> offsets, const events::PixelStair& stair,
                     uint8_t* scratch, uint32_t* carried) {
  const hn::CappedTag<uint8_t, kSpareBytes> tag;
  const uint32_t first = offsets.front();
  const size_t last = offsets.back() - first;
  // How many events lie before each bin, modulo 256.
  std::array<uint8_t, 1 + 8 * events::PixelStair::kMaxBytes + kSpareBytes> before;
  before[0] = 0;
  count_before_rises(stair.bits, &before[1]);
  if (stair.time_bits > 0) {
    const uint8_t* from = &before[(size_t{1} << stair.time_bits) - stair.first_height];
    for (size_t bin = 0; bin < last; ++bin) before[bin + 1] = from[bin << stair.time_bits];
  }
  hn::StoreU(hn::Set(tag, static_cast<uint8_t>(offsets.size())), tag, &before[last + 1]);

  uint8_t* const bytes = scratch + first;
  for (size_t at = 0; at <= last; at += hn::Lanes(tag)) {
    const auto counts = hn::Sub(hn::LoadU(tag, &before[at + 1]), hn::LoadU(tag, &before[at]));
    const auto sums = hn::Add(hn::LoadU(tag, bytes + at), counts);
    hn::StoreU(sums, tag, bytes + at);
    for (auto lanes = bits_of(tag, hn::Lt(sums, counts)); HWY_UNLIKELY(lanes != 0);
         lanes &= lanes - 1)
      *carried++ = static_cast<uint32_t>(first + at + std::countr_zero(lanes));
  }
  return carried;
}

}  // namespace
}  // namespace halvard::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard {
namespace {

HWY_EXPORT(add_rising);

}  // namespace

uint32_t* count_rising(std::span<const uint32_t> offsets, const events::PixelStair& stair,
                       uint8_t* bytes, uint32_t* carried) {
  return HWY_DYNAMIC_DISPATCH(add_rising)(offsets, stair, bytes, carried);
}

}  // namespace halvard
#endif
