#include "fold/rising.hpp"

#include <algorithm>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fold/rising.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "fold/masks-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace halvard::HWY_NAMESPACE {
namespace {

#if HWY_TARGET == HWY_SCALAR
uint32_t* add_rising(std::span<const uint32_t> offsets, uint8_t* scratch, uint32_t* carried) {
  for (const uint32_t offset : offsets) {
    if (++scratch[offset] == 0) *carried++ = offset;
  }
  return carried;
}
#else
namespace hn = hwy::HWY_NAMESPACE;

/// Each bin notes the position of its last event. A running maximum fills in the empty bins, and a
/// bin's count is then its difference from the bin before. No bin has all 256 events.
uint32_t* add_rising(std::span<const uint32_t> offsets, uint8_t* scratch, uint32_t* carried) {
  const hn::Full128<uint8_t> tag;
  const uint32_t first = offsets.front();
  const size_t bins = offsets.back() - first + 1;
  HWY_ALIGN std::array<uint8_t, kMaxRise> lasts;
  const hn::CappedTag<uint8_t, 64> wide;
  for (size_t half = 0; half < bins; half += kMaxRise / 2) {
#pragma GCC unroll 32
    for (size_t at = 0; at < kMaxRise / 2; at += hn::Lanes(wide))
      hn::Store(hn::Zero(wide), wide, &lasts[half + at]);
  }
  if (offsets.size() == events::kBlockEvents) {
#pragma GCC unroll 256
    for (size_t at = 0; at < events::kBlockEvents; ++at)
      lasts[size_t{offsets[at]} - first] = static_cast<uint8_t>(at);
  } else {
    for (size_t at = 0; at < offsets.size(); ++at)
      lasts[offsets[at] - first] = static_cast<uint8_t>(at);
  }

  uint8_t* const bytes = scratch + first;
  auto most = hn::Zero(tag);
  auto before = hn::Set(tag, 255);
  for (size_t at = 0; at < bins; at += hn::Lanes(tag)) {
    auto last = hn::Load(tag, &lasts[at]);
    last = hn::Max(last, hn::ShiftLeftBytes<1>(tag, last));
    last = hn::Max(last, hn::ShiftLeftBytes<2>(tag, last));
    last = hn::Max(last, hn::ShiftLeftBytes<4>(tag, last));
    last = hn::Max(hn::Max(last, hn::ShiftLeftBytes<8>(tag, last)), most);
    most = hn::TableLookupBytes(last, hn::Set(tag, 15));
    const auto counts = hn::Sub(last, hn::CombineShiftRightBytes<15>(tag, last, before));
    before = last;
    const auto sums = hn::Add(hn::LoadU(tag, bytes + at), counts);
    hn::StoreU(sums, tag, bytes + at);
    for (auto lanes = bits_of(tag, hn::Lt(sums, counts)); HWY_UNLIKELY(lanes != 0);
         lanes &= lanes - 1)
      *carried++ = static_cast<uint32_t>(first + at + std::countr_zero(lanes));
  }
  return carried;
}
#endif

}  // namespace
}  // namespace halvard::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard {
namespace {

HWY_EXPORT(add_rising);

}  // namespace

uint32_t* count_rising(std::span<const uint32_t> offsets, uint8_t* bytes, uint32_t* carried) {
  if (offsets.front() != offsets.back())
    return HWY_DYNAMIC_DISPATCH(add_rising)(offsets, bytes, carried);
  const size_t sum = bytes[offsets.front()] + offsets.size();
  bytes[offsets.front()] = static_cast<uint8_t>(sum);
  if (sum > UINT8_MAX) *carried++ = offsets.front();
  return carried;
}

}  // namespace halvard
#endif
