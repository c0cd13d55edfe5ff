// Packets are joined while ingests and the source itself are killed.

#include "source/spooling.hpp"

namespace halvard::sim {
namespace {

class PacketsInAStorm : public Spooling {
 protected:
  static constexpr uint32_t kPackets = 8;
  static constexpr uint32_t kAll = 150 * kPackets;

  static Batch packet(uint32_t number) {
    const uint64_t pulse = number / kPackets + 1;
    return tagged_batch(pulse, number, kEvents, (number + 1) % kPackets == 0 ? pulse + 1 : 0);
  }

  /// Returns whether the source is to be killed.
  bool pass_time(uint32_t step) {
    rig.world.run_for(2ms);
    if (step % 150 == 70) {
      const Address& ingest = rig.ingests[step / 150 % 2];
      rig.world.kill(ingest);
      rig.world.after(100ms, [this, ingest] { rig.world.restart(ingest); });
    }
    return step % 301 == 300;
  }

  size_t entries_with_events() const {
    return std::ranges::count_if(rig.stream("left"),
                                 [](const Seen& seen) { return !seen.body.empty(); });
  }
};

TEST_P(PacketsInAStorm, AreSavedOnceByASourceThatResumesFromTheirCursors) {
  Life* life = &rig.connect("left");
  for (uint32_t step = 0; tag < kAll; ++step) {
    Batch batch = packet(tag);
    batch.cursor = encode(++tag);
    life->core->send(std::move(batch));
    if (!pass_time(step)) continue;
    life->core.reset();
    life = &rig.connect("left", {.follow_timing = false, .resumes = true});
    const uint32_t resumed =
        decode<uint32_t>(life->standing.value_or(Standing()).cursor).value_or(0);
    EXPECT_LT(resumed, std::exchange(tag, resumed)) << "no packet was lost with the source";
  }
  rig.world.run_for(2s);
  std::vector<uint32_t> pixels;
  std::vector<int32_t> tofs_ns;
  for (const Seen& seen : rig.stream("left")) {
    EXPECT_TRUE(events::unpack(seen.body.span(), pixels, tofs_ns));
    gaps.add(seen.record.gaps);
  }
  for (const uint32_t number : pixels) ++saved[number];
  for (uint32_t number = 0; number < kAll; ++number) {
    EXPECT_EQ(saved[number], kEvents) << number;
    EXPECT_FALSE(contains(gaps.not_live, packet(number).pulse)) << number;
  }
  EXPECT_LT(entries_with_events(), kAll / kPackets + 10);
}

TEST_P(PacketsInAStorm, AreSavedOnceOrDeclaredLostByASpool) {
  start();
  for (; tag < kAll; ++tag) {
    pulse_of[tag] = packet(tag).pulse.value;
    sent = core()->send(packet(tag));
    if (!pass_time(tag)) continue;
    rig.world.kill("readout");
    start();
  }
  const PulseRanges lost = finish();
  EXPECT_FALSE(lost.empty()) << "no packet was lost with the source";
  EXPECT_GT(saved.size(), kAll * 9 / 10);
  EXPECT_LT(entries_with_events(), kAll / kPackets * 5 / 4);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PacketsInAStorm, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace halvard::sim
