#include "system/storm.hpp"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/planted.hpp"

namespace halvard::system {
namespace {

/// How to repeat a storm.
std::string advice(uint64_t seed, std::string_view option, uint32_t copies) {
  return fmt::format("run `storm_main {}{}{}`", seed, option, copies == 3 ? " --three" : "");
}

/// By batch, and by the copies of a piece.
class Storms : public testing::TestWithParam<std::tuple<uint64_t, uint32_t>> {};
/// By the copies of a piece.
class Storm : public testing::TestWithParam<uint32_t> {};
class PlantedBugInStorms : public Storm {
 protected:
  /// Whether, with `bug` switched on, some storm ends with a violation that contains `symptom`.
  static bool is_caught(Bug bug, std::string_view symptom, Crowd crowd = Crowd::kPlain);
};

TEST_P(Storms, KeepEveryPromise) {
  constexpr uint64_t kSeeds = 40;
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> faults;
  uint64_t gave_way = 0;
  uint64_t partial_frames = 0;
  const auto [batch, copies] = GetParam();
  for (uint64_t seed = batch * kSeeds; seed < (batch + 1) * kSeeds; ++seed) {
    const StormOutcome outcome = run_storm(seed, Crowd::kPlain, copies);
    EXPECT_EQ(outcome.violations, std::vector<std::string>{}) << advice(seed, "", copies);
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

INSTANTIATE_TEST_SUITE_P(Batch, Storms,
                         testing::Combine(testing::Range<uint64_t>(0, 6), testing::Values(2U, 3U)));
INSTANTIATE_TEST_SUITE_P(, Storm, testing::Values(2U, 3U));
INSTANTIATE_TEST_SUITE_P(, PlantedBugInStorms, testing::Values(2U, 3U));

TEST_P(Storm, KeepsEveryPromiseThoughOperatorsMeddle) {
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> done;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const StormOutcome outcome = run_storm(seed, Crowd::kMeddling, GetParam());
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << advice(seed, " --meddling", GetParam());
    for (const auto& [kind, count] : outcome.faults) done[kind] += count;
  }
  for (const char* deed : {"start", "stop", "rebin", "remove", "sign off", "close", "drain",
                           "spoil", "timing gap", "declared loss"}) {
    EXPECT_GT(done[deed], 0U) << deed << " never happened";
  }
}

TEST_P(Storm, KeepsEveryPromiseThoughFaultsLinger) {
  spdlog::set_level(spdlog::level::off);
  const StormOutcome outcome = run_storm(0, Crowd::kLingering, GetParam());
  EXPECT_FALSE(outcome.faults.empty());
  EXPECT_EQ(outcome.violations, std::vector<std::string>{})
      << advice(0, " --lingering", GetParam());
}

TEST_P(Storm, KeepsEveryPromiseThoughTheNetworkSaturates) {
  spdlog::set_level(spdlog::level::off);
  uint64_t narrowed = 0;
  for (uint64_t seed = 0; seed < 15; ++seed) {
    StormOutcome outcome = run_storm(seed, Crowd::kNarrow, GetParam());
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << advice(seed, " --narrow", GetParam());
    narrowed += outcome.faults["narrow log"];
  }
  EXPECT_GT(narrowed, 0U);
}

TEST_P(Storm, KeepsEveryPromiseThoughPortsAreFull) {
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> faults;
  for (uint64_t seed = 0; seed < 15; ++seed) {
    const StormOutcome outcome = run_storm(seed, Crowd::kFull, GetParam());
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << advice(seed, " --full", GetParam());
    for (const auto& [kind, count] : outcome.faults) faults[kind] += count;
  }
  for (const std::string role : {"source", "ingest", "log", "node", "root", "archiver"}) {
    EXPECT_GT(faults["full port " + role], 0U) << role << " never found its port full";
  }
}

TEST_P(Storm, KeepsEveryPromiseThoughTimingRestartsAndWindowsAreHuge) {
  spdlog::set_level(spdlog::level::off);
  double parts = 0;
  for (uint64_t seed = 0; seed < 24; ++seed) {
    StormOutcome outcome = run_storm(seed, Crowd::kRestarting, GetParam());
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << advice(seed, " --restarting", GetParam());
    EXPECT_EQ(outcome.faults["timing restart"], 1U) << seed;
    parts += outcome.window_parts;
  }
  EXPECT_GT(parts, 1000);
}

TEST_P(Storm, KeepsEveryPromiseThoughNodesSleepAndWake) {
  spdlog::set_level(spdlog::level::off);
  uint64_t bursts = 0;
  for (uint64_t seed = 0; seed < 12; ++seed) {
    StormOutcome outcome = run_storm(seed, Crowd::kBursting, GetParam());
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << advice(seed, " --bursting", GetParam());
    bursts += outcome.faults["burst"];
  }
  EXPECT_GT(bursts, 0U);
}

TEST_P(Storm, KeepsTwoCopiesThoughRunsAreDeletedAndDisksAndHostsChange) {
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> done;
  for (uint64_t seed = 0; seed < 6; ++seed) {
    const StormOutcome outcome = run_storm(seed, Crowd::kKeeping, GetParam());
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << advice(seed, " --keeping", GetParam());
    for (const auto& [kind, count] : outcome.faults) done[kind] += count;
  }
  for (const char* deed :
       {"delete", "change of hosts", "empty etcd", "empty log disk", "old log disk",
        "empty archive", "old archive", "recount", "recount of a deleted run"}) {
    EXPECT_GT(done[deed], 0U) << deed << " never happened";
  }
}

TEST_P(Storm, KeepsEventsInTwoRacksThoughRacksAreSplitOffAndLost) {
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> done;
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const StormOutcome outcome = run_storm(seed, Crowd::kRacks, GetParam());
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << advice(seed, " --racks", GetParam());
    for (const auto& [kind, count] : outcome.faults) done[kind] += count;
  }
  for (const char* deed : {"split rack", "power rack", "power host", "lose rack", "lose host"}) {
    EXPECT_GT(done[deed], 0U) << deed << " never happened";
  }
}

TEST_P(Storm, MakesSecondCopiesWhileHostsAreLostOrFillUpForGood) {
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> done;
  for (uint64_t seed = 0; seed < 3; ++seed) {
    const StormOutcome outcome = run_storm(seed, Crowd::kLasting, GetParam());
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << advice(seed, " --lasting", GetParam());
    for (const auto& [kind, count] : outcome.faults) done[kind] += count;
  }
  for (const char* deed : {"room in one rack", "lose host", "full archive", "full host",
                           "restart archiver", "recount"}) {
    EXPECT_GT(done[deed], 0U) << deed << " never happened";
  }
}

TEST_P(Storm, HealsWhileWholeHostsAreLostAndReturn) {
  spdlog::set_level(spdlog::level::off);
  std::map<std::string, uint64_t> done;
  for (uint64_t seed = 0; seed < 2; ++seed) {
    const StormOutcome outcome = run_storm(seed, Crowd::kHealing, GetParam());
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << advice(seed, " --healing", GetParam());
    for (const auto& [kind, count] : outcome.faults) done[kind] += count;
  }
  for (const char* deed :
       {"lose whole host", "return", "move root", "move node", "hand on", "recount"}) {
    EXPECT_GT(done[deed], 0U) << deed << " never happened";
  }
}

TEST_P(Storm, ExpiresOnlyWhatIsDueWhileHostsAreLostAndReturn) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 3; seed < 5; ++seed) {
    StormOutcome outcome = run_storm(seed, Crowd::kExpiring, GetParam());
    EXPECT_EQ(outcome.violations, std::vector<std::string>{})
        << advice(seed, " --expiring", GetParam());
    for (const char* deed : {"lose whole host", "expired run", "hand on", "recount"}) {
      EXPECT_GT(outcome.faults[deed], 0U) << deed << " never happened";
    }
  }
}

TEST_P(Storm, ASeedRepeatsItsRun) {
  EXPECT_EQ(run_storm(7, Crowd::kPlain, GetParam()).fingerprint,
            run_storm(7, Crowd::kPlain, GetParam()).fingerprint);
}

bool PlantedBugInStorms::is_caught(Bug bug, std::string_view symptom, Crowd crowd) {
  spdlog::set_level(spdlog::level::off);
  planted_bug = bug;
  bool caught = false;
  for (uint64_t seed = 0; seed < 400 && !caught; ++seed) {
    caught = std::ranges::any_of(
        run_storm(seed, crowd, GetParam()).violations,
        [&](const std::string& violation) { return violation.find(symptom) != std::string::npos; });
  }
  planted_bug = Bug::kNone;
  return caught;
}

TEST_P(PlantedBugInStorms, ARootThatIgnoresUnsavedSummariesIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kUnsavedSummariesIgnored, "two different commits"));
}

TEST_P(PlantedBugInStorms, BinsThatAreNotFoldedAgainAreCaught) {
  EXPECT_TRUE(is_caught(Bug::kBinsNotFoldedAgain, "is complete with the wrong bins"));
}

TEST_P(PlantedBugInStorms, ARunFinishedBeforeItsBinsAreSavedIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kRunFinishedBeforeItsBins, "has the wrong bins"));
}

TEST_P(PlantedBugInStorms, AQuorumWithTwoMembersInARackIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kQuorumInOneRack, "in fewer than 2 racks", Crowd::kRacks));
}

TEST_P(PlantedBugInStorms, APieceListedOnOneRacksWordIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kPieceInOneRack, "in fewer than 2 racks", Crowd::kRacks));
}

TEST_P(PlantedBugInStorms, AnIdleQuorumThatNeverMovesBackIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kIdleQuorumKept, "a complaint outlived the storm", Crowd::kRacks));
}

TEST_P(PlantedBugInStorms, ALogTrimmedOnTheWordOfOneRacksArchivesIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kArchivedInOneRack, "in fewer than 2 racks", Crowd::kHealing));
}

TEST_P(PlantedBugInStorms, ADeltaAddedTwiceIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kDeltaAddedTwice, "has too many events"));
}

TEST_P(PlantedBugInStorms, AReplayFromTheWrongOffsetIsCaught) {
  EXPECT_TRUE(is_caught(Bug::kReplayFromWrongOffset, "the workers' totals differ"));
}

}  // namespace
}  // namespace halvard::system
