#include "serve/pictures/dense_bins.hpp"

#include <gtest/gtest.h>

#include <random>

#include "compute/fold/bins.hpp"

namespace halvard::gateway {
namespace {

TEST(DenseBins, EqualPlainSumsThroughAnyChangesAtEveryWidth) {
  constexpr uint32_t kSize = 3 * bins::kPageBins - 5;
  std::mt19937_64 random(1);
  for (int round = 0; round < 40; ++round) {
    DenseBins dense(kSize);
    std::vector<uint64_t> plain(kSize);
    std::vector<std::pair<HistogramCounts, std::vector<uint64_t>>> added;
    // Each starts just below the end of some width.
    const uint64_t start = std::array<uint64_t, 3>{0, 65'530, (1ULL << 32) - 6}.at(round % 3);
    for (int step = 0; step < 60; ++step) {
      if (!added.empty() && random() % 3 == 0) {
        const auto gone = added.begin() + static_cast<ptrdiff_t>(random() % added.size());
        dense.subtract({gone->first});
        std::ranges::transform(plain, gone->second, plain.begin(), std::minus());
        added.erase(gone);
      } else {
        const uint64_t one_in = uint64_t{1} << (random() % 3 * 4);
        const uint64_t below = uint64_t{2} << (random() % 20 == 0 ? 20 : random() % 8);
        std::vector<uint64_t> counts(kSize, step == 0 ? start : 0);
        bins::Writer writer;
        for (uint32_t bin = 0; bin < kSize; ++bin) {
          if (step > 0 && random() % one_in == 0) counts[bin] = random() % below;
          writer.add(bin, counts[bin]);
          plain[bin] += counts[bin];
        }
        added.emplace_back(HistogramCounts{.size = kSize, .bins = writer.finish()}, counts);
        dense.add({added.back().first});
      }
      if (random() % (1 + round) != 0 && step != 59) continue;
      const size_t first = random() % 100;
      std::vector<uint64_t> read(kSize - first);
      dense.add_to(first, read);
      ASSERT_TRUE(std::ranges::equal(read, std::span(plain).subspan(first)))
          << round << " " << step;
    }
  }
}

}  // namespace
}  // namespace halvard::gateway
