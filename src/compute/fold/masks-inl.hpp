// Included once for each instruction set, after highway.h.

#if defined(HALVARD_MASKS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef HALVARD_MASKS_INL
#undef HALVARD_MASKS_INL
#else
#define HALVARD_MASKS_INL
#endif

#include <hwy/highway.h>

#include <array>
#include <cstring>

HWY_BEFORE_NAMESPACE();
namespace halvard::HWY_NAMESPACE {

/// A bit for each lane, of which there are at most 64.
template <class Tag>
HWY_INLINE uint64_t bits_of(Tag tag, hwy::HWY_NAMESPACE::Mask<Tag> mask) {
  namespace hn = hwy::HWY_NAMESPACE;
  std::array<uint8_t, 8> bytes{};
  hn::StoreMaskBits(tag, mask, bytes.data());
  // Loading more bytes than were stored would stall.
  hwy::UnsignedFromSize<(hn::MaxLanes(Tag()) + 7) / 8> bits;
  std::memcpy(&bits, bytes.data(), sizeof bits);
  return bits;
}

/// Stores the wanted 32-bit lanes, and returns how many they are. It writes a whole vector.
template <class Tag, class T>
HWY_INLINE size_t append(Tag tag, hwy::HWY_NAMESPACE::Vec<Tag> values,
                         hwy::HWY_NAMESPACE::Mask<Tag> wanted, T* out) {
  namespace hn = hwy::HWY_NAMESPACE;
#if HWY_TARGET == HWY_AVX2
  // With GCC, Highway 1.0's own `Compress` copies a table of 1 kB to the stack at every call.
  static constexpr auto kWantedLanes = [] {
    std::array<std::array<uint8_t, 8>, 256> table{};
    for (size_t bits = 0; bits < table.size(); ++bits) {
      for (uint8_t lane = 0, kept = 0; lane < 8; ++lane) {
        if ((bits >> lane & 1) != 0) table[bits][kept++] = lane;
      }
    }
    return table;
  }();
  const auto lanes = hn::PromoteTo(
      hn::RebindToUnsigned<Tag>(),
      hn::LoadU(hn::Rebind<uint8_t, Tag>(), kWantedLanes[bits_of(tag, wanted)].data()));
  hn::StoreU(hn::TableLookupLanes(values, hn::IndicesFromVec(tag, lanes)), tag, out);
#else
  hn::StoreU(hn::Compress(values, wanted), tag, out);
#endif
  return hn::CountTrue(tag, wanted);
}

}  // namespace halvard::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
