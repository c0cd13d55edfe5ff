#include "pipeline/frames/run_totals.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

#include "compute/fold/bins.hpp"
#include "runtime/message.hpp"

namespace halvard {
namespace {

constexpr uint32_t kBins = 1U << 20;
constexpr uint32_t kRuns = 100;

RunId run_id(uint32_t number) {
  return RunId{number + 1};
}

/// One peak in each page, which is enough to make all its bins wide.
Counts peaks(uint64_t height) {
  bins::Writer writer;
  for (uint32_t bin = 0; bin < kBins; bin += bins::kPageBins) writer.add(bin, height);
  const uint64_t events = height * bins::pages_for(kBins);
  return {{.saved = events}, {{1, kBins, events, 0, writer.finish()}}};
}

size_t heap_bytes() {
  const struct mallinfo2 heap = ::mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

TEST(RunTotals, OfManyWaitingRunsTakeLittleMemoryAndStayExact) {
  const size_t before = heap_bytes();
  RunTotals totals;
  for (uint32_t run = 0; run < kRuns; ++run) ASSERT_TRUE(totals.add(run_id(run), peaks(300 + run)));
  EXPECT_LT(heap_bytes(), before + (size_t{50} << 20));

  for (uint32_t run = 0; run < kRuns; ++run) ASSERT_TRUE(totals.add(run_id(run), peaks(7)));
  const std::map<RunId, Counts> all = totals.to_counts();
  ASSERT_EQ(all.size(), kRuns);
  for (uint32_t run = 0; run < kRuns; ++run) {
    Totals expected;
    ASSERT_TRUE(expected.add(peaks(307 + run)));
    EXPECT_EQ(encode(all.at(run_id(run))), encode(expected.to_counts()));
    EXPECT_EQ(encode(totals.copy_of(run_id(run)).to_counts()), encode(expected.to_counts()));
    totals.erase(run_id(run));
    EXPECT_FALSE(totals.contains(run_id(run)));
  }
}

TEST(RunTotals, OfRunsThatWaitAreFullAtTheStatedLimitUntilOneFinishes) {
  bins::Writer writer;
  for (uint32_t bin = 0; bin < kBins; ++bin) writer.add(bin, 100'000);
  const uint64_t events = uint64_t{100'000} * kBins;
  const Counts full{{.saved = events}, {{1, kBins, events, 0, writer.finish()}}};
  const size_t before = heap_bytes();
  RunTotals totals;
  for (uint32_t run = 0; run < 10 * kRuns && !totals.is_full(); ++run)
    ASSERT_TRUE(totals.add(run_id(run), full));
  ASSERT_TRUE(totals.is_full());
  size_t bytes = 0;
  for (const Bytes& part : encode_rope(totals.to_counts())) bytes += part.size();
  EXPECT_GE(bytes, RunTotals::kMaxPackedBytes);
  EXPECT_LT(heap_bytes(), before + RunTotals::kMaxPackedBytes + (size_t{64} << 20));
  totals.erase(run_id(0));
  EXPECT_FALSE(totals.is_full());
}

}  // namespace
}  // namespace halvard
