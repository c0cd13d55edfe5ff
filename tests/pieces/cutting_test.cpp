#include "storage/pieces/cutting.hpp"

#include <gtest/gtest.h>

#include <random>

#include "formats/log_slicing.hpp"
#include "model/shares/share_set.hpp"

namespace halvard::pieces {
namespace {

/// Each block is one byte, which is its number.
log::Entry numbered_blocks(uint32_t first, uint32_t count) {
  std::string body;
  log::Entry entry;
  for (uint32_t block = 0; block < count; ++block) {
    body.push_back(static_cast<char>(first + block));
    entry.block_ends.push_back(block + 1);
  }
  entry.body = Bytes::copy_of(body);
  return entry;
}

TEST(Cutting, AShareHasTheBlocksThatItWouldHaveInlineHoweverTheBatchWasCut) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 5000; ++round) {
    std::vector<Listed> pieces(1 + random() % 8);
    std::vector<log::Entry> entries;
    uint32_t total = 0;
    for (Listed& piece : pieces) {
      piece.blocks = random() % 3 == 0 ? 0 : static_cast<uint32_t>(random() % 12);
      entries.push_back(numbered_blocks(std::exchange(total, total + piece.blocks), piece.blocks));
    }
    log::Entry whole = numbered_blocks(0, total);
    whole.phase = log::with_width(random(), random() % 2 == 0 ? 0 : random() % 24);
    log::Slice slice{.share_count = static_cast<uint32_t>(1 + random() % 20)};
    for (Share share; share.value < slice.share_count; ++share) {
      if (random() % 2 == 0) slice.shares.push_back(share);
    }

    std::vector<std::vector<Bytes>> runs(slice.shares.size());
    for (const Portion& portion : portions_of(pieces, whole.phase, slice)) {
      const std::vector<Bytes> parts = cut_ranges(entries[portion.stripe], portion.ranges);
      ASSERT_EQ(parts.size(), portion.parts.size());
      for (size_t run = 0; run < parts.size(); ++run)
        runs[portion.parts[run]].push_back(parts[run]);
    }
    const std::vector<Bytes> inline_parts = log::cut(whole, slice).parts;
    for (size_t part = 0; part < runs.size(); ++part) {
      ASSERT_EQ(Bytes::join(runs[part]), total == 0 ? Bytes() : inline_parts.at(part)) << round;
    }
  }
}

TEST(Cutting, TheSharesWithinTheWidthHaveEveryBlockOnceAndTheOthersNone) {
  std::mt19937_64 random(2);
  for (int round = 0; round < 2000; ++round) {
    log::Entry entry = numbered_blocks(0, 1 + random() % 40);
    const auto width = static_cast<uint16_t>(random() % 24);
    entry.phase = log::with_width(random(), width);
    const auto count = static_cast<uint32_t>(1 + random() % 20);
    std::vector<Bytes> parts = log::cut(entry, {count, ShareSet::all(1, count).shares}).parts;
    ASSERT_EQ(Bytes::join(parts), entry.body) << round;
    parts.resize(width == 0 ? count : std::min<uint32_t>(width, count));
    ASSERT_EQ(Bytes::join(parts), entry.body) << round;
  }
}

TEST(Cutting, RangesThatOverlapGoBackOrPassTheEndGiveNothing) {
  const log::Entry entry = numbered_blocks(0, 4);
  using Ranges = std::vector<BlockRange>;
  EXPECT_EQ(cut_ranges(entry, Ranges{{0, 2}, {2, 2}, {3, 4}}).size(), 3U);
  for (const Ranges& ranges : {Ranges{{0, 2}, {1, 3}}, Ranges{{2, 1}}, Ranges{{0, 5}}}) {
    EXPECT_TRUE(cut_ranges(entry, ranges).empty());
  }
}

}  // namespace
}  // namespace halvard::pieces
