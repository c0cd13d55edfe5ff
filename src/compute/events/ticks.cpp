#include "compute/events/ticks.hpp"

#include <array>
#include <numeric>

#include "compute/events/blocks.hpp"

namespace halvard::events {
namespace {

constexpr size_t kSampledTimes = 32;
/// Clocks whose period is not whole. ESS's is 88.0525 MHz, which is also given as 1 Hz less.
constexpr std::array<uint64_t, 2> kKnownClocksHz{88'052'500, 88'052'499};

}  // namespace

std::optional<TickClock> find_clock(std::span<const int32_t> tofs_ns) {
  if (tofs_ns.size() < kBlockEvents) return std::nullopt;
  std::array<int32_t, kSampledTimes> sample{};
  int64_t divisor = 0;
  for (size_t at = 0; at < sample.size(); ++at) {
    sample[at] = tofs_ns[at * (tofs_ns.size() / sample.size())];
    if (divisor != 1) divisor = std::gcd(divisor, int64_t{sample[at]} - sample[0]);
  }
  if (divisor == 0) return std::nullopt;
  if (divisor > 1) return TickClock(sample[0], static_cast<uint64_t>(divisor) << 32);

  for (const uint64_t hz : kKnownClocksHz) {
    const TickClock clock(sample[0], ((uint64_t{1'000'000'000} << 32) + hz / 2) / hz);
    std::array<int32_t, kSampledTimes> counts{};
    clock.count(sample, counts.data());
    if (clock.fit(sample, counts.data())) return clock;
  }
  return std::nullopt;
}

}  // namespace halvard::events
