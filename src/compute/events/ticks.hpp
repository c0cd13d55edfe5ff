#pragma once

// A detector counts ticks of a clock, so most values of a time in ns never occur. Storing the count
// saves 6.6 bits an event at 100 ns. All arithmetic is on integers, so every CPU agrees.

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>
#include <span>

namespace halvard::events {

/// Turns counts into times: `(start + count * period) >> 32`, modulo 2^32. Both are ns with 32 bits
/// of fraction, so a period need not be whole, and times may have been rounded either way.
struct TickScale {
  uint64_t start = 0;
  uint64_t period = 0;

  /// The period is `whole() + fraction() / 2^32`. Apart, they need only 32-bit multiplications.
  int32_t fraction() const { return static_cast<int32_t>(period); }
  uint32_t whole() const { return static_cast<uint32_t>((period + (1U << 31)) >> 32); }
};

/// A guess at the clock behind one batch's times. Its loops are inline, so that each caller has
/// them compiled for its own instruction set.
class TickClock {
 public:
  /// `origin_ns` is the time of any tick. `period` is as in `TickScale`, and at least 2 ns.
  TickClock(int32_t origin_ns, uint64_t period)
      : origin_ns_(static_cast<uint32_t>(origin_ns)),
        period_(period),
        inverse_(static_cast<int32_t>(((uint64_t{1} << 63) + period / 2) / period)) {}

  /// The nearest tick to each time.
  [[gnu::always_inline]] void count(std::span<const int32_t> tofs_ns,
                                    int32_t* __restrict counts) const {
    for (size_t at = 0; at < tofs_ns.size(); ++at) {
      const auto since = static_cast<int32_t>(static_cast<uint32_t>(tofs_ns[at]) - origin_ns_);
      counts[at] =
          static_cast<int32_t>(static_cast<uint64_t>(int64_t{since} * inverse_ + (1 << 30)) >> 31);
    }
  }

  /// A scale that gives back every one of these times from its count, if there is one.
  [[gnu::always_inline]] std::optional<TickScale> fit(std::span<const int32_t> tofs_ns,
                                                      const int32_t* counts) const {
    TickScale scale{uint64_t{origin_ns_} << 32, period_};
    const auto rest_of = [&, whole = scale.whole() ](size_t at) __attribute__((always_inline)) {
      return static_cast<uint32_t>(tofs_ns[at]) - origin_ns_ -
             static_cast<uint32_t>(counts[at]) * whole;
    };
    if (scale.fraction() == 0) {
      uint32_t rests = 0;
      for (size_t at = 0; at < tofs_ns.size(); ++at) rests |= rest_of(at);
      return rests == 0 ? std::optional(scale) : std::nullopt;
    }
    // Each time allows the starts in a stretch of 1 ns. These are the stretches' beginnings.
    int64_t least = std::numeric_limits<int64_t>::max();
    int64_t most = std::numeric_limits<int64_t>::min();
    for (size_t at = 0; at < tofs_ns.size(); ++at) {
      const auto start =
          static_cast<int64_t>((uint64_t{rest_of(at)} << 32) -
                               static_cast<uint64_t>(int64_t{counts[at]} * scale.fraction()));
      least = std::min(least, start);
      most = std::max(most, start);
    }
    if ((static_cast<uint64_t>(most) - static_cast<uint64_t>(least)) >> 32 != 0)
      return std::nullopt;
    scale.start += static_cast<uint64_t>(most);
    return scale;
  }

 private:
  uint32_t origin_ns_;
  uint64_t period_;
  /// Ticks in 1 ns, with 31 bits of fraction.
  int32_t inverse_;
};

[[gnu::always_inline]] inline void turn_into_times(TickScale scale, std::span<int32_t> counts) {
  const uint32_t whole = scale.whole();
  const int32_t fraction = scale.fraction();
  const auto apply_with = [&](auto rest_of) __attribute__((always_inline)) {
    for (int32_t& value : counts) {
      value = static_cast<int32_t>(static_cast<uint32_t>(value) * whole +
                                   static_cast<uint32_t>(rest_of(value) >> 32));
    }
  };
  if (fraction == 0) return apply_with([&](int32_t) { return scale.start; });
  apply_with([&](int32_t count) {
    return scale.start + static_cast<uint64_t>(int64_t{count} * fraction);
  });
}

/// Looks at a few of the times, for a period of whole ns or that of a known facility's clock.
/// Finds none in less than a block's worth.
std::optional<TickClock> find_clock(std::span<const int32_t> tofs_ns);

}  // namespace halvard::events
