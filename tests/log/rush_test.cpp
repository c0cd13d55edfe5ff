// What the log puts off while a writer has a backlog, and that it makes up for all of it.

#include <gmock/gmock.h>

#include "log/actors.hpp"
#include "log/fixture.hpp"
#include "log/messages.hpp"
#include "log/placement.hpp"

namespace halvard::log {
namespace {

constexpr size_t kEntryBytes = size_t{256} << 10;
constexpr size_t kWindowBytes = size_t{4} << 20;
constexpr double kBytesPerSecond = 400e6;

class RushTest : public LogTest {
 protected:
  explicit RushTest(std::vector<Address> archivers = {}) : LogTest(3, std::move(archivers)) {
    world.set_bandwidth("writer", kBytesPerSecond);
  }

  /// The node in this seat of the stream.
  size_t seat(size_t place) const {
    const std::vector<Address>& all = logs.roster().logs;
    return std::ranges::find(all, preferred_nodes(logs.roster(), kStream)[place]) - all.begin();
  }

  /// Keeps the writer's window full. Returns the longest time without a commit.
  Duration press(Duration length) {
    Duration longest{};
    Instant moved_at = world.now();
    for (const Instant end = world.now() + length; world.now() < end;) {
      while (writer.writer->uncommitted_bytes() < kWindowBytes) {
        writer.next = writer.writer->append({.wakes = true, .body = body_}) + 1;
      }
      const Offset before = writer.committed;
      world.run_for(1ms);
      if (writer.committed > before) moved_at = world.now();
      longest = std::max(longest, world.now() - moved_at);
    }
    return longest;
  }

  /// The part of what commits meanwhile that reaches the stream's first node.
  double third_copies(Duration length) {
    const Offset committed = writer.committed;
    const size_t held = entries_on(seat(0));
    press(length);
    return static_cast<double>(entries_on(seat(0)) - held) /
           static_cast<double>(writer.committed - committed);
  }

  TestWriter& writer = open_writer("writer");

 private:
  Bytes body_{std::vector<uint8_t>(kEntryBytes)};
};

TEST_F(RushTest, ABacklogOfSmallEntriesReachesReadersInFewBatches) {
  size_t commits = 0;
  world.tamper("writer", [&commits](const Message& message) {
    commits += message.type == Commit::kType ? 1 : 0;
  });
  const TestReader& reader = start_reader("reader");
  for (int entry = 0; entry < 5000; ++entry) writer.append("small", 4000);
  time_until([&reader] { return reader.deliveries.size() == 5000; });
  EXPECT_THAT(commits, testing::AllOf(testing::Gt(0), testing::Lt(300)));
}

TEST_F(RushTest, ABacklogIsSavedTwiceAndItsThirdCopyIsMadeAfterwards) {
  press(300ms);
  const Offset before = writer.committed;
  EXPECT_LT(third_copies(1s), 0.01);
  EXPECT_GT((writer.committed - before) * kEntryBytes, 0.95 * kBytesPerSecond / 2);
  time_until([&] { return entries_on(seat(0)) == writer.next.value; });
}

TEST_F(RushTest, LiveEntriesReachAllThreeNodesSoonAfterIt) {
  press(1s);
  world.run_for(500ms);
  world.set_paused(logs.address(seat(1)), true);
  EXPECT_LT(write(writer, 5), 10ms);
}

TEST_F(RushTest, ABurstIsNoBacklog) {
  for (int burst = 0; burst < 10; ++burst) {
    press(20ms);
    world.run_for(80ms);
    EXPECT_EQ(entries_on(seat(0)), writer.next.value);
  }
}

TEST_F(RushTest, ALastingOverloadGetsThreeCopiesAgain) {
  press(14s);
  EXPECT_LT(third_copies(500ms), 0.01);
  press(1s);
  EXPECT_GT(third_copies(500ms), 0.95);
}

TEST_F(RushTest, TimeWithoutAQuorumDoesNotUseItUp) {
  for (const size_t node : {0, 1}) world.set_paused(logs.address(node), true);
  press(20s);
  world.heal();
  press(500ms);
  EXPECT_LT(third_copies(500ms), 0.01);
}

TEST_F(RushTest, TheSparedNodeStepsInForOneThatIsPaused) {
  press(300ms);
  ASSERT_LT(third_copies(300ms), 0.01);
  world.set_paused(logs.address(seat(1)), true);
  EXPECT_LT(press(3s), 220ms);
}

TEST_F(RushTest, TheSparedNodeStepsInAtOnceForOneThatIsKilled) {
  press(300ms);
  ASSERT_LT(third_copies(300ms), 0.01);
  world.kill(logs.address(seat(2)));
  EXPECT_LT(press(1s), 30ms);
}

TEST_F(RushTest, ASlowDiskDoesNotSetThePace) {
  press(300ms);
  ASSERT_LT(third_copies(300ms), 0.01);
  logs.disk(seat(1)).slowness = 600ms;
  const Offset before = writer.committed;
  press(3s);
  EXPECT_GT((writer.committed - before) * kEntryBytes, 3 * kBytesPerSecond / 4);
}

TEST_F(RushTest, WhatItCommittedOutlivesTheWriterAndOneOfTheTwoDisks) {
  press(300ms);
  ASSERT_LT(third_copies(300ms), 0.01);
  const Offset committed = writer.committed;
  world.kill("writer");
  logs.replace_disk(seat(1));
  world.restart(logs.address(seat(1)));
  TestWriter& heir = open_writer("heir");
  EXPECT_GE(heir.opened_at, committed);
  const TestReader& reader = start_reader("reader");
  time_until([&] { return reader.deliveries.size() >= committed.value; });
}

class RushWithArchiver : public RushTest {
 protected:
  RushWithArchiver() : RushTest({"archiver-0"}) {
    world.add("archiver-0", [this](Env& env) {
      return std::make_shared<ArchivingActor>(env, logs.roster(), kStream, archive_);
    });
  }

  Offset archived() { return world.find<ArchivingActor>("archiver-0")->synced_end(); }

 private:
  sim::Disk archive_;
};

TEST_F(RushWithArchiver, TheArchiverWaitsAndOtherReadersDoNot) {
  const TestReader& reader = start_reader("reader");
  press(500ms);
  const Offset before = archived();
  press(2s);
  EXPECT_EQ(archived(), before);
  EXPECT_GT(reader.deliveries.size() + 40, writer.committed.value);
  time_until([&] { return archived() == writer.next; });
}

TEST_F(RushWithArchiver, TheArchiverGoesOnIfTheWriterDies) {
  press(1s);
  const Offset committed = writer.committed;
  ASSERT_LT(archived() + 100, committed);
  world.kill("writer");
  time_until([&] { return archived() >= committed; });
}

TEST_F(RushWithArchiver, TheArchiverDoesNotWaitOnceTheLogIsHalfFull) {
  for (size_t node = 0; node < logs.size(); ++node) logs.disk(node).size_bytes = 200'000'000;
  press(3s);
  EXPECT_GT(archived().value, writer.committed.value / 2);
}

}  // namespace
}  // namespace halvard::log
