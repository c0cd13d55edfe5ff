#include "events/blocks.hpp"

#include <algorithm>
#include <random>

#include "fold/naive.hpp"

namespace halvard::events {
namespace {

using fold_testing::on_every_target;
using fold_testing::PulseEvents;

uint32_t word_at(std::span<const uint8_t> bytes, size_t at) {
  return bytes[at] | bytes[at + 1] << 8 | bytes[at + 2] << 16 | uint32_t{bytes[at + 3]} << 24;
}

/// Reads the format bit by bit, as docs/folding.md describes it.
PulseEvents naive_unpack(std::span<const uint8_t> blocks) {
  PulseEvents events;
  while (!blocks.empty()) {
    const size_t count = blocks[1] + 1U;
    size_t at = 16;
    const auto column = [&](size_t bits, uint32_t base) {
      std::vector<uint32_t> values(count, base);
      for (size_t event = 0; event < count; ++event) {
        for (size_t bit = 0; bit < bits; ++bit) {
          const size_t in_lane = event / 8 * bits + bit;
          values[event] +=
              (word_at(blocks, at + in_lane / 32 * 32 + event % 8 * 4) >> in_lane % 32 & 1) << bit;
        }
      }
      at += ((count + 7) / 8 * bits + 31) / 32 * 32;
      return values;
    };
    for (const uint32_t pixel : column(blocks[2], word_at(blocks, 4)))
      events.pixels.push_back(pixel);
    std::vector<uint32_t> times = column(blocks[3], word_at(blocks, 8));
    for (size_t event = 0; event < count; ++event) {
      if (blocks[0] == 0x11) times[event] += event < 8 ? word_at(blocks, 12) : times[event - 8];
      events.tofs_ns.push_back(static_cast<int32_t>(times[event]));
    }
    blocks = blocks.subspan(at);
  }
  return events;
}

PulseEvents random_events(size_t count, size_t pixel_bits, size_t tof_bits, bool in_order) {
  std::mt19937_64 random(count + pixel_bits);
  const uint64_t base = random();
  PulseEvents events;
  for (size_t event = 0; event < count; ++event) {
    events.pixels.push_back(static_cast<uint32_t>(base + random() % (1ULL << pixel_bits)));
    events.tofs_ns.push_back(static_cast<int32_t>((base >> 32) + random() % (1ULL << tof_bits)));
  }
  if (in_order) std::ranges::sort(events.tofs_ns);
  return events;
}

void expect_round_trip(const PulseEvents& events) {
  const Bytes blocks = pack(events.pixels, events.tofs_ns);
  PulseEvents fast;
  ASSERT_TRUE(unpack(blocks.span(), fast.pixels, fast.tofs_ns));
  for (const PulseEvents& unpacked : {fast, naive_unpack(blocks.span())}) {
    ASSERT_EQ(unpacked.pixels, events.pixels);
    ASSERT_EQ(unpacked.tofs_ns, events.tofs_ns);
  }
  const BlockIndex index = index_blocks(blocks.span()).value_or(BlockIndex{1});
  EXPECT_EQ(index.events, events.pixels.size());
  EXPECT_EQ(index.ends.size(), (index.events + kBlockEvents - 1) / kBlockEvents);
}

TEST(Blocks, EveryWidthAndLengthComesBackUnchanged) {
  on_every_target([] {
    for (size_t bits = 0; bits <= 32; ++bits) {
      for (const size_t count : {0, 1, 7, 8, 9, 248, 255, 256, 257, 700}) {
        SCOPED_TRACE(fmt::format("{} events of {} bits", count, bits));
        expect_round_trip(random_events(count, bits, 32 - bits, false));
        expect_round_trip(random_events(count, 32 - bits, bits, true));
      }
    }
  });
}

TEST(Blocks, EveryCpuWritesTheSameBytes) {
  const PulseEvents events = random_events(1001, 17, 24, true);
  const Bytes expected = pack(events.pixels, events.tofs_ns);
  on_every_target([&] { EXPECT_TRUE(pack(events.pixels, events.tofs_ns) == expected); });
}

TEST(Blocks, AMonitorsEventsHavePixelZero) {
  const PulseEvents events = random_events(300, 0, 24, false);
  PulseEvents unpacked;
  ASSERT_TRUE(unpack(pack({}, events.tofs_ns).span(), unpacked.pixels, unpacked.tofs_ns));
  EXPECT_EQ(unpacked.pixels, std::vector<uint32_t>(300));
  EXPECT_EQ(unpacked.tofs_ns, events.tofs_ns);
}

TEST(Blocks, AnEventTakesFiveBytesOrUnderFourInTimeOrder) {
  for (const bool in_order : {false, true}) {
    const PulseEvents events = random_events(80'000, 16, 24, in_order);
    EXPECT_LT(pack(events.pixels, events.tofs_ns).size(), in_order ? 300'000 : 408'000);
  }
}

TEST(Blocks, EachKindOfDamageIsRefused) {
  const PulseEvents events = random_events(300, 16, 24, false);
  const Bytes blocks = pack(events.pixels, events.tofs_ns);
  const size_t first_end = index_blocks(blocks.span()).value_or(BlockIndex()).ends.at(0);
  PulseEvents out;
  for (size_t size = 1; size < blocks.size(); ++size) {
    EXPECT_EQ(index_blocks(blocks.span().first(size)).has_value(), size == first_end);
    EXPECT_EQ(unpack(blocks.span().first(size), out.pixels, out.tofs_ns), size == first_end);
  }
  for (const size_t field : {0, 2, 3}) {
    std::vector<uint8_t> damaged(blocks.span().begin(), blocks.span().end());
    damaged[field] = 33;
    damaged.resize(4000);
    EXPECT_FALSE(unpack(damaged, out.pixels, out.tofs_ns));
    EXPECT_FALSE(index_blocks(damaged));
  }
}

}  // namespace
}  // namespace halvard::events
