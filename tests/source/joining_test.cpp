#include <gmock/gmock.h>

#include <map>

#include "compute/events/blocks.hpp"
#include "ingest/rig.hpp"

namespace halvard::sim {
namespace {

class Joining : public testing::TestWithParam<uint64_t> {
 protected:
  void send(Batch batch) { ASSERT_EQ(left.core->send(std::move(batch)), ++sent); }

  /// Returns the numbers of the batches that were not saved.
  std::vector<uint64_t> settle() {
    EXPECT_TRUE(rig.world.run_until([&] { return left.outcomes.size() == sent; }, 20s));
    rig.world.run_for(1s);
    std::vector<uint64_t> lost;
    for (uint64_t number = 0; const Outcome& outcome : left.outcomes) {
      EXPECT_EQ(outcome.number, ++number);
      if (outcome.fate != Outcome::kSaved) lost.push_back(number);
    }
    return lost;
  }

  /// How many events of each tag the log has.
  std::map<uint32_t, uint64_t> saved() const {
    std::vector<uint32_t> pixels;
    std::vector<int32_t> tofs_ns;
    for (const Seen& seen : rig.stream("left"))
      EXPECT_TRUE(events::unpack(seen.body.span(), pixels, tofs_ns));
    std::map<uint32_t, uint64_t> counts;
    for (const uint32_t tag : pixels) ++counts[tag];
    return counts;
  }

  IngestRig rig{GetParam()};
  Life& left = rig.connect("left");
  uint64_t sent = 0;
};

TEST_P(Joining, SmallBatchesShareEntriesAndKeepTheirOwnOutcomesThroughAFailover) {
  std::map<uint32_t, uint64_t> expected;
  for (uint32_t tag = 0; tag < 2000; ++tag) {
    const uint64_t pulse = tag / 200;
    Batch batch = tagged_batch(pulse, tag, expected[tag] = 1 + tag % 50, pulse);
    if (tag % 3 == 0) batch.cursor = Bytes::copy_of(std::to_string(tag));
    send(std::move(batch));
    rig.world.run_for(5us);
    if (tag == 1100) rig.world.kill(rig.serving("left"));
  }
  EXPECT_THAT(settle(), testing::IsEmpty());
  EXPECT_EQ(saved(), expected);
  EXPECT_LT(rig.stream("left").size(), 100);
  for (const Outcome& outcome : left.outcomes) {
    EXPECT_EQ(outcome.events, expected[outcome.number - 1]);
    EXPECT_EQ(outcome.pulse.value, (outcome.number - 1) / 200);
  }
  EXPECT_EQ(rig.connect("left").standing.value_or(Standing{}).cursor.text(), "1998");
}

TEST_P(Joining, ARefusalTakesNoNeighbourWithIt) {
  const std::vector<std::function<void(Batch&)>> mistakes{
      [](Batch& batch) { ++batch.checksum; },
      [](Batch& batch) { batch.closed = kPulseLimit; },
      [](Batch& batch) { batch.closed = {1'000'000}; },
      [](Batch& batch) { batch.without_ids = true; },
      [](Batch& batch) {
        batch.readings = {{{5}, "field"}};
      },
      [](Batch& batch) {
        batch.lost = {{{6}, {6}}};
      },
      [](Batch& batch) { batch.cursor = Bytes::copy_of(std::string(kMaxCursorBytes + 1, 'x')); },
      [](Batch& batch) {
        batch.blocks = Bytes::copy_of(std::string(batch.blocks.text()) + "x");
        batch.checksum = checksum_of(batch);
      }};
  std::vector<uint64_t> refused;
  for (const auto& mistake : mistakes) {
    for (int good = 0; good < 3; ++good) send(tagged_batch(5, 1, 10));
    Batch batch = tagged_batch(5, 2, 10);
    mistake(batch);
    send(std::move(batch));
    refused.push_back(sent);
  }
  send(tagged_batch(5, 1, 10));
  send(tagged_batch(5, 1, 10, 6));
  for (int late = 0; late < 3; ++late) {
    send(tagged_batch(5, 2, 10, 6));
    refused.push_back(sent);
  }
  send(tagged_batch(6, 1, 10));
  EXPECT_EQ(settle(), refused);
  EXPECT_THAT(saved(), testing::ElementsAre(testing::Pair(1, 270)));
}

TEST_P(Joining, AWatermarkWaitsForNoAnswer) {
  for (const uint64_t pulse : {1, 2}) {
    for (int packet = 0; packet < 5; ++packet) send(tagged_batch(pulse, 1, 10));
  }
  send(tagged_batch(2, 1, 10, 2));
  send(tagged_batch(2, 1, 10));
  send(tagged_batch(2, 1, 10));
  left.core->abandon("enough");
  ASSERT_EQ(left.outcomes.size(), sent);
  for (const Outcome& outcome : left.outcomes)
    EXPECT_EQ(outcome.fate, outcome.number <= 11 ? Outcome::kInDoubt : Outcome::kRefused);
}

enum class Closing : uint8_t { kLastPacket, kBareWatermark, kNextPacket };

TEST_P(Joining, APulseIsOneEntryHoweverItsPacketsCloseIt) {
  constexpr uint32_t kPackets = 16;
  std::map<uint32_t, uint64_t> expected;
  uint64_t pulse = 1;
  for (const Closing way : {Closing::kLastPacket, Closing::kBareWatermark, Closing::kNextPacket}) {
    for (const uint64_t end = pulse + 6; pulse < end; ++pulse) {
      for (uint32_t packet = 1; packet <= kPackets; ++packet) {
        // Tags fall, so that only sorting puts them in order. Some pulses are sorted aside.
        const auto tag = static_cast<uint32_t>(1000 - expected.size());
        Batch batch = tagged_batch(pulse, tag, expected[tag] = pulse % 6 == 3 ? 12'000 : 1000);
        if (way == Closing::kLastPacket && packet == kPackets) batch.closed = {pulse + 1};
        if (way == Closing::kNextPacket) batch.closed = {pulse};
        send(std::move(batch));
        rig.world.run_for(1ms);
      }
      if (way == Closing::kBareWatermark) send({.closed = {pulse + 1}});
    }
  }
  EXPECT_THAT(settle(), testing::IsEmpty());
  EXPECT_EQ(saved(), expected);
  const std::vector<Seen>& stream = rig.stream("left");
  for (Pulse next{2}; const Seen& seen : std::span(stream).last(17)) {
    EXPECT_EQ(seen.record.pulse, std::exchange(next, next + 1));
    EXPECT_EQ(seen.record.closed, std::min(next, Pulse{pulse - 1}));
    std::vector<uint32_t> pixels;
    std::vector<int32_t> tofs_ns;
    EXPECT_TRUE(events::unpack(seen.body.span(), pixels, tofs_ns) &&
                std::ranges::is_sorted(pixels));
  }
}

TEST_P(Joining, AWatermarkIsSavedThoughThePacketsBeforeItAreRefused) {
  send(tagged_batch(1, 1, 10, 2));
  settle();
  for (const uint64_t pulse : {1, 2}) {
    for (int packet = 0; packet < 3; ++packet) {
      Batch batch = tagged_batch(pulse, 2, 10);
      batch.without_ids = pulse == 2;
      send(std::move(batch));
    }
    send({.closed = {pulse + 1}});
  }
  EXPECT_THAT(settle(), testing::ElementsAre(2, 3, 4, 6, 7, 8));
  EXPECT_EQ(rig.stream("left").back().record.closed, Pulse{3});
}

TEST_P(Joining, AProgramThatAwaitsEachOutcomeOrFlushesIsNotKeptWaiting) {
  const auto is_settled_soon = [&] {
    return rig.world.run_until([&] { return left.outcomes.size() == sent; }, 24ms);
  };
  for (int packet = 0; packet < 5; ++packet) {
    send(tagged_batch(1, 1, 10));
    EXPECT_TRUE(is_settled_soon());
  }
  for (int packet = 0; packet < 5; ++packet) send(tagged_batch(1, 1, 10));
  left.core->flush();
  EXPECT_TRUE(is_settled_soon());
  send(tagged_batch(1, 1, 10));
  EXPECT_FALSE(is_settled_soon());
  settle();
  send(tagged_batch(1, 1, 10));
  EXPECT_TRUE(is_settled_soon());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Joining, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace halvard::sim
