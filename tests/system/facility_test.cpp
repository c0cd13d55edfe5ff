#include "system/facility.hpp"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <set>

#include "formats/tree_messages.hpp"
#include "storage/log/messages.hpp"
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

TEST(ALeaderThatWakes, HasNoOldWindowFoldedAgainThoughItIsSlowToReadWhatWasPublished) {
  spdlog::set_level(spdlog::level::off);
  SimulatedFacility facility({.hosts = 12, .pulses = 360, .processes = "workers = 8, nodes = 8"});
  sim::World& world = facility.world();
  std::map<uint64_t, Address> readers;
  std::map<Address, std::vector<Pulse>> asked;
  for (const Address& root : facility.plan().addresses("root", facility.instrument().name)) {
    world.tamper(root, [&, root](const Message& message) {
      std::ignore = dispatch(
          message, [&](const log::Subscribe& request) { readers[request.id] = root; },
          [&](const tree::Subscribe& request) { asked[root].push_back(request.frontier[0]); });
    });
  }
  ASSERT_TRUE(facility.start());
  world.run_for(450ms);
  const std::vector<Address> beside = facility.processes_on(facility.leader_host().value());
  const Address leader = *std::ranges::find_if(
      beside, [](const Address& process) { return process.find("/root") != Address::npos; });

  bool starved = true;
  for (const Address& node : facility.logs().roster().logs) {
    world.tamper(node, [&](Message& message) {
      bool withheld = false;
      std::ignore = dispatch(message, [&](const log::Batch& batch) {
        withheld = starved && readers[batch.id] == leader;
      });
      if (withheld) message = {log::Batch::kType, encode(log::Batch{})};
    });
  }
  world.set_paused(leader, true);
  world.run_for(2s);
  const Pulse recent = facility.arrivals().rbegin()->first;
  asked.clear();
  world.set_paused(leader, false);
  world.run_for(300ms);
  starved = false;
  ASSERT_TRUE(facility.finish(10s));
  EXPECT_EQ(facility.miscounted(), 0U);
  ASSERT_FALSE(asked[leader].empty());
  EXPECT_GE(std::ranges::min(asked[leader]).value, recent.value);
}

struct HotBankPlan {
  size_t hosts = 0;
  size_t nodes = 0;
  size_t stripes = 0;
  /// Of all that is relayed: the hot bank's largest stripe, and a little of the other banks.
  double most_by_one_relay = 0;
  /// In place of the host with the fullest port.
  bool loses_busiest_relay = false;

  friend std::ostream& operator<<(std::ostream& out, const HotBankPlan& plan) {
    return out << plan.hosts << " hosts " << plan.nodes << " nodes"
               << (plan.loses_busiest_relay ? " less a relay" : "");
  }
};

class AHotBankWithTwoCopies : public testing::TestWithParam<HotBankPlan> {};

TEST_P(AHotBankWithTwoCopies, CrossesTwiceToHostsOfItsOwnAndIsCountedExactlyThoughOneLosesPower) {
  spdlog::set_level(spdlog::level::off);
  const HotBankPlan plan = GetParam();
  SimulatedFacility facility({.hosts = plan.hosts,
                              .pulses = 120,
                              .processes = fmt::format("workers = {0}, nodes = {0}", plan.nodes),
                              .hot_share = 0.8,
                              .hot_pulses = 30});
  ASSERT_TRUE(facility.start());
  for (auto& [name, host] : facility.hosts()) {
    host.carried_bytes = 0;
    host.sent.clear();
  }
  std::set<std::string> seen;
  size_t once = 0;
  size_t again = 0;
  for (const Address& node : facility.logs().roster().logs) {
    facility.world().tamper(node, [&](const Message& message) {
      std::ignore = dispatch(message, [&](const pieces::Put& put) {
        (seen.emplace(encode(put.label.name).text()).second ? once : again) += put.blocks.size();
      });
    });
  }
  facility.world().run_for(490ms);
  // A piece whose keeper is late also goes to a spare.
  EXPECT_LT(again, once / 50);

  double relayed = 0;
  for (auto& [name, host] : facility.hosts()) relayed += host.sent[pieces::Put::kType].bytes;
  std::multimap<uint64_t, std::string, std::greater<>> by_bytes;
  size_t keepers = 0;
  for (auto& [name, host] : facility.hosts()) {
    EXPECT_LT(host.sent[pieces::Put::kType].bytes, relayed * plan.most_by_one_relay) << name;
    EXPECT_EQ(host.sent[pieces::Fetched::kType].bytes, 0U) << name;
    uint64_t taken = host.carried_bytes;
    for (const auto& [type, traffic] : host.sent) taken -= traffic.bytes;
    // The smallest stripe has a fifth of the hot bank.
    keepers += taken > relayed * 0.16 ? 1 : 0;
    by_bytes.emplace(host.carried_bytes, name);
  }
  EXPECT_EQ(keepers, 2 * plan.stripes);
  // One stripe would have a relay that carries 1.6 times all that is relayed.
  EXPECT_LT(by_bytes.begin()->first, relayed * 1.05);
  const auto relay = std::ranges::max_element(
      facility.hosts(), {}, [](auto& host) { return host.second.sent[pieces::Put::kType].bytes; });
  facility.strike(plan.loses_busiest_relay ? relay->first : by_bytes.begin()->second,
                  Fault::kPowerLoss, 1s);
  ASSERT_TRUE(facility.finish(10s));
  EXPECT_EQ(facility.arrivals().size(), 20U);
  EXPECT_EQ(facility.miscounted(), 0U);
}

INSTANTIATE_TEST_SUITE_P(, AHotBankWithTwoCopies,
                         testing::Values(HotBankPlan{8, 32, 2, 0.47}, HotBankPlan{8, 40, 3, 0.38},
                                         HotBankPlan{8, 40, 3, 0.38, true},
                                         HotBankPlan{16, 16, 2, 0.47},
                                         HotBankPlan{16, 40, 2, 0.5}));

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
