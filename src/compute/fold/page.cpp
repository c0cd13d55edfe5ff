#include "compute/fold/page.hpp"

#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "compute/fold/page.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "compute/fold/masks-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace halvard::bins::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using halvard::HWY_NAMESPACE::bits_of;

/// At most 64 lanes, so that a mask fits one word.
using ByteTag = hn::CappedTag<uint8_t, 64>;
using CountTag = hn::CappedTag<uint64_t, 8>;

/// Appends `first` plus the number of each true lane.
HWY_INLINE uint16_t* list_lanes(hn::Mask<ByteTag> mask, size_t first, uint16_t* places) {
  for (auto lanes = bits_of(ByteTag(), mask); lanes != 0; lanes &= lanes - 1) {
    *places++ = static_cast<uint16_t>(first + std::countr_zero(lanes));
  }
  return places;
}

int cheapest_bits(const uint8_t* low) {
  const ByteTag tag;
  size_t above_0 = 0;
  size_t above_3 = 0;
  size_t above_15 = 0;
  for (size_t at = 0; at < kPageBins; at += hn::Lanes(tag)) {
    const auto counts = hn::LoadU(tag, low + at);
    above_0 += hn::CountTrue(tag, hn::Gt(counts, hn::Zero(tag)));
    above_3 += hn::CountTrue(tag, hn::Gt(counts, hn::Set(tag, 3)));
    above_15 += hn::CountTrue(tag, hn::Gt(counts, hn::Set(tag, 15)));
  }
  if (above_0 == 0) return -1;
  // An entry takes two bytes, but is charged four because it is also slower than a plane.
  constexpr size_t kEntryCost = 4;
  const std::array<size_t, 4> costs{above_0 * kEntryCost, kPageBins / 4 + above_3 * kEntryCost,
                                    kPageBins / 2 + above_15 * kEntryCost, kPageBins};
  size_t best = 0;
  for (size_t index = 1; index < costs.size(); ++index) {
    if (costs[index] < costs[best]) best = index;
  }
  return best == 0 ? 0 : 1 << best;
}

template <int kBits>
uint16_t* pack_bits(const uint8_t* low, uint8_t* plane, uint16_t* misfits) {
  const ByteTag tag;
  constexpr size_t kPlaneBytes = kPageBins * kBits / 8;
  const auto most = hn::Set(tag, (1 << kBits) - 1);
  for (size_t at = 0; at < kPlaneBytes; at += hn::Lanes(tag)) {
    auto packed = hn::Zero(tag);
    HWY_UNROLL(4)
    for (int layer = 0; layer < 8 / kBits; ++layer) {
      const auto counts = hn::LoadU(tag, low + layer * kPlaneBytes + at);
      packed = hn::Or(packed, hn::ShiftLeftSame(hn::And(counts, most), layer * kBits));
      misfits = list_lanes(hn::Gt(counts, most), layer * kPlaneBytes + at, misfits);
    }
    hn::StoreU(packed, tag, plane + at);
  }
  return misfits;
}

uint16_t* pack_any(const uint8_t* low, uint8_t bits, uint8_t* plane, uint16_t* misfits) {
  if (bits == 2) return pack_bits<2>(low, plane, misfits);
  if (bits == 4) return pack_bits<4>(low, plane, misfits);
  if (bits == 8) return pack_bits<8>(low, plane, misfits);
  const ByteTag tag;
  for (size_t at = 0; at < kPageBins; at += hn::Lanes(tag)) {
    misfits = list_lanes(hn::Gt(hn::LoadU(tag, low + at), hn::Zero(tag)), at, misfits);
  }
  return misfits;
}

template <int kBits>
uint16_t* add_bits(const uint8_t* plane, uint8_t* low, uint16_t* carried) {
  const ByteTag tag;
  constexpr size_t kPlaneBytes = kPageBins * kBits / 8;
  const auto most = hn::Set(tag, (1 << kBits) - 1);
  for (size_t at = 0; at < kPlaneBytes; at += hn::Lanes(tag)) {
    const auto packed = hn::LoadU(tag, plane + at);
    HWY_UNROLL(4)
    for (int layer = 0; layer < 8 / kBits; ++layer) {
      const size_t first = layer * kPlaneBytes + at;
      const auto counts = hn::And(hn::ShiftRightSame(packed, layer * kBits), most);
      const auto sums = hn::Add(hn::LoadU(tag, low + first), counts);
      hn::StoreU(sums, tag, low + first);
      carried = list_lanes(hn::Lt(sums, counts), first, carried);
    }
  }
  return carried;
}

uint16_t* add_narrow(const uint8_t* plane, uint8_t bits, uint8_t* low, uint16_t* carried) {
  if (bits == 2) return add_bits<2>(plane, low, carried);
  if (bits == 4) return add_bits<4>(plane, low, carried);
  return add_bits<8>(plane, low, carried);
}

template <class Word>
HWY_INLINE hn::Vec<CountTag> load_widened(const uint8_t* from) {
  const auto words = hn::LoadU(hn::Rebind<Word, CountTag>(), reinterpret_cast<const Word*>(from));
  if constexpr (sizeof(Word) == sizeof(uint64_t)) {
    return words;
  } else if constexpr (sizeof(Word) == sizeof(uint32_t)) {
    return hn::PromoteTo(CountTag(), words);
  } else {
    return hn::PromoteTo(CountTag(), hn::PromoteTo(hn::Rebind<uint32_t, CountTag>(), words));
  }
}

template <class Word>
void add_words(const uint8_t* plane, int bits, uint64_t* counts) {
  const CountTag tag;
  const int layers = static_cast<int>(sizeof(Word)) * 8 / bits;
  const size_t words = kPageBins / layers;
  const auto most = hn::Set(tag, ~uint64_t{0} >> (64 - bits));
  for (int layer = 0; layer < layers; ++layer, counts += words) {
    for (size_t at = 0; at < words; at += hn::Lanes(tag)) {
      const auto packed = load_widened<Word>(plane + at * sizeof(Word));
      const auto more = hn::And(hn::ShiftRightSame(packed, layer * bits), most);
      hn::StoreU(hn::Add(hn::LoadU(tag, counts + at), more), tag, counts + at);
    }
  }
}

void add_wide(const uint8_t* plane, uint8_t bits, uint64_t* counts) {
  if (bits == 64) return add_words<uint64_t>(plane, bits, counts);
  if (bits == 32) return add_words<uint32_t>(plane, bits, counts);
  if (bits == 16) return add_words<uint16_t>(plane, bits, counts);
  if (bits > 0) add_words<uint8_t>(plane, bits, counts);
}

void join(const uint8_t* low, const uint64_t* wide, uint64_t* counts, size_t size) {
  const CountTag tag;
  size_t at = 0;
  for (; at + hn::Lanes(tag) <= size; at += hn::Lanes(tag)) {
    const auto rest = wide != nullptr ? hn::LoadU(tag, wide + at) : hn::Zero(tag);
    hn::StoreU(hn::Add(load_widened<uint8_t>(low + at), rest), tag, counts + at);
  }
  for (; at < size; ++at) counts[at] = low[at] + (wide != nullptr ? wide[at] : 0);
}

}  // namespace
}  // namespace halvard::bins::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard::bins {
namespace {

HWY_EXPORT(cheapest_bits);
HWY_EXPORT(pack_any);
HWY_EXPORT(add_narrow);
HWY_EXPORT(add_wide);
HWY_EXPORT(join);

}  // namespace

std::optional<uint8_t> choose_bits(std::span<const uint8_t, kPageBins> low) {
  const int bits = HWY_DYNAMIC_DISPATCH(cheapest_bits)(low.data());
  return bits < 0 ? std::nullopt : std::optional<uint8_t>(bits);
}

size_t pack_plane(std::span<const uint8_t, kPageBins> low, uint8_t bits, uint8_t* plane,
                  Places& misfits) {
  return HWY_DYNAMIC_DISPATCH(pack_any)(low.data(), bits, plane, misfits.data()) - misfits.data();
}

size_t add_plane(const Page& page, LowBytes low, Places& carried) {
  return HWY_DYNAMIC_DISPATCH(add_narrow)(page.plane(), page.header.bits, low.data(),
                                          carried.data()) -
         carried.data();
}

void add_plane(const Page& page, std::span<uint64_t, kPageBins> counts) {
  HWY_DYNAMIC_DISPATCH(add_wide)(page.plane(), page.header.bits, counts.data());
}

void join_counts(const uint8_t* low, const uint64_t* wide, std::span<uint64_t> counts) {
  HWY_DYNAMIC_DISPATCH(join)(low, wide, counts.data(), counts.size());
}

}  // namespace halvard::bins
#endif
