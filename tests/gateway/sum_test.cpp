#include "serve/pictures/sum.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "gateway/toy.hpp"
#include "serve/pictures/picture.hpp"
#include "serve/pictures/region.hpp"

namespace halvard::gateway {
namespace {

/// Frames in which some windows come partial, and are corrected up to many windows later.
class Story {
 public:
  std::shared_ptr<const Delta> next() {
    uint64_t window = truth_.size();
    if (!open_.empty() && random_() % 4 == 0) {
      window = *std::next(open_.begin(), static_cast<ptrdiff_t>(random_() % open_.size()));
    }
    const bool complete = random_() % 5 != 0;
    open_.insert(window);
    if (complete) open_.erase(window);
    std::map<uint32_t, uint64_t> bins;
    // Sparse and dense pages, and counts of every width.
    for (size_t left = random_() % 2 == 0 ? 20 : 5000; left > 0; --left) {
      bins[random_() % kToyPixels] += left % 100 == 0 ? random_() : 1;
    }
    const uint64_t most = std::array<uint64_t, 4>{1, 16, 256, 70000}[random_() % 4];
    for (uint32_t bin = 0; most > 1 && bin < kToyPixels / 2; ++bin) bins[bin] += random_() % most;
    for (const auto& [bin, count] : bins) truth_[window][bin] += count;
    return delta_of(frame_commit(++seq_, window, complete), {{counts_of(1, kToyPixels, bins)}},
                    toy().settings);
  }

  uint64_t windows() const { return truth_.size(); }

  std::vector<uint64_t> bins(uint64_t begin, uint64_t end) const {
    std::vector<uint64_t> sum(kToyPixels);
    for (uint64_t window = begin; window < end; ++window) {
      for (const auto& [bin, count] : truth_.at(window)) sum[bin] += count;
    }
    return sum;
  }

  void expect(Sum& sum, uint64_t begin, uint64_t end, bool windows_due = false) const {
    const Summed& summed = sum.summed();
    Cells cells{plan_tiles(toy(), {}, summed.spec)};
    reduce(summed, cells);
    ASSERT_EQ(cells.values, bins(begin, end));
    EXPECT_EQ(summed.extent.begin, Pulse{6 * begin});
    EXPECT_EQ(summed.extent.end, Pulse{6 * end});
    EXPECT_EQ(summed.extent.exposure.pulses, 6 * (end - begin));
    EXPECT_EQ(summed.extent.exposure.charge_uah, 3 * (end - begin));
    EXPECT_EQ(summed.extent.complete,
              !windows_due && open_.lower_bound(begin) == open_.lower_bound(end));
  }

 private:
  std::mt19937 random_{3};
  uint64_t seq_ = 0;
  std::map<uint64_t, std::map<uint32_t, uint64_t>> truth_;
  std::set<uint64_t> open_;
};

Sum image_sum(const Span& span) {
  return {toy().settings.histograms[0], kToyPixels, span};
}

TEST(Sum, EveryKindHoldsExactlyItsWindowsThroughCorrections) {
  Story story;
  Sum newest = image_sum({});
  Sum sliding = image_sum({.number = 30});
  Sum range = image_sum({.kind = Span::Kind::kRange, .from = {13}, .to = {120}});
  Sum clear = image_sum({.kind = Span::Kind::kRange, .from = {36}});
  for (int frame = 0; frame < 120 && !HasFailure(); ++frame) {
    const auto delta = story.next();
    for (Sum* sum : {&newest, &sliding, &range, &clear}) sum->add(delta);
    const uint64_t end = story.windows();
    story.expect(newest, end - 1, end);
    story.expect(sliding, end - std::min<uint64_t>(end, 5), end);
    if (end > 6) story.expect(clear, 6, end);
    if (end > 3) story.expect(range, 3, std::min<uint64_t>(end, 20), end < 20);
  }
  EXPECT_TRUE(range.settled());
}

TEST(Sum, NamesARunOnlyIfThatHoldsAllItsPulses) {
  Sum sum = image_sum({.kind = Span::Kind::kRange, .to = {24}});
  std::vector<std::string> names{sum.summed().extent.name()};
  uint64_t window = 0;
  for (const RunId run : {RunId{4}, RunId{4}, kNoRun, RunId{5}}) {
    Commit commit = frame_commit(window + 1, window, true);
    commit.frame.value().window.run = run;
    sum.add(delta_of(commit, {}, toy().settings));
    names.push_back(sum.summed().extent.name());
    ++window;
  }
  const std::vector<std::string> expected{"no-pulses-partial", "run-4-pulses-0-5-partial",
                                          "run-4-pulses-0-11-partial", "pulses-0-17-partial",
                                          "runs-4-5-pulses-0-23"};
  EXPECT_EQ(names, expected);
}

TEST(Sum, LeavesOutTheWindowsAndChargeOfAnotherBinning) {
  Settings rebinned = toy().settings;
  rebinned.version = 2;
  rebinned.histograms[1].id = 3;
  Sum sum(rebinned.histograms[1], 200, {.kind = Span::Kind::kRange});
  Commit later = frame_commit(2, 1, true);
  later.frame.value().window.settings_version = 2;
  sum.add(delta_of(frame_commit(1, 0, false), {{counts_of(2, 200, {{5, 100}})}}, toy().settings));
  sum.add(delta_of(later, {{counts_of(3, 200, {{5, 7}})}}, rebinned));
  sum.add(delta_of(frame_commit(3, 0, true), {{counts_of(2, 200, {{5, 100}})}}, rebinned));
  uint64_t count = 0;
  sum.summed().bins.add_to(5, {&count, 1});
  EXPECT_EQ(count, 7);
  EXPECT_EQ(sum.summed().extent.begin, Pulse{6});
  EXPECT_EQ(sum.summed().extent.exposure.charge_uah, 3);
}

TEST(Sum, CarriesBetweenTheHalvesOfItsCounts) {
  // A dense page of small counts takes bins past 2^31 and 2^32, and back.
  std::vector<uint64_t> before(kToyPixels, (uint64_t{1} << 32) - 2);
  before[1] = (uint64_t{1} << 31) - 1;
  Summed summed = image_of(before);
  std::map<uint32_t, uint64_t> more;
  std::vector<uint64_t> after = before;
  for (uint32_t bin = 0; bin < kToyPixels; ++bin) after[bin] += more[bin] = bin % 4;
  const Delta delta{.counts = {counts_of(1, kToyPixels, more)}};
  Cells cells{plan_tiles(toy(), {}, summed.spec)};
  delta.add_to(1, summed.bins);
  reduce(summed, cells);
  EXPECT_EQ(cells.values, after);
  delta.subtract_from(1, summed.bins);
  reduce(summed, cells);
  EXPECT_EQ(cells.values, before);
}

TEST(Region, CountsEachWindowThroughCorrections) {
  const std::vector<BinRun> runs{{10, 20}, {4000, 8300}, {9200, kToyPixels}};
  Story story;
  RegionCounts region(1, runs);
  std::map<Pulse, std::vector<std::shared_ptr<const Delta>>> windows;
  for (int frame = 0; frame < 150; ++frame) {
    const auto delta = story.next();
    windows[delta->begin].push_back(delta);
    region.update(windows[delta->begin]);
  }
  const Json points = region.describe(0, RegionCounts::kWindows)["windows"];
  ASSERT_EQ(points.size(), windows.size());
  EXPECT_EQ(region.describe(0, 50)["windows"], Json(points.end() - 50, points.end()));
  for (const Json& point : points) {
    const uint64_t window = point["first_pulse"].get<uint64_t>() / 6;
    const std::vector<uint64_t> bins = story.bins(window, window + 1);
    uint64_t expected = 0;
    for (const BinRun& run : runs) {
      for (uint32_t bin = run.begin; bin < run.end; ++bin) expected += bins[bin];
    }
    EXPECT_EQ(point["counts"], expected);
  }
}

}  // namespace
}  // namespace halvard::gateway
