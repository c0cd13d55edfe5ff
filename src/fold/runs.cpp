#include "fold/runs.hpp"

#include "fold/locator.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fold/runs.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "fold/append-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace halvard::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<uint32_t, kEventLanes>;

struct [[gnu::may_alias]] Run {
  uint16_t events;
  /// Its offset, less the least.
  uint16_t step;
};

/// Writes each run of equal offsets as its step and, below that, its end. None is 256 long.
HWY_INLINE size_t find_ends(std::span<const uint32_t> offsets, uint32_t least, uint32_t* ends) {
  const Tag tag;
  const size_t lanes = hn::Lanes(tag);
  auto end = hn::Sub(hn::Iota(tag, 1), hn::Set(tag, least << 16));
  uint32_t* out = ends;
  size_t at = 0;
#pragma GCC unroll 4
  for (; at + lanes + 1 < offsets.size(); at += lanes) {
    const auto offset = hn::LoadU(tag, &offsets[at]);
    out += append(tag, hn::Add(hn::ShiftLeft<16>(offset), end),
                  hn::Ne(offset, hn::LoadU(tag, &offsets[at + 1])), out);
    end = hn::Add(end, hn::Set(tag, lanes));
  }
  for (; at < offsets.size(); ++at)
    *out++ = (offsets[at] - least) << 16 | static_cast<uint32_t>(at + 1);
  return out - ends;
}

uint32_t* add_runs(std::span<const uint32_t> offsets, uint32_t least, uint8_t* counts,
                   uint32_t* carried) {
  const Tag tag;
  std::array<uint32_t, 1 + events::kBlockEvents + kEventLanes> ends;
  ends[0] = 0;
  const size_t found = find_ends(offsets, least, &ends[1]);
  HWY_ALIGN std::array<uint32_t, events::kBlockEvents> words;
  for (size_t at = 0; at < found; at += hn::Lanes(tag)) {
    const auto begin = hn::And(hn::LoadU(tag, &ends[at]), hn::Set(tag, 0xffff));
    const auto run = hn::Sub(hn::LoadU(tag, &ends[at + 1]), begin);
    hn::Store(run, tag, &words[at]);
  }
  const auto* const runs = reinterpret_cast<const Run*>(words.data());
#pragma GCC unroll 8
  for (size_t at = 0; at < found; ++at) {
    const Run& run = runs[at];
    uint8_t& count = counts[run.step];
    if (__builtin_add_overflow(count, static_cast<uint8_t>(run.events), &count)) [[unlikely]] {
      // Reading it again leaves GCC nothing to keep on the usual path.
      *carried++ = least + static_cast<const volatile uint16_t&>(run.step);
    }
  }
  return carried;
}

}  // namespace
}  // namespace halvard::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard {
namespace {

HWY_EXPORT(add_runs);

}  // namespace

uint32_t* count_runs(std::span<const uint32_t> offsets, uint32_t least, uint8_t* counts_from_least,
                     uint32_t* carried) {
  return HWY_DYNAMIC_DISPATCH(add_runs)(offsets, least, counts_from_least, carried);
}

}  // namespace halvard
#endif
