#include <random>
#include <thread>

#include "compute/fold/bins.hpp"
#include "compute/fold/totals.hpp"
#include "fold/naive.hpp"

namespace halvard::fold_testing {
namespace {

constexpr uint32_t kSize = 2 * bins::kPageBins + 1234;

/// Each page gets its own density and width of counts, and a few far larger counts.
PlainCounts random_counts(std::mt19937_64& random, size_t most_bits) {
  PlainCounts counts{{random() % 100, 1, 2, 3}};
  PlainHistogram& histogram = counts.histograms[static_cast<HistogramId>(1 + random() % 5 / 4)];
  histogram = {kSize, random() % 100, random() % 100};
  for (uint32_t first = 0; first < kSize; first += bins::kPageBins) {
    const uint64_t spacing = 1ULL << random() % 4 * 4;
    const size_t bits = 1 + random() % most_bits;
    for (uint32_t bin = first; bin < std::min(first + bins::kPageBins, kSize); ++bin) {
      const uint64_t count = random() >> (64 - (random() % 200 == 0 ? most_bits : bits));
      if (random() % spacing == 0 && count > 0) histogram.bins[bin] = count;
    }
  }
  return counts;
}

template <class Test>
void with_random_parts(Test test) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::array<size_t, 6> widths{2, 5, 8, 14, 36, 60};
    std::vector<Counts> parts;
    PlainCounts sum;
    for (uint64_t count = seed % 7; count > 0; --count) {
      const PlainCounts part = random_counts(random, widths.at(seed % widths.size()));
      parts.push_back(encoded(part));
      sum += part;
    }
    on_every_target([&] { test(parts, sum); });
  }
}

Totals totals_of(const std::vector<Counts>& parts) {
  Totals totals;
  for (const Counts& part : parts) EXPECT_TRUE(totals.add(part));
  return totals;
}

Counts one_bin(uint32_t size, uint32_t bin, uint64_t count) {
  return encoded({{count}, {{1, {size, count, 0, {{bin, count}}}}}});
}

TEST(Merge, AgreesWithPlainSums) {
  with_random_parts([](const std::vector<Counts>& parts, const PlainCounts& sum) {
    EXPECT_TRUE(same(merge(parts), sum));
  });
}

TEST(Merge, OfOnePartCopiesNoBins) {
  const Counts part = one_bin(kSize, 7, 3);
  EXPECT_EQ(merge({&part, 1}).value_or(Counts()).histograms.at(0).bins.data(),
            part.histograms[0].bins.data());
}

TEST(Totals, GiveTheSameBytesHoweverTheyWereReached) {
  with_random_parts([](const std::vector<Counts>& parts, const PlainCounts& sum) {
    const Bytes expected = encode(encoded(sum));
    EXPECT_TRUE(encode(totals_of(parts).to_counts()) == expected);
    EXPECT_TRUE(encode(totals_of({merge(parts).value_or(Counts())}).to_counts()) == expected);
  });
}

TEST(Totals, ReadAnyStretchAsDoesAddTo) {
  with_random_parts([](const std::vector<Counts>& parts, PlainCounts sum) {
    constexpr uint32_t kFirst = 1001;
    std::vector<uint64_t> expected(2 * kSize);
    for (const auto& [bin, count] : sum.histograms[1].bins) {
      if (bin >= kFirst) expected[bin - kFirst] = count;
    }
    std::vector<uint64_t> read(expected.size(), 99);
    totals_of(parts).read(1, kFirst, read);
    EXPECT_EQ(read, expected);
    std::vector<uint64_t> added(expected.size());
    for (const Counts& part : parts) {
      EXPECT_TRUE(part.histograms[0].id != 1 || bins::add_to(part.histograms[0], kFirst, added));
    }
    EXPECT_EQ(added, expected);
  });
}

TEST(Totals, ABinPasses32Bits) {
  const Totals totals = totals_of(std::vector(5000, one_bin(kSize, 4100, 1'000'003)));
  EXPECT_TRUE(same(totals.to_counts(), plain(one_bin(kSize, 4100, 5'000'015'000))));
}

TEST(Totals, ACopyOnAnotherThreadKeepsItsCounts) {
  Totals totals = totals_of({one_bin(kSize, 5, 1000)});
  const Counts more = one_bin(kSize, 5, 300);
  std::thread reader(
      [copy = totals] { EXPECT_TRUE(same(copy.to_counts(), plain(one_bin(kSize, 5, 1000)))); });
  for (int count = 0; count < 100; ++count) EXPECT_TRUE(totals.add(more));
  reader.join();
  EXPECT_TRUE(same(totals.to_counts(), plain(one_bin(kSize, 5, 31'000))));
}

void expect_refused(const std::vector<Counts>& parts) {
  EXPECT_FALSE(merge(parts));
  Totals totals;
  EXPECT_FALSE(std::ranges::all_of(parts, [&](const Counts& part) { return totals.add(part); }));
}

TEST(Counts, EachKindOfDamageIsRefused) {
  const Counts sound = one_bin(kSize, 5000, 3);
  const Bytes bytes = sound.histograms[0].bins;
  const auto with_bins = [&](const Bytes& damaged) {
    Counts counts = sound;
    counts.histograms[0].bins = damaged;
    return counts;
  };
  for (size_t size = 1; size < bytes.size(); ++size)
    expect_refused({with_bins(bytes.slice(0, size))});
  for (size_t at = 0; at < sizeof(bins::PageHeader); ++at) {
    std::vector<uint8_t> damaged(bytes.span().begin(), bytes.span().end());
    damaged[at] += 3;
    expect_refused({with_bins(Bytes(damaged))});
  }
  expect_refused({with_bins(Bytes::join(std::array{bytes, bytes}))});
  expect_refused({one_bin(~0U, 0, 1)});
}

TEST(Counts, ASumHasTheGreatestSizeOfItsParts) {
  const Counts shorter = one_bin(6000, 5000, 3);
  const Counts longer = one_bin(kSize, kSize - 1, 2);
  for (const auto& parts : {std::vector{shorter, longer}, std::vector{longer, shorter}}) {
    Totals totals;
    for (const Counts& part : parts) ASSERT_TRUE(totals.add(part));
    for (const Counts& sum : {merge(parts).value(), totals.to_counts()}) {
      ASSERT_EQ(sum.histograms.at(0).size, kSize);
      std::vector<uint64_t> found(kSize);
      ASSERT_TRUE(bins::add_to(sum.histograms[0], 0, found));
      EXPECT_EQ(found[5000], 3);
      EXPECT_EQ(found.back(), 2);
    }
  }
}

TEST(Counts, ABinBeyondTheSizeIsRefusedInEveryWidth) {
  for (const uint32_t size : {1U, 1000U, 2048U, 3500U}) {
    for (const uint64_t count : {1ULL, 10ULL, 200ULL, 50'000ULL, 1ULL << 31, 1ULL << 60}) {
      PlainCounts counts{{}, {{1, {size + 1}}}};
      for (uint32_t bin = 0; bin <= size; ++bin) counts.histograms[1].bins[bin] = count;
      Counts part = encoded(counts);
      EXPECT_TRUE(same(merge({&part, 1}), counts));
      part.histograms[0].size = size;
      expect_refused({part});
    }
  }
}

}  // namespace
}  // namespace halvard::fold_testing
