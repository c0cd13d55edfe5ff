#include "system/storm.hpp"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/planted.hpp"

namespace halvard::system {
namespace {

class Storms : public testing::TestWithParam<uint64_t> {};

TEST_P(Storms, KeepEveryPromise) {
  constexpr uint64_t kSeeds = 40;
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> faults;
  uint64_t gave_way = 0;
  uint64_t partial_frames = 0;
  for (uint64_t seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    const StormOutcome outcome = run_storm(seed);
    EXPECT_EQ(outcome.violations, std::vector<std::string>{}) << "run `storm_main " << seed << "`";
    for (const auto& [kind, count] : outcome.faults) faults[kind] += count;
    gave_way += outcome.gave_way;
    partial_frames += outcome.partial_frames;
  }
  // These two are drawn too seldom to hit every role in each batch.
  uint64_t slowed = 0;
  uint64_t reset = 0;
  for (const std::string role :
       {"source", "ingest", "log", "worker", "node", "merger", "root", "gateway", "archiver"}) {
    for (const char* kind : {"kill ", "pause ", "cut "}) {
      EXPECT_GT(faults[kind + role], 0U) << kind << role << " never fired";
    }
    slowed += faults["slow " + role];
    reset += faults["reset " + role];
  }
  EXPECT_GT(slowed, 0U);
  EXPECT_GT(reset, 0U);
  for (const char* kind : {"wipe log", "fill disk", "slow disk", "stop etcd", "power all"}) {
    EXPECT_GT(faults[kind], 0U) << kind << " never fired";
  }
  EXPECT_GT(gave_way, 0U) << "background work never gave way to a backlog";
  EXPECT_GT(partial_frames, 0U);
}

INSTANTIATE_TEST_SUITE_P(Batch, Storms, testing::Range<uint64_t>(0, 6));

TEST(Storm, KeepsEveryPromiseThoughOperatorsMeddle) {
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> done;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const StormOutcome outcome = run_storm(seed, Crowd::kMeddling);
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << "run `storm_main " << seed << " --meddling`";
    for (const auto& [kind, count] : outcome.faults) done[kind] += count;
  }
  for (const char* deed : {"start", "stop", "rebin", "remove", "sign off", "close", "drain",
                           "spoil", "timing gap", "declared loss"}) {
    EXPECT_GT(done[deed], 0U) << deed << " never happened";
  }
}

TEST(Storm, KeepsEveryPromiseThoughFaultsLinger) {
  spdlog::set_level(spdlog::level::off);
  const StormOutcome outcome = run_storm(0, Crowd::kLingering);
  EXPECT_FALSE(outcome.faults.empty());
  EXPECT_EQ(outcome.violations, std::vector<std::string>{}) << "run `storm_main 0 --lingering`";
}

TEST(Storm, KeepsEveryPromiseThoughTheNetworkSaturates) {
  spdlog::set_level(spdlog::level::off);
  uint64_t narrowed = 0;
  for (uint64_t seed = 0; seed < 15; ++seed) {
    StormOutcome outcome = run_storm(seed, Crowd::kNarrow);
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << "run `storm_main " << seed << " --narrow`";
    narrowed += outcome.faults["narrow log"];
  }
  EXPECT_GT(narrowed, 0U);
}

TEST(Storm, KeepsEveryPromiseThoughPortsAreFull) {
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> faults;
  for (uint64_t seed = 0; seed < 15; ++seed) {
    const StormOutcome outcome = run_storm(seed, Crowd::kFull);
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << "run `storm_main " << seed << " --full`";
    for (const auto& [kind, count] : outcome.faults) faults[kind] += count;
  }
  for (const std::string role : {"source", "ingest", "log", "node", "root", "archiver"}) {
    EXPECT_GT(faults["full port " + role], 0U) << role << " never found its port full";
  }
}

TEST(Storm, KeepsEveryPromiseThoughTimingRestartsAndWindowsAreHuge) {
  spdlog::set_level(spdlog::level::off);
  double parts = 0;
  for (uint64_t seed = 0; seed < 24; ++seed) {
    StormOutcome outcome = run_storm(seed, Crowd::kRestarting);
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << "run `storm_main " << seed << " --restarting`";
    EXPECT_EQ(outcome.faults["timing restart"], 1U) << seed;
    parts += outcome.window_parts;
  }
  EXPECT_GT(parts, 1000);
}

TEST(Storm, KeepsTwoCopiesThoughRunsAreDeletedAndDisksAndHostsChange) {
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> done;
  for (uint64_t seed = 0; seed < 6; ++seed) {
    const StormOutcome outcome = run_storm(seed, Crowd::kKeeping);
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << "run `storm_main " << seed << " --keeping`";
    for (const auto& [kind, count] : outcome.faults) done[kind] += count;
  }
  for (const char* deed :
       {"delete", "change of hosts", "empty etcd", "empty log disk", "old log disk",
        "empty archive", "old archive", "recount", "recount of a deleted run"}) {
    EXPECT_GT(done[deed], 0U) << deed << " never happened";
  }
}

TEST(Storm, KeepsEventsInTwoRacksThoughRacksAreSplitOffAndLost) {
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> done;
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const StormOutcome outcome = run_storm(seed, Crowd::kRacks);
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << "run `storm_main " << seed << " --racks`";
    for (const auto& [kind, count] : outcome.faults) done[kind] += count;
  }
  for (const char* deed : {"split rack", "power rack", "power host", "lose rack", "lose host"}) {
    EXPECT_GT(done[deed], 0U) << deed << " never happened";
  }
}

TEST(Storm, MakesSecondCopiesWhileHostsAreLostOrFillUpForGood) {
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> done;
  for (uint64_t seed = 0; seed < 3; ++seed) {
    const StormOutcome outcome = run_storm(seed, Crowd::kLasting);
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << "run `storm_main " << seed << " --lasting`";
    for (const auto& [kind, count] : outcome.faults) done[kind] += count;
  }
  for (const char* deed : {"room in one rack", "lose host", "full archive", "full host",
                           "restart archiver", "recount"}) {
    EXPECT_GT(done[deed], 0U) << deed << " never happened";
  }
}

TEST(Storm, HealsWhileWholeHostsAreLostAndReturn) {
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> done;
  for (uint64_t seed = 0; seed < 2; ++seed) {
    const StormOutcome outcome = run_storm(seed, Crowd::kHealing);
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << "run `storm_main " << seed << " --healing`";
    for (const auto& [kind, count] : outcome.faults) done[kind] += count;
  }
  for (const char* deed :
       {"lose whole host", "return", "move root", "move node", "hand on", "recount"}) {
    EXPECT_GT(done[deed], 0U) << deed << " never happened";
  }
}

TEST(Storm, ExpiresOnlyWhatIsDueWhileHostsAreLostAndReturn) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 3; seed < 5; ++seed) {
    StormOutcome outcome = run_storm(seed, Crowd::kExpiring);
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << "run `storm_main " << seed << " --expiring`";
    for (const char* deed : {"lose whole host", "expired run", "hand on", "recount"}) {
      EXPECT_GT(outcome.faults[deed], 0U) << deed << " never happened";
    }
  }
}

TEST(Storm, ASeedRepeatsItsRun) {
  EXPECT_EQ(run_storm(7).fingerprint, run_storm(7).fingerprint);
}

/// Whether, with `bug` switched on, some storm ends with a violation that contains `symptom`.
bool is_caught(Bug bug, std::string_view symptom, Crowd crowd = Crowd::kPlain) {
  spdlog::set_level(spdlog::level::off);
  planted_bug = bug;
  bool caught = false;
  for (uint64_t seed = 0; seed < 400 && !caught; ++seed) {
    caught = std::ranges::any_of(
        run_storm(seed, crowd).violations,
        [&](const std::string& violation) { return violation.find(symptom) != std::string::npos; });
  }
  planted_bug = Bug::kNone;
  return caught;
}

TEST(PlantedBug, ARootThatIgnoresUnsavedSummariesIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kUnsavedSummariesIgnored, "two different commits"));
}

TEST(PlantedBug, BinsThatAreNotFoldedAgainAreCaught) {
  EXPECT_TRUE(is_caught(Bug::kBinsNotFoldedAgain, "is complete with the wrong bins"));
}

TEST(PlantedBug, ARunFinishedBeforeItsBinsAreSavedIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kRunFinishedBeforeItsBins, "has the wrong bins"));
}

TEST(PlantedBug, AQuorumWithTwoMembersInARackIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kQuorumInOneRack, "in fewer than 2 racks", Crowd::kRacks));
}

TEST(PlantedBug, APieceListedOnOneRacksWordIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kPieceInOneRack, "in fewer than 2 racks", Crowd::kRacks));
}

TEST(PlantedBug, AnIdleQuorumThatNeverMovesBackIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kIdleQuorumKept, "a complaint outlived the storm", Crowd::kRacks));
}

TEST(PlantedBug, ALogTrimmedOnTheWordOfOneRacksArchivesIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kArchivedInOneRack, "in fewer than 2 racks", Crowd::kHealing));
}

TEST(PlantedBug, ADeltaAddedTwiceIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kDeltaAddedTwice, "has too many events"));
}

TEST(PlantedBug, AReplayFromTheWrongOffsetIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kReplayFromWrongOffset, "the workers' totals differ"));
}

}  // namespace
}  // namespace halvard::system
