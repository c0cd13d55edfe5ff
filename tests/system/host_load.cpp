#include "system/host_load.hpp"

namespace halvard::system {
namespace {

constexpr Duration kPulsePeriod{16'666'667};
constexpr uint64_t kPulsesPerDraw = (HostLoad::kDrawInterval + kPulsePeriod / 2) / kPulsePeriod;
constexpr size_t kBurstsPerPulse = 12;
constexpr size_t kBurstBytes = 280'000;
/// Other instruments pass over a host whose queue is longer.
constexpr Duration kLongestQueue = 30ms;

}  // namespace

HostLoad::HostLoad(sim::World& world, std::map<std::string, sim::Host>& hosts, size_t slow,
                   uint64_t seed)
    : world_(world), random_(seed), hosts_(hosts), slow_count_(slow) {
  pulse();
}

void HostLoad::pulse() {
  if (pulses_++ % kPulsesPerDraw == 0) slow_.clear();
  while (slow_.size() < slow_count_) {
    slow_.insert(
        std::next(hosts_.begin(), static_cast<ptrdiff_t>(random_() % hosts_.size()))->first);
  }
  for (auto& [name, host] : hosts_) {
    host.bytes_per_second = sim::Host().bytes_per_second / (is_slow(name) ? 3 : 1);
    if (is_slow(name) && random_() % 30 == 0) host.stall(world_.now(), up_to(100ms));
    for (size_t burst = 0; burst < kBurstsPerPulse; ++burst) {
      world_.after(up_to(kPulsePeriod * 3 / 4), [this, &busy = host] {
        if (busy.free_at - world_.now() < kLongestQueue) busy.carry(world_.now(), kBurstBytes);
      });
    }
  }
  world_.after(kPulsePeriod, [this] { pulse(); });
}

}  // namespace halvard::system
