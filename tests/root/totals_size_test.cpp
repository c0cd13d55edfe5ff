#include <gtest/gtest.h>

#include <random>

#include "compute/fold/bins.hpp"
#include "model/instrument/validate.hpp"
#include "runtime/message.hpp"

namespace halvard::root {
namespace {

// Final totals, a checkpoint and an audit's sum are each one message. Pages are encoded one by one,
// so the worst page tells what the most bins can come to.
TEST(ARunsTotals, FitOneMessageAtTheLimitOfBins) {
  // Two days of 120 M events/s, in every one of the histograms.
  constexpr uint64_t kMostCounts = uint64_t{120'000'000} * 2 * 86'400 * kMaxHistograms;
  constexpr size_t kPages = bins::pages_for(kMaxTotalBins);
  constexpr size_t kHugeBinsInAPage = (kMostCounts >> 32) / kPages + 1;

  std::mt19937_64 random(1);
  size_t worst_page = 0;
  for (int width = 1; width <= 32; ++width) {
    bins::Writer writer;
    for (uint32_t bin = 0; bin < bins::kPageBins; ++bin) {
      writer.add(bin, bin < kHugeBinsInAPage ? uint64_t{1} << 32 : random() >> (64 - width));
    }
    worst_page = std::max(worst_page, writer.finish().size());
  }
  EXPECT_GE(worst_page, bins::kPageBins * sizeof(uint32_t));
  EXPECT_LT(worst_page * kPages, kMaxMessageBytes * 7 / 8);
}

}  // namespace
}  // namespace halvard::root
