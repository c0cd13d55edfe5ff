#include "system/facility.hpp"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "storage/pieces/messages.hpp"

namespace halvard::system {
namespace {

using Fault = SimulatedFacility::Fault;
class TheLeadersHost : public testing::TestWithParam<Fault> {};

// It has a log node, nodes, the leading root, an ingest and a gateway, which all fail together.
TEST_P(TheLeadersHost, FailsAndNoWindowWaits250Milliseconds) {
  spdlog::set_level(spdlog::level::off);
  SimulatedFacility facility({.hosts = 12, .pulses = 120, .processes = "workers = 8, nodes = 8"});
  ASSERT_TRUE(facility.start());
  facility.world().run_for(450ms);
  const std::string host = facility.leader_host().value();
  facility.strike(host, GetParam(), 1s);
  facility.world().run_for(900ms);
  EXPECT_GT(facility.metrics("root")["takeovers_total"], GetParam() == Fault::kPowerLoss ? 0 : 1);

  ASSERT_TRUE(facility.finish(10s));
  EXPECT_EQ(facility.arrivals().size(), 20U);
  EXPECT_EQ(facility.miscounted(), 0U);
  for (const auto& [begin, arrival] : facility.arrivals()) {
    EXPECT_LT(arrival.arrived_ns - arrival.closed_ns, Duration(250ms).count()) << begin.value;
  }
}

TEST(AHotBankThatMoves, CrossesTwiceToFourHostsAndIsCountedExactlyThoughOneLosesPower) {
  spdlog::set_level(spdlog::level::off);
  SimulatedFacility facility({.hosts = 8,
                              .pulses = 120,
                              .processes = "workers = 32, nodes = 32",
                              .hot_share = 0.8,
                              .hot_pulses = 30});
  ASSERT_TRUE(facility.start());
  for (auto& [name, host] : facility.hosts()) host.carried_bytes = 0;
  facility.world().run_for(490ms);
  std::multimap<uint64_t, std::string, std::greater<>> by_bytes;
  uint64_t relayed = 0;
  uint64_t fetched = 0;
  for (auto& [name, host] : facility.hosts()) {
    relayed += host.sent[pieces::Put::kType].bytes;
    fetched += host.sent[pieces::Fetched::kType].bytes;
    by_bytes.emplace(host.carried_bytes, name);
  }
  // One stripe would have a relay that carries 1.6 times all that is relayed.
  EXPECT_LT(by_bytes.begin()->first, relayed * 1.1);
  EXPECT_LT(fetched, relayed / 10);
  facility.strike(by_bytes.begin()->second, Fault::kPowerLoss, 1s);
  ASSERT_TRUE(facility.finish(10s));
  EXPECT_EQ(facility.arrivals().size(), 20U);
  EXPECT_EQ(facility.miscounted(), 0U);
}

TEST(AHotBankThatMoves, OfFiveNodesHasThreeStripesAndIsCountedExactlyThoughAHostLosesPower) {
  spdlog::set_level(spdlog::level::off);
  SimulatedFacility facility({.hosts = 8,
                              .pulses = 120,
                              .processes = "workers = 40, nodes = 40",
                              .hot_share = 0.8,
                              .hot_pulses = 30});
  ASSERT_TRUE(facility.start());
  facility.world().run_for(490ms);
  std::multimap<uint64_t, std::string, std::greater<>> by_bytes;
  uint64_t relayed = 0;
  for (auto& [name, host] : facility.hosts()) {
    relayed += by_bytes.emplace(host.sent[pieces::Put::kType].bytes, name)->first;
  }
  // With two stripes, one relay would have half.
  EXPECT_LT(by_bytes.begin()->first, relayed * 0.42);
  facility.strike(by_bytes.begin()->second, Fault::kPowerLoss, 1s);
  ASSERT_TRUE(facility.finish(10s));
  EXPECT_EQ(facility.arrivals().size(), 20U);
  EXPECT_EQ(facility.miscounted(), 0U);
}

TEST(AHotBankThatMoves, IsRelayedByMostHostsAndCountedExactlyThoughOneLosesPower) {
  spdlog::set_level(spdlog::level::off);
  SimulatedFacility facility({.hosts = 16,
                              .pulses = 120,
                              .processes = "workers = 16, nodes = 16",
                              .hot_share = 0.8,
                              .hot_pulses = 30,
                              .piece_copies = pieces::kCopies});
  ASSERT_TRUE(facility.start());
  facility.world().run_for(490ms);
  std::map<uint64_t, std::string> by_bytes;
  uint64_t all = 0;
  for (auto& [name, host] : facility.hosts()) {
    all += host.sent[pieces::Put::kType].bytes;
    by_bytes[host.sent[pieces::Put::kType].bytes] = name;
  }
  // Its own two stripes would each relay 40%.
  EXPECT_LT(by_bytes.rbegin()->first, all / 6);
  facility.strike(by_bytes.rbegin()->second, Fault::kPowerLoss, 1s);
  ASSERT_TRUE(facility.finish(10s));
  EXPECT_EQ(facility.arrivals().size(), 20U);
  EXPECT_EQ(facility.miscounted(), 0U);
}

INSTANTIATE_TEST_SUITE_P(EachFault, TheLeadersHost,
                         testing::Values(Fault::kPause, Fault::kCut, Fault::kPowerLoss));

}  // namespace
}  // namespace halvard::system
