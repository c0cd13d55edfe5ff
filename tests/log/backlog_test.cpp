#include <gmock/gmock.h>

#include "log/actors.hpp"
#include "log/fixture.hpp"
#include "storage/log/messages.hpp"

namespace halvard::log {
namespace {

using BacklogTest = LogTest;

TEST_F(BacklogTest, ABacklogOfSmallEntriesReachesReadersInFewBatches) {
  TestWriter& writer = open_writer("writer");
  world.set_bandwidth("writer", 400e6);
  size_t commits = 0;
  world.tamper("writer", [&commits](const Message& message) {
    commits += message.type == Commit::kType ? 1 : 0;
  });
  const TestReader& reader = start_reader("reader");
  for (int entry = 0; entry < 5000; ++entry) writer.append("small", 4000);
  time_until([&reader] { return reader.deliveries.size() == 5000; });
  EXPECT_THAT(commits, testing::AllOf(testing::Gt(0), testing::Lt(300)));
}

}  // namespace
}  // namespace halvard::log
