#include <gmock/gmock.h>

#include "log/fixture.hpp"

namespace halvard::log {
namespace {

using testing::HasSubstr;

class WriterTest : public LogTest {};

TEST_F(WriterTest, NewStreamOpensEmptyAndEntriesReachAllThreeNodes) {
  TestWriter& writer = open_writer("a");
  EXPECT_EQ(writer.opened_at, Offset{0});
  EXPECT_FALSE(writer.last);
  EXPECT_LT(write(writer, 20), 10ms);
  world.run_for(10ms);
  for (size_t node = 0; node < 3; ++node) EXPECT_EQ(entries_on(node), 20);
  EXPECT_EQ(writer.writer->trouble(), "");
  EXPECT_EQ(writer.writer->uncommitted_bytes(), 0);
}

TEST_F(WriterTest, TakeoverIsQuickFencesTheOldWriterAndHandsOnItsState) {
  TestWriter& old = open_writer("a");
  write(old, 5, 100);
  TestWriter& heir = start_writer("b");
  EXPECT_LT(time_until([&] { return heir.opened_at.has_value(); }), 25ms);
  EXPECT_TRUE(old.fenced);
  EXPECT_EQ(heir.opened_at, Offset{5});
  EXPECT_EQ(heir.last.value_or(Entry{}).state.text(), "4");
  EXPECT_TRUE(heir.last.value_or(Entry{}).body.empty());
}

TEST_F(WriterTest, TakeoverNeedsOnlyTwoNodes) {
  write(open_writer("a"), 5);
  world.set_paused("log-0", true);
  TestWriter& heir = start_writer("b");
  EXPECT_LT(time_until([&] { return heir.opened_at.has_value(); }), 25ms);
  EXPECT_LT(write(heir, 5), 10ms);
}

TEST_F(WriterTest, TakeoverCopiesAnEntryThatOnlyOneAnsweringNodeHolds) {
  TestWriter& old = open_writer("a");
  write(old, 1);
  world.run_for(20ms);
  world.cut("a", "log-2");
  old.append("1");
  world.cut("*", "a");
  world.run_for(20ms);
  world.set_paused("log-0", true);
  EXPECT_EQ(open_writer("b").opened_at, Offset{2});
  EXPECT_EQ(entries_on(2), 2);
}

TEST_F(WriterTest, WithoutEtcdTheOldWriterCarriesOn) {
  TestWriter& old = open_writer("a");
  world.cut("b", "etcd");
  world.cut("a", "etcd");
  TestWriter& heir = start_writer("b");
  world.run_for(3s);
  world.kill("log-1");
  world.restart("log-1");
  EXPECT_LT(write(old, 500), 10ms);
  EXPECT_FALSE(heir.opened_at);
  EXPECT_THAT(heir.writer->trouble(), HasSubstr("etcd does not answer"));
}

TEST_F(WriterTest, OnePausedNodeCostsNothing) {
  TestWriter& writer = open_writer("a");
  for (size_t node = 0; node < 3; ++node) {
    world.set_paused(logs.address(node), true);
    EXPECT_LT(write(writer, 1000), 10ms);
    world.set_paused(logs.address(node), false);
    EXPECT_LT(write(writer, 500), 10ms);
  }
}

TEST_F(WriterTest, RollingRestartsNeverStopIt) {
  TestWriter& writer = open_writer("a");
  for (size_t turn = 0; turn < 9; ++turn) {
    world.kill(logs.address(turn % 3));
    EXPECT_LT(write(writer, 20), 10ms);
    world.restart(logs.address(turn % 3));
    EXPECT_LT(write(writer, 150), 10ms);
  }
  EXPECT_EQ(logs.report(0).parts.at(0).metrics.at("log_segments"), 1);
}

TEST_F(WriterTest, WithoutTwoNodesNothingCommitsAndItSaysWhy) {
  TestWriter& writer = open_writer("a");
  world.kill("log-0");
  world.kill("log-1");
  writer.append("0");
  world.run_for(5s);
  EXPECT_EQ(writer.committed, Offset{0});
  EXPECT_THAT(writer.writer->trouble(), HasSubstr("log-0 does not answer and log-1 does not"));
  world.restart("log-1");
  EXPECT_LT(time_until([&] { return writer.committed == Offset{1}; }), 400ms);
}

TEST_F(WriterTest, PowerLossOfEverythingLosesNothingCommitted) {
  write(open_writer("a"), 30);
  for (const char* process : {"a", "log-0", "log-1", "log-2"}) world.kill(process, true);
  for (const Address& node : logs.roster().logs) world.restart(node);
  EXPECT_EQ(open_writer("b").opened_at, Offset{30});
  TestReader& reader = start_reader("r");
  world.run_for(100ms);
  EXPECT_EQ(reader.heads(), names(0, 30));
}

TEST_F(WriterTest, ASlowNodeIsSentOnlySoMuch) {
  TestWriter& writer = open_writer("a");
  write(writer, 1);
  logs.disk(2).slowness = 3600s;
  write(writer, 100, size_t{1} << 20);
  EXPECT_LT(logs.report(2).metrics.at("log_unsynced_bytes"), 24 << 20);
}

TEST_F(WriterTest, OneFullDiskIsSparedAndTwoHoldBackEvents) {
  TestWriter& writer = open_writer("a");
  logs.disk(0).space = store::Space::kReserve;
  write(writer, 1);
  world.run_for(10ms);
  write(writer, 10, 100);
  EXPECT_TRUE(writer.writer->has_room());
  EXPECT_EQ(entries_on(0), 1);

  logs.disk(1).space = store::Space::kReserve;
  time_until([&] { return !writer.writer->has_room(); }, 2s);
  EXPECT_LT(write(writer, 5), 10ms);
  logs.disk(1).space = store::Space::kPlenty;
  time_until([&] { return writer.writer->has_room(); }, 2s);
}

TEST_F(WriterTest, ANodeWhoseSyncFailedAcknowledgesNothingMore) {
  TestWriter& writer = open_writer("a");
  logs.disk(0).fail_next_sync = true;
  write(writer, 5);
  world.kill("log-1");
  writer.append("5");
  world.run_for(5s);
  EXPECT_EQ(writer.committed, Offset{5});
  EXPECT_EQ(logs.report(0).state, "failed");
}

}  // namespace
}  // namespace halvard::log
