#include "compute/events/blocks.hpp"

#include <algorithm>
#include <cmath>
#include <random>

#include "compute/events/sorting.hpp"
#include "fold/naive.hpp"

namespace halvard::events {
namespace {

using fold_testing::on_every_target;
using fold_testing::PulseEvents;

uint32_t word_at(std::span<const uint8_t> bytes, size_t at) {
  return bytes[at] | bytes[at + 1] << 8 | bytes[at + 2] << 16 | uint32_t{bytes[at + 3]} << 24;
}

/// Reads the format bit by bit, as docs/internals/folding.md describes it.
PulseEvents naive_unpack(std::span<const uint8_t> blocks) {
  PulseEvents events;
  while (!blocks.empty()) {
    const size_t count = blocks[1] + 1U;
    const int layout = blocks[0] & 0x7f;
    const bool ticked = blocks[0] >= 0x80;
    size_t at = ticked ? 32 : 16;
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
    std::vector<uint32_t> pixels = column(blocks[2], word_at(blocks, 4));
    std::vector<uint32_t> times = column(blocks[3], word_at(blocks, 8));
    if (layout == 0x12) {
      uint32_t height = word_at(blocks, 12) >> 16;
      for (size_t event = 0, bit = 0; event < count; ++event, ++bit) {
        for (; bit < blocks[12] * 32U && (blocks[at + bit / 8] >> bit % 8 & 1) == 0; ++bit)
          ++height;
        pixels[event] += height >> blocks[13] << blocks[2];
        times[event] += height % (1U << blocks[13]) << blocks[3];
      }
      at += blocks[12] * size_t{4};
    }
    events.pixels.insert(events.pixels.end(), pixels.begin(), pixels.end());
    for (size_t event = 0; event < count; ++event) {
      if (layout == 0x11) times[event] += event < 8 ? word_at(blocks, 12) : times[event - 8];
      auto time = static_cast<int32_t>(times[event]);
      if (ticked) {
        const uint64_t start = word_at(blocks, 16) | uint64_t{word_at(blocks, 20)} << 32;
        const uint64_t period = word_at(blocks, 24) | uint64_t{word_at(blocks, 28)} << 32;
        time = static_cast<int32_t>((start + static_cast<uint64_t>(time) * period) >> 32);
      }
      events.tofs_ns.push_back(time);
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

std::vector<std::pair<uint32_t, int32_t>> in_any_order(const PulseEvents& events) {
  std::vector<std::pair<uint32_t, int32_t>> pairs;
  for (size_t at = 0; at < events.tofs_ns.size(); ++at)
    pairs.emplace_back(events.pixels.empty() ? 0 : events.pixels[at], events.tofs_ns[at]);
  std::ranges::sort(pairs);
  return pairs;
}

/// Returns the bytes for each event.
double expect_sorting_keeps(const PulseEvents& events) {
  const Bytes blocks = sort_and_pack(events.pixels, events.tofs_ns);
  const PulseEvents naive = naive_unpack(blocks.span());
  EXPECT_TRUE(in_any_order(naive) == in_any_order(events));
  on_every_target([&] {
    EXPECT_TRUE(sort_and_pack(events.pixels, events.tofs_ns) == blocks);
    PulseEvents fast;
    EXPECT_TRUE(unpack(blocks.span(), fast.pixels, fast.tofs_ns));
    EXPECT_TRUE(fast.pixels == naive.pixels && fast.tofs_ns == naive.tofs_ns);
  });
  return static_cast<double>(blocks.size()) / static_cast<double>(events.tofs_ns.size());
}

TEST(Sorting, KeepsEveryEventOfEveryWidthAndGivesTheSameBytesOnEveryCpu) {
  for (const size_t pixel_bits : {0, 1, 3, 8, 11, 16, 31, 32}) {
    for (const size_t tof_bits : {0, 1, 9, 24, 31, 32}) {
      for (const size_t count : {1, 255, 256, 257, 1500}) {
        SCOPED_TRACE(fmt::format("{} events of {} and {} bits", count, pixel_bits, tof_bits));
        expect_sorting_keeps(random_events(count, pixel_bits, tof_bits, count % 2 == 0));
      }
    }
  }
}

TEST(Sorting, TakesLittleMoreThanTheLeastBytesWhateverTheShape) {
  PulseEvents events = random_events(40'000, 15, 24, false);
  for (uint32_t& pixel : events.pixels) pixel %= 1U << 15;
  for (int32_t& tof : events.tofs_ns) tof = (tof & 0xffffff) - 1000;
  EXPECT_LT(expect_sorting_keeps(events), 3.35);
  events.pixels[7] = ~0U;
  events.tofs_ns[9] = INT32_MIN;
  EXPECT_LT(expect_sorting_keeps(events), 3.4) << "a wild id and a wild time";
  std::fill_n(events.pixels.begin() + 100, 20'000, 77);
  EXPECT_LT(expect_sorting_keeps(events), 2.6) << "a hot pixel";
  events.pixels.clear();
  events.tofs_ns[9] = 0;
  EXPECT_LT(expect_sorting_keeps(events), 1.5) << "a monitor";
  EXPECT_LT(expect_sorting_keeps(random_events(210'000, 16, 24, false)), 3.3) << "a large batch";
}

/// Times of up to 67 ms, as a readout makes them: the event's and the pulse's are each cut to ns.
PulseEvents ticked_events(size_t count, double period_ns, uint64_t pulse_tick) {
  PulseEvents events = random_events(count, 15, 26, false);
  const auto ns_of = [&](uint64_t tick) {
    return static_cast<int64_t>(static_cast<double>(tick) * period_ns);
  };
  for (int32_t& tof : events.tofs_ns) {
    const auto ticks = static_cast<uint64_t>((tof & 0x3ffffff) / period_ns);
    tof = static_cast<int32_t>(ns_of(pulse_tick + ticks) - ns_of(pulse_tick) - 5003);
  }
  return events;
}

TEST(Ticks, AreTakenOutWithoutLoss) {
  for (const double period_ns : {2.0, 25.0, 100.0, 1e9 / 88'052'500, 1e9 / 88'052'499}) {
    for (const uint64_t pulse_tick : {0, 12'345'678, 81'763'035}) {
      SCOPED_TRACE(fmt::format("{} ns from tick {}", period_ns, pulse_tick));
      PulseEvents events = ticked_events(20'000, period_ns, pulse_tick);
      PulseEvents unticked = ticked_events(20'000, 1, pulse_tick);
      const auto expect_saving = [&](const char* shape) {
        EXPECT_LT(expect_sorting_keeps(events),
                  expect_sorting_keeps(unticked) - std::floor(std::log2(period_ns)) / 8 + 0.11)
            << shape;
      };
      expect_round_trip(events);
      expect_saving("a bank");
      events.tofs_ns[9] += 1;
      events.tofs_ns[10] += 5;
      expect_saving("two times between ticks");
      events.pixels.clear();
      unticked.pixels.clear();
      expect_saving("a monitor");
    }
  }
}

TEST(Ticks, KeepTimesOfAnySize) {
  for (const int64_t period : {2LL, 3LL, 100LL, 65'537LL, 1LL << 30, 1LL << 31, (1LL << 32) - 1}) {
    PulseEvents events = random_events(700, 3, 32, false);
    for (int32_t& tof : events.tofs_ns)
      tof = static_cast<int32_t>(INT32_MIN + (tof & 1) * (UINT32_MAX / period * period));
    expect_round_trip(events);
    events = random_events(700, 3, 32, false);
    for (int32_t& tof : events.tofs_ns) tof = static_cast<int32_t>(tof / period * period);
    expect_round_trip(events);
    expect_sorting_keeps(events);
  }
  PulseEvents events = ticked_events(700, 1e9 / 88'052'500, 7);
  events.tofs_ns[1] = INT32_MIN;
  events.tofs_ns[699] = INT32_MAX;
  expect_round_trip(events);
}

TEST(Sorting, KeepsEveryEventOfManyPacketsHoweverTheyAreGrouped) {
  for (const size_t pixel_bits : {0, 3, 9, 16, 18, 32}) {
    for (const size_t tof_bits : {0, 9, 24, 31, 32}) {
      SCOPED_TRACE(fmt::format("{} and {} bits", pixel_bits, tof_bits));
      PulseEvents events = random_events(20'003, pixel_bits, tof_bits, false);
      // A hot pixel, which leaves the last groups all but empty.
      for (size_t at = 0; tof_bits == 9 && at < 19'800; ++at) events.pixels[at] = events.pixels[0];
      expect_sorting_keeps(events);
      std::vector<Bytes> parts;
      for (size_t at = 0, size = 1; at < events.pixels.size(); at += size, size = size * 3 + 1) {
        size = std::min(size, events.pixels.size() - at);
        parts.push_back(pack_plainly(std::span(events.pixels).subspan(at, size),
                                     std::span(events.tofs_ns).subspan(at, size)));
      }
      EXPECT_TRUE(sort_blocks(parts) == sort_and_pack(events.pixels, events.tofs_ns));
    }
  }
}

TEST(Sorting, PacksEventsThatComeInOrderOfTimeAtLeastAsWellThoughSomeDoNot) {
  for (const size_t count : {5000, 90'000, 400'000}) {
    for (const size_t pixel_bits : {1, 8, 16, 20}) {
      SCOPED_TRACE(fmt::format("{} events on {} bits", count, pixel_bits));
      PulseEvents events = random_events(count, pixel_bits, 24, false);
      const double in_no_order = expect_sorting_keeps(events);
      std::ranges::sort(events.tofs_ns);
      EXPECT_LT(expect_sorting_keeps(events), 1.02 * in_no_order);
      // As two packets of the same time, from different modules.
      std::ranges::rotate(events.tofs_ns, events.tofs_ns.begin() + std::ssize(events.tofs_ns) / 3);
      EXPECT_LT(expect_sorting_keeps(events), 1.02 * in_no_order);
    }
  }
}

TEST(Sorting, GivesAFullBatchTheBytesThatEarlierReleasesDid) {
  PulseEvents events;
  for (uint64_t at = 0, bits = 1; at < size_t{4} << 20; ++at) {
    bits = bits * 6364136223846793005 + 1442695040888963407;
    events.pixels.push_back(static_cast<uint32_t>(bits >> 46));
    events.tofs_ns.push_back(static_cast<int32_t>(bits >> 20 & 0xffffff));
  }
  EXPECT_EQ(checksum(sort_and_pack(events.pixels, events.tofs_ns).span()), 4697208687852175617U);
}

TEST(Blocks, AnyBitsAreAStair) {
  const PulseEvents events = random_events(256, 4, 20, false);
  const Bytes blocks = sort_and_pack(events.pixels, events.tofs_ns);
  std::vector<uint8_t> bytes(blocks.span().begin(), blocks.span().end());
  ASSERT_EQ(bytes[0], 0x12);
  for (const uint8_t fill : {0x00, 0x01, 0xff}) {
    std::fill(bytes.end() - ptrdiff_t{4} * bytes[12], bytes.end(), fill);
    PulseEvents fast;
    ASSERT_TRUE(unpack(bytes, fast.pixels, fast.tofs_ns));
    EXPECT_EQ(in_any_order(fast), in_any_order(naive_unpack(bytes)));
  }
  bytes[13] = 17;
  EXPECT_FALSE(index_blocks(bytes));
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
