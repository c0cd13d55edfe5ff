// What a log node that has restarted must do before the next one may be lost.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "log/fixture.hpp"
#include "storage/log/placement.hpp"
#include "storage/log/recovery_orders.hpp"

namespace halvard::log {
namespace {

class RestartTest : public LogTest {
 protected:
  bool is_clean(size_t node) {
    const Report report = logs.report(node);
    return report.problems.empty() && std::ranges::all_of(report.parts, [](const Report& stream) {
             return stream.problems.empty();
           });
  }
};

TEST_F(RestartTest, ANodeRejoinsAStreamThatHasNoWriter) {
  write(open_writer("a"), 5);
  world.run_for(1s);
  for (const char* process : {"a", "log-1"}) world.kill(process);
  world.restart("log-1");
  time_until([&] { return is_clean(1); });
  world.kill("log-0");
  EXPECT_EQ(open_writer("b").opened_at, Offset{5});
  world.run_for(30s);
  EXPECT_EQ(saved_chain().claimed, Epoch{3});
}

/// The parameter is when the next writer comes, in quarters of a second.
class SlowRejoinTest : public RestartTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Times, SlowRejoinTest, testing::Range(0, 16));

TEST_P(SlowRejoinTest, DisplacesNoWriterThatCameMeanwhile) {
  write(open_writer("a"), 5);
  world.run_for(1s);
  world.set_etcd_sync(1s);
  for (const char* process : {"a", "log-1"}) world.kill(process);
  world.restart("log-1");
  world.run_for(250ms * GetParam());
  TestWriter& heir = start_writer("b");
  world.run_for(20s);
  EXPECT_FALSE(heir.fenced);
  EXPECT_EQ(heir.opened_at, Offset{5});
}

TEST_F(RestartTest, ANodeThatTheLastWriterLeftOutRejoinsToo) {
  world.kill("log-1");
  write(open_writer("a"), 5);
  world.run_for(1s);
  world.kill("a");
  world.restart("log-1");
  world.run_for(30s);
  EXPECT_EQ(saved_chain().quorums.at(0).size(), 3);
  EXPECT_EQ(saved_chain().claimed, Epoch{2});
}

TEST_F(RestartTest, ANodeHasNotRejoinedWhileItsEarlierBootIsListedToo) {
  write(open_writer("a"), 5);
  world.run_for(1s);
  // The writer's first swap lists the new quorum. It never hears so, and so never drops the old.
  world.cut("etcd", "a");
  logs.replace_disk(0);
  world.restart("log-0");
  time_until([&] { return saved_chain().quorums.size() == 2; });
  world.kill("a");
  time_until([&] { return is_clean(0); });
  world.kill("log-1");
  TestWriter& heir = start_writer("b");
  world.run_for(10s);
  EXPECT_EQ(heir.opened_at, Offset{5});
}

TEST_F(RestartTest, AStreamOpensThoughItsWriterCouldNotDropAnEarlierBoot) {
  TestWriter& writer = open_writer("a");
  write(writer, 5);
  world.cut("a", "etcd");
  logs.replace_disk(0);
  world.restart("log-0");
  world.run_for(3s);
  write(writer, 5);
  EXPECT_THAT(logs.report(0).problems, testing::Contains(testing::HasSubstr("yet to rejoin")));
  for (const char* process : {"a", "log-1"}) world.kill(process);
  TestWriter& heir = start_writer("b");
  world.run_for(1s);
  EXPECT_EQ(heir.opened_at, Offset{10});
}

TEST_F(RestartTest, OpenBugAStreamOpensThoughItsWriterNeverReachedANewBoot) {
  write(open_writer("a"), 5);
  world.run_for(1s);
  for (const char* process : {"a", "log-0", "log-1"}) world.kill(process);
  world.restart("log-0");
  TestWriter& heir = start_writer("b");
  world.run_for(20s);
  EXPECT_THAT(heir.writer->trouble(),
              testing::HasSubstr("entry 5 may have been saved, and log-1 does not answer"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(heir.opened_at, Offset{5}), "opened_at");
  world.restart("log-1");
  time_until([&] { return heir.opened_at == Offset{5}; });
}

TEST_F(RestartTest, ANewBootDoesNotAnswerForWhatItsEarlierBootWasSent) {
  TestWriter& writer = open_writer("a");
  write(writer, 5);
  world.run_for(1s);
  // log-0 and log-1 save an entry, which a reader may take. The writer never hears of it.
  world.cut("a", "etcd");
  world.cut("a", "log-2");
  for (const char* node : {"log-0", "log-1"}) world.cut(node, "a");
  writer.append("5");
  world.run_for(100ms);
  for (const char* process : {"log-0", "log-1"}) world.kill(process);
  logs.replace_disk(0);
  world.mend("log-0", "a");
  world.restart("log-0");
  world.run_for(3s);
  world.kill("a");
  TestWriter& heir = start_writer("b");
  world.run_for(20s);
  EXPECT_THAT(heir.writer->trouble(),
              testing::HasSubstr("entry 5 may have been saved, and log-1 does not answer"));
  world.restart("log-1");
  time_until([&] { return heir.opened_at == Offset{6}; });
}

TEST_F(RestartTest, AStreamWithNoWriterAsksForAnOrderIfItsEndIsUnknown) {
  write(open_writer("a"), 5);
  world.run_for(1s);
  for (const char* process : {"a", "log-0", "log-1", "log-2"}) world.kill(process);
  for (const char* node : {"log-0", "log-1"}) world.restart(node);
  world.run_for(10s);
  Chain chain = saved_chain();
  EXPECT_TRUE(give_up_node(chain, {.node = "log-2"}));
}

TEST_F(RestartTest, OpenBugTwoNodesOfThreeResumeAfterAPowerLoss) {
  write(open_writer("a"), 5);
  for (const char* process : {"a", "log-0", "log-1", "log-2"}) world.kill(process, true);
  for (const char* node : {"log-0", "log-1"}) world.restart(node);
  TestWriter& heir = start_writer("b");
  world.run_for(40s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(heir.opened_at, Offset{5}), "opened_at");
}

TEST_F(RestartTest, NoOrderIsAdvisedWithoutItsRisk) {
  write(open_writer("a"), 5);
  world.kill("a");
  TestWriter& heir = start_writer("b");
  world.set_etcd_up(false);
  world.run_for(1s);
  for (const char* node : {"log-1", "log-2"}) world.kill(node);
  world.set_etcd_up(true);
  world.run_for(10s);
  EXPECT_THAT(heir.writer->trouble(), testing::HasSubstr("only copies of saved entries"));
}

TEST_F(RestartTest, AnIdleWriterThatWaitsForEtcdKeepsItsStream) {
  TestWriter& writer = open_writer("a");
  write(writer, 5);
  world.run_for(1s);
  world.cut("a", "etcd");
  world.kill("log-1");
  world.restart("log-1");
  world.run_for(20s);
  ASSERT_FALSE(writer.fenced);
  write(writer, 1);
}

TEST_F(RestartTest, AnEmptyDiskIsNotCleanUntilItIsFull) {
  write(open_writer("a"), 20);
  world.run_for(1s);
  logs.replace_disk(1);
  world.restart("log-1");
  time_until([&] { return is_clean(1) || logs.report(1).metrics.at("log_missing_entries") == 0; });
  EXPECT_EQ(entries_on(1), 20);
}

class SpareNodeTest : public LogTest {
 protected:
  SpareNodeTest() : LogTest(4) {}
};

TEST_F(SpareNodeTest, AStreamThatCannotMoveToTheSpareIsReportedWithoutAQuorum) {
  write(open_writer("a"), 5);
  const std::vector<Address> nodes = preferred_nodes(logs.roster(), kStream);
  const auto reported = [&] {
    return logs.report(number_of(nodes[3]).value_or(0)).metrics["log_streams_without_quorum"];
  };
  world.set_etcd_up(false);
  world.kill(nodes[0]);
  world.run_for(10s);
  EXPECT_EQ(reported(), 0);
  world.kill(nodes[1]);
  time_until([&] { return reported() == 1; });
  world.set_etcd_up(true);
  time_until([&] { return reported() == 0; });
}

}  // namespace
}  // namespace halvard::log
