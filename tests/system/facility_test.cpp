#include "system/facility.hpp"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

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

INSTANTIATE_TEST_SUITE_P(EachFault, TheLeadersHost,
                         testing::Values(Fault::kPause, Fault::kCut, Fault::kPowerLoss));

}  // namespace
}  // namespace halvard::system
