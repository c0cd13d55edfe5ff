#include "storage/store/write_queue.hpp"

#include <gtest/gtest.h>

namespace halvard::store {
namespace {

class WriteQueueTest : public testing::Test {
 protected:
  static constexpr size_t kBatch = 1'000'000;

  void push(const std::string& stream, size_t count, size_t bytes) {
    const Bytes body{std::vector<uint8_t>(bytes)};
    for (; count > 0; --count) {
      queue.push({{{stream, Epoch{1}}, {.offset = Offset{pushed[stream]++}, .body = body}}});
    }
  }

  /// The next batch's bytes by stream.
  std::map<std::string, double> take() {
    std::map<std::string, double> bytes;
    for (const Write& write : queue.take(kBatch)) {
      const auto& [segment, entry] = write.stored;
      EXPECT_EQ(entry.offset.value, taken[segment.stream]++);
      bytes[segment.stream] += static_cast<double>(entry.body.size());
    }
    return bytes;
  }

  WriteQueue queue;
  std::map<std::string, uint64_t> pushed;
  std::map<std::string, uint64_t> taken;
};

TEST_F(WriteQueueTest, AQuietStreamIsInTheNextBatchWhateverAFloodHasQueued) {
  push("flood", 500, 100'000);
  while (!queue.empty()) {
    push("quiet", 2, 100'000);
    EXPECT_EQ(take()["quiet"], 200'000);
  }
  EXPECT_EQ(taken, pushed);
}

TEST_F(WriteQueueTest, BacklogsShareByBytesAndALateOneHasNoClaimToThePast) {
  push("large", 500, 100'000);
  for (int batch = 0; batch < 10; ++batch) EXPECT_NEAR(take()["large"], kBatch, 100'000);
  push("small", 1000, 10'000);
  for (int batch = 0; batch < 10; ++batch) EXPECT_NEAR(take()["small"], kBatch / 2.0, 100'000);
}

}  // namespace
}  // namespace halvard::store
