// What the log costs must grow with its streams, and not with its nodes.

#include <fmt/format.h>

#include "log/fixture.hpp"
#include "storage/log/placement.hpp"

namespace halvard::log {
namespace {

constexpr size_t kStreams = 24;

class ScaleTest : public LogTest, public testing::WithParamInterface<size_t> {
 protected:
  ScaleTest() : LogTest(GetParam()) {}

  static std::string stream(size_t number) { return fmt::format("powder/bank{}", number); }
};

TEST_P(ScaleTest, LinksMessagesEtcdAndReportsDoNotGrowWithTheNodes) {
  std::vector<TestWriter*> writers(kStreams);
  for (size_t number = 0; number < kStreams; ++number) {
    writers[number] = &open_writer(fmt::format("writer-{}", number), stream(number));
  }
  world.run_for(3s);
  const sim::World::Counts before = world.counts();
  for (int second = 0; second < 60; ++second) {
    for (TestWriter* writer : writers) writer->append("entry");
    world.run_for(1s);
  }
  const sim::World::Counts after = world.counts();
  size_t parts = 0;
  for (size_t node = 0; node < logs.size(); ++node) parts += logs.report(node).parts.size();
  const uint64_t messages = (after.messages - before.messages) / 60;
  const uint64_t listed = (after.values_listed - before.values_listed) / 60;
  fmt::print("{} nodes: {} links, {} messages/s, {} values/s from etcd, {} parts in reports\n",
             logs.size(), after.dials, messages, listed, parts);

  // Each stream's writer and its eight followers link to those eight.
  EXPECT_LE(after.dials, kStreams * 9 * 8);
  EXPECT_LE(messages, kStreams * 200);
  EXPECT_LE(listed, kStreams * 9);
  EXPECT_LE(parts, kStreams * 8);
  for (TestWriter* writer : writers) EXPECT_EQ(writer->committed, Offset{60});
}

TEST_P(ScaleTest, AStreamOutlivesItsOwnThreeNodesOneAfterAnother) {
  size_t written = 0;
  for (const size_t node : first_nodes(logs.roster(), kStream)) {
    write(open_writer(fmt::format("writer-{}", node)), 5);
    written += 5;
    world.kill(logs.address(node), true);
    world.run_for(40s);
  }
  write(open_writer("last"), 5);
  const TestReader& reader = start_reader("reader");
  time_until([&] { return reader.deliveries.size() == written + 5; });
  EXPECT_EQ(reader.heads(), names(0, written + 5));
}

INSTANTIATE_TEST_SUITE_P(Nodes, ScaleTest, testing::Values(48, 480));

}  // namespace
}  // namespace halvard::log
