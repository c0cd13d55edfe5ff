#include "fold/runs.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fold/runs.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "fold/append-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace halvard::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

size_t list_runs(std::span<const uint32_t> values, uint32_t least, Runs& runs) {
  const hn::CappedTag<uint32_t, kEventLanes> tag;
  const size_t lanes = hn::Lanes(tag);
  auto* const words = reinterpret_cast<uint32_t*>(runs.data());
  const size_t last = values.size() - 1;
  auto end = hn::Sub(hn::Iota(tag, 1), hn::Set(tag, least << 16));
  size_t found = 0;
  size_t at = 0;
#pragma GCC unroll 2
  for (; at + lanes <= last; at += lanes) {
    const auto value = hn::LoadU(tag, &values[at]);
    found += append(tag, hn::Add(hn::ShiftLeft<16>(value), end),
                    hn::Ne(value, hn::LoadU(tag, &values[at + 1])), words + found);
    end = hn::Add(end, hn::Set(tag, lanes));
  }
  for (; at <= last; ++at)
    runs[found++] = {static_cast<uint16_t>(at + 1), static_cast<uint16_t>(values[at] - least)};
  return found;
}

}  // namespace
}  // namespace halvard::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halvard {
namespace {

HWY_EXPORT(list_runs);

}  // namespace

size_t find_runs(std::span<const uint32_t> values, uint32_t least, Runs& runs) {
  return HWY_DYNAMIC_DISPATCH(list_runs)(values, least, runs);
}

}  // namespace halvard
#endif
