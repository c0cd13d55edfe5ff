// A spell of narrow ports costs the time that its backlog needs, and then nothing.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "storage/pieces/messages.hpp"
#include "system/facility.hpp"

namespace halvard::system {
namespace {

class FiveHosts : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    // The ports shrink in place of that, or a backlog's small records would count tenfold too.
    facility.client().byte_weight = 1;
    for (auto& [name, host] : facility.hosts()) host.byte_weight = 1;
    ASSERT_TRUE(facility.start());
    world.run_for(1s);
    usual = measure_ports();
  }

  /// Each host's bytes a second, the busiest last.
  std::vector<double> measure_ports() {
    for (auto& [name, host] : facility.hosts()) host.carried_bytes = 0;
    world.run_for(2s);
    std::vector<double> rates;
    for (auto& [name, host] : facility.hosts())
      rates.push_back(static_cast<double>(host.carried_bytes) / 2);
    std::ranges::sort(rates);
    return rates;
  }

  /// In what the busiest host needs.
  void set_ports(double width) {
    for (auto& [name, host] : facility.hosts()) host.bytes_per_second = width * usual.back();
  }

  uint64_t sent(MessageType type) {
    uint64_t bytes = 0;
    for (auto& [name, host] : facility.hosts()) bytes += host.sent[type].bytes;
    return bytes;
  }

  Duration lag() {
    return world.now().time_since_epoch() + sim::World::kWallOffset -
           Duration(facility.arrivals().rbegin()->second.closed_ns);
  }

  SimulatedFacility facility{
      {.seed = GetParam(), .hosts = 5, .pulses = 3600, .processes = "workers = 8, nodes = 8"}};
  sim::World& world = facility.world();
  std::vector<double> usual;
};

TEST_P(FiveHosts, WithHalfToSpareAreLiveAndCarryNoMoreThanBeforeSoonAfterANarrowSpell) {
  set_ports(0.5);
  world.run_for(6s);
  ASSERT_GT(lag(), 3s);
  set_ports(1.5);
  for (auto& [name, host] : facility.hosts()) host.sent.clear();
  const auto sum = [](const std::vector<double>& all) {
    return std::reduce(all.begin(), all.end());
  };
  const auto is_over = [&] { return sum(measure_ports()) < 1.1 * sum(usual) && lag() < 300ms; };
  // The backlog alone needs 6 s.
  const Instant limit = world.now() + 24s;
  while (!is_over()) ASSERT_LT(world.now(), limit) << to_seconds(lag()) << " s behind";
  EXPECT_LT(sent(pieces::Fetched::kType), sent(pieces::Put::kType) / 6);
  EXPECT_FALSE(world.run_until([this] { return lag() > 500ms; }, 2s));
  EXPECT_EQ(facility.miscounted(), 0U);
}

TEST_P(FiveHosts, WorkABacklogOffThoughOneKeepersPortStaysTooNarrow) {
  set_ports(0.5);
  world.run_for(4s);
  ASSERT_GT(lag(), 2s);
  set_ports(6);
  facility.hosts().rbegin()->second.bytes_per_second = usual.front() / 3;
  ASSERT_TRUE(world.run_until([this] { return lag() < 300ms; }, 20s)) << to_seconds(lag());
  EXPECT_EQ(facility.miscounted(), 0U);
}

INSTANTIATE_TEST_SUITE_P(EightSourcesAndOne, FiveHosts, testing::Values(0, 11));

}  // namespace
}  // namespace halvard::system
