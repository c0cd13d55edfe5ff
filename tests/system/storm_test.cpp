#include "system/storm.hpp"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/planted.hpp"

namespace halvard::system {
namespace {

class Storms : public testing::TestWithParam<uint64_t> {};

TEST_P(Storms, KeepEveryPromise) {
  constexpr uint64_t kSeeds = 40;
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> faults;
  uint64_t partial_frames = 0;
  for (uint64_t seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const StormOutcome outcome = run_storm(seed);
    EXPECT_EQ(outcome.violations, std::vector<std::string>{}) << "run `storm_main " << seed << "`";
    for (const auto& [kind, count] : outcome.faults) faults[kind] += count;
    partial_frames += outcome.partial_frames;
  }
  for (const char* role :
       {"source", "ingest", "log", "worker", "node", "merger", "root", "gateway"}) {
    for (const char* kind : {"kill ", "pause ", "cut "}) {
      EXPECT_GT(faults[std::string(kind) + role], 0U) << kind << role << " never fired";
    }
  }
  EXPECT_GT(partial_frames, 0U);
}

INSTANTIATE_TEST_SUITE_P(Batch, Storms, testing::Range<uint64_t>(0, 6));

TEST(Storm, SeedsThatOnceFailedPass) {
  for (const uint64_t seed : {337, 590, 859}) {
    EXPECT_EQ(run_storm(seed).violations, std::vector<std::string>{}) << seed;
  }
}

TEST(Storm, ASeedRepeatsItsRun) {
  EXPECT_EQ(run_storm(7).fingerprint, run_storm(7).fingerprint);
}

/// The first violation that the storms find with `bug` switched on.
std::string caught(Bug bug) {
  spdlog::set_level(spdlog::level::off);
  planted_bug = bug;
  std::vector<std::string> violations;
  for (uint64_t seed = 0; seed < 400 && violations.empty(); ++seed) {
    violations = run_storm(seed).violations;
  }
  planted_bug = Bug::kNone;
  return violations.empty() ? "nothing" : violations.front();
}

TEST(PlantedBug, ADeltaAddedTwiceIsCaught) {
  EXPECT_TRUE(caught(Bug::kDeltaAddedTwice).starts_with("frame"));
}

TEST(PlantedBug, APublishBeforeItsCommitIsCaught) {
  EXPECT_NE(caught(Bug::kPublishBeforeCommit), "nothing");
}

TEST(PlantedBug, AReplayFromTheWrongOffsetIsCaught) {
  EXPECT_EQ(caught(Bug::kReplayFromWrongOffset), "the workers' totals differ from the root's");
}

}  // namespace
}  // namespace halvard::system
