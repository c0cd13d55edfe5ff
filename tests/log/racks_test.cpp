// Whole racks that go away, and quorums that have to move back.

#include <gmock/gmock.h>

#include <set>

#include "log/changing_hosts.hpp"
#include "log/fixture.hpp"
#include "storage/log/membership.hpp"
#include "storage/log/placement.hpp"

namespace halvard::log {
namespace {

using testing::HasSubstr;

/// Each log node has a machine of its own.
class RacksTest : protected sim::ChangingHosts, public LogTest {
 protected:
  explicit RacksTest(const std::vector<size_t>& racks = {0, 1, 2, 0, 1, 2, 0, 1, 2})
      : LogTest(racks.size(), {},
                [&](Roster& roster) {
                  roster.ring = roster.machines = ring_of(roster);
                  roster.racks = racks;
                  follow(roster);
                }),
        rack_of(racks) {}

  void switch_rack(size_t rack, bool on) {
    for (size_t node = 0; node < logs.size(); ++node) {
      if (rack_of[node] == rack)
        on ? world.restart(logs.address(node)) : world.kill(logs.address(node), true);
    }
  }

  size_t racks_among(const std::vector<Address>& nodes) const {
    std::set<size_t> racks;
    for (const Address& node : nodes) racks.insert(rack_of[number_of(node).value_or(0)]);
    return racks.size();
  }

  std::vector<Address> members() { return addresses_of(saved_chain().quorums.back()); }

  std::string problems() {
    std::string all;
    for (size_t node = 0; node < logs.size(); ++node) {
      for (const Report& stream : logs.report(node).parts) {
        for (const std::string& problem : stream.problems) all += problem;
      }
    }
    return all;
  }

  void write_and_leave() {
    write(open_writer("a"), 5);
    world.run_for(1s);
    world.kill("a");
  }

  std::vector<size_t> rack_of;
};

TEST_F(RacksTest, OneRackOfThreeCommitsNothing) {
  TestWriter& writer = open_writer("a");
  TestReader& reader = start_reader("r");
  switch_rack(0, false);
  write(writer, 5);
  world.run_for(5s);
  switch_rack(1, false);
  writer.append("alone");
  world.run_for(10s);
  EXPECT_EQ(writer.committed, Offset{5});
  EXPECT_EQ(reader.heads(), names(0, 5));
  switch_rack(0, true);
  time_until([&] { return writer.committed == Offset{6}; });
}

TEST_F(RacksTest, AWriterThatReachesOneRackDisplacesNobody) {
  TestWriter& writer = open_writer("a");
  for (size_t node = 0; node < logs.size(); ++node) {
    if (rack_of[node] != 0) world.cut("b", logs.address(node));
  }
  start_writer("b");
  world.run_for(5s);
  ASSERT_FALSE(writer.fenced);
  write(writer, 1);
}

TEST_F(RacksTest, WithARackAwayAPausedMemberIsSoonReplaced) {
  TestWriter& writer = open_writer("a");
  switch_rack(0, false);
  write(writer, 5);
  world.run_for(5s);
  world.set_paused(members().front(), true);
  EXPECT_LT(write(writer, 5), 100ms);
}

TEST_F(RacksTest, AnIdleStreamMovesBackAndOutlastsTheNextRack) {
  switch_rack(0, false);
  write_and_leave();
  switch_rack(0, true);
  time_until([&] { return problems().empty(); });
  world.run_for(1s);
  EXPECT_EQ(racks_among(members()), 3);
  switch_rack(1, false);
  EXPECT_EQ(open_writer("b").opened_at, Offset{5});
}

TEST_F(RacksTest, AnIdleStreamOutlastsAllItsMembersIfTheyAreLostInTurn) {
  write_and_leave();
  for (const Address& member : members()) {
    world.kill(member, true);
    world.run_for(45s);
  }
  EXPECT_EQ(open_writer("b").opened_at, Offset{5});
}

TEST_F(RacksTest, MembersThatCannotHearEachOtherLeaveAnIdleWriterAlone) {
  TestWriter& writer = open_writer("a");
  write(writer, 5);
  world.run_for(1s);
  world.cut(members()[1], members()[0]);
  world.run_for(60s);
  EXPECT_FALSE(writer.fenced);
}

TEST_F(RacksTest, RacksThatAreDeclaredLaterAreReportedUntilTheStreamHasMoved) {
  write_and_leave();
  for (size_t node = 0; node < logs.size(); ++node) {
    rack_of[node] = saved_chain().lists(logs.address(node)) ? 0 : 1 + node % 2;
  }
  world.set_etcd_up(false);
  declare_racks(rack_of);
  world.run_for(5s);
  EXPECT_THAT(problems(), HasSubstr("so losing one rack could stop it"));
  world.set_etcd_up(true);
  time_until([&] { return problems().empty(); }, 20s);
  world.run_for(3s);
  switch_rack(0, false);
  TestReader& reader = start_reader("r");
  time_until([&] { return reader.heads() == names(0, 5); });
}

class OneHostInEachRackTest : public RacksTest {
 protected:
  OneHostInEachRackTest() : RacksTest({0, 1, 2}) {}
};

TEST_F(OneHostInEachRackTest, MembersThatCannotHearEachOtherSettleOnAQuorum) {
  write_and_leave();
  world.cut("log-0", "log-1");
  world.run_for(60s);
  const Epoch settled = saved_chain().claimed;
  world.run_for(60s);
  EXPECT_EQ(saved_chain().claimed, settled);
}

class TwoRacksTest : public RacksTest {
 protected:
  TwoRacksTest() : RacksTest({0, 1, 0, 1, 0, 1}) {}
};

TEST_F(TwoRacksTest, OneRackSavesAloneAndTheOtherGetsCopiesWhenItReturns) {
  switch_rack(0, false);
  write_and_leave();
  switch_rack(0, true);
  time_until([&] { return problems().empty(); });
  world.run_for(3s);
  switch_rack(1, false);
  TestReader& reader = start_reader("r");
  time_until([&] { return reader.heads() == names(0, 5); });
}

}  // namespace
}  // namespace halvard::log
