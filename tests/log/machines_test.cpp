// Log nodes that share a machine or a rack.

#include <gmock/gmock.h>

#include <set>

#include "log/changing_hosts.hpp"
#include "log/fixture.hpp"
#include "storage/log/placement.hpp"

namespace halvard::log {
namespace {

/// Four machines have become three, and log-3 has a successor beside log-0.
class SuccessorTest : public LogTest {
 protected:
  SuccessorTest()
      : LogTest(4, {}, [](Roster& roster) {
          roster.ring = {0, 1, 2};
          roster.racks = roster.machines = {0, 1, 2, 0};
        }) {}
};

TEST_F(SuccessorTest, OneMachineCommitsNothing) {
  TestWriter& writer = open_writer("a");
  world.kill("log-1");
  write(writer, 5);
  world.run_for(40s);
  write(writer, 5);
  world.kill("log-2");
  writer.append("alone");
  world.run_for(10s);
  EXPECT_EQ(writer.committed, Offset{10});
  EXPECT_EQ(entries_on(3), 0);
  world.restart("log-1");
  time_until([&] { return writer.committed == Offset{11}; });
}

TEST_F(SuccessorTest, AWriterThatReachesOneMachineDisplacesNobody) {
  TestWriter& writer = open_writer("a");
  for (const char* node : {"log-1", "log-2"}) world.cut("b", node);
  start_writer("b");
  world.run_for(5s);
  ASSERT_FALSE(writer.fenced);
  write(writer, 1);
}

TEST_F(SuccessorTest, AnIdleWriterThatNeedsTheSuccessorKeepsItsStream) {
  world.cut("a", "log-0");
  TestWriter& writer = open_writer("a");
  write(writer, 5);
  world.run_for(20s);
  EXPECT_TRUE(saved_chain().lists("log-3"));
  EXPECT_FALSE(writer.fenced);
}

/// Four machines, whose log nodes can be drained.
class DrainTest : protected sim::ChangingHosts, public LogTest {
 protected:
  DrainTest()
      : LogTest(4, {}, [this](Roster& roster) {
          roster.ring = roster.racks = roster.machines = {0, 1, 2, 3};
          follow(roster);
        }) {}

  size_t member(size_t place) {
    return number_of(preferred_nodes(logs.roster(), kStream)[place]).value_or(0);
  }
};

TEST_F(DrainTest, AStreamWithNoWriterNeedsNoDrainedNodeAfterAPowerLoss) {
  write(open_writer("a"), 5);
  world.run_for(1s);
  world.kill("a");
  ASSERT_TRUE(toggle(member(0)));
  time_until([&] { return logs.report(member(0)).metrics.at("log_streams_placed") == 0; });
  world.kill(logs.address(member(0)));
  world.run_for(1s);
  for (const size_t place : {1, 2, 3}) world.kill(logs.address(member(place)), true);
  for (const size_t place : {1, 2, 3}) world.restart(logs.address(member(place)));
  EXPECT_EQ(open_writer("b").opened_at, Offset{5});
}

TEST_F(DrainTest, ADrainedNodeMayStayOffAfterTheOthersWereStoppedInTurn) {
  TestWriter& writer = open_writer("a");
  const size_t drained = member(0);
  ASSERT_TRUE(toggle(drained));
  time_until([&] { return logs.report(drained).metrics.at("log_streams_placed") == 0; });
  write(writer, 5);
  std::vector<Address> working = logs.roster().logs;
  std::erase(working, logs.address(drained));
  for (const Address& node : working) {
    world.kill(node);
    world.run_for(3s);
  }
  world.kill("a");
  world.kill(logs.address(drained));
  for (const Address& node : working) world.restart(node);
  EXPECT_EQ(open_writer("b").opened_at, Offset{5});
}

size_t racks_of(const Segment& segment) {
  std::set<size_t> racks;
  for (const Address& node : segment.nodes) racks.insert(number_of(node).value_or(0) % 3);
  return racks.size();
}

class ThreeRacksTest : public LogTest, public testing::WithParamInterface<size_t> {
 protected:
  ThreeRacksTest()
      : LogTest(24, {}, [](Roster& roster) {
          for (size_t node = 0; node < roster.logs.size(); ++node) {
            roster.racks.push_back(node % 3);
            roster.machines.push_back(node);
          }
        }) {}
};

INSTANTIATE_TEST_SUITE_P(EachMember, ThreeRacksTest, testing::Values(0, 1, 2));

TEST_P(ThreeRacksTest, ASpareComesFromTheRackOfTheNodeThatItReplaces) {
  TestWriter& writer = open_writer("a");
  write(writer, 5);
  const Address lost = preferred_nodes(logs.roster(), kStream)[GetParam()];
  world.kill(lost);
  write(writer, 5);
  world.run_for(40s);
  for (const Segment& segment : saved_chain().segments) {
    EXPECT_EQ(racks_of(segment), 3);
    EXPECT_THAT(segment.nodes, testing::Not(testing::Contains(lost)));
  }
}

TEST_P(ThreeRacksTest, ARackThatIsOnlyLateKeepsItsCopy) {
  TestWriter& writer = open_writer("a");
  write(writer, 5);
  for (size_t node = GetParam(); node < logs.size(); node += 3) logs.disk(node).slowness = 2s;
  for (int entry = 0; entry < 100; ++entry) {
    write(writer, 1);
    world.run_for(100ms);
  }
  for (const Segment& segment : saved_chain().segments) EXPECT_EQ(racks_of(segment), 3);
}

}  // namespace
}  // namespace halvard::log
