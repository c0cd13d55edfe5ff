#include "system/storm.hpp"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/planted.hpp"

namespace halvard::system {
namespace {

/// How to repeat a storm.
std::string advice(uint64_t seed, std::string_view option, uint32_t copies) {
  return fmt::format("run `storm_main {}{}{}`", seed, option, copies == 3 ? " --three" : "");
}

/// Under ASan a series would take a quarter of an hour, so each of its seeds is a test by itself,
/// and CI leaves the series out. What a whole series must have covered is the same in every build.
#ifdef __SANITIZE_ADDRESS__
constexpr bool kSeedBySeed = true;
#else
constexpr bool kSeedBySeed = false;
#endif

struct Series {
  Crowd crowd = Crowd::kPlain;
  std::string_view option;
  uint64_t first = 0;
  uint64_t end = 0;
};

/// The slowest seeds come first.
constexpr std::array kSeries{Series{Crowd::kLingering, " --lingering", 0, 1},
                             Series{Crowd::kExpiring, " --expiring", 3, 5},
                             Series{Crowd::kHealing, " --healing", 0, 2},
                             Series{Crowd::kLasting, " --lasting", 0, 3},
                             Series{Crowd::kKeeping, " --keeping", 0, 6},
                             Series{Crowd::kRacks, " --racks", 0, 10},
                             Series{Crowd::kBursting, " --bursting", 0, 12},
                             Series{Crowd::kFull, " --full", 0, 15},
                             Series{Crowd::kNarrow, " --narrow", 0, 15},
                             Series{Crowd::kRestarting, " --restarting", 0, 24},
                             Series{Crowd::kMeddling, " --meddling", 0, 40},
                             Series{Crowd::kPlain, "", 0, 240}};

constexpr const Series& series_of(Crowd crowd) {
  return *std::ranges::find(kSeries, crowd, &Series::crowd);
}

/// Runs one storm, and requires that it keeps every promise.
StormOutcome weather(Crowd crowd, uint64_t seed, uint32_t copies) {
  spdlog::set_level(spdlog::level::off);
  StormOutcome outcome = run_storm(seed, crowd, copies);
  EXPECT_EQ(outcome.violations, std::vector<std::string>{})
      << advice(seed, series_of(crowd).option, copies);
  return outcome;
}

/// By batch, and by the copies of a piece.
class Storms : public testing::TestWithParam<std::tuple<uint64_t, uint32_t>> {};
/// By the copies of a piece.
class StormSeries : public testing::TestWithParam<uint32_t> {
 protected:
  static std::vector<StormOutcome> weather_all(Crowd crowd) {
    std::vector<StormOutcome> outcomes;
    for (uint64_t seed = series_of(crowd).first; seed < series_of(crowd).end; ++seed) {
      outcomes.push_back(weather(crowd, seed, GetParam()));
    }
    return outcomes;
  }
};
class Storm : public testing::TestWithParam<uint32_t> {};
class PlantedBugInStorms : public Storm {
 protected:
  /// Whether, with `bug` switched on, some storm ends with a violation that contains `symptom`.
  static bool is_caught(Bug bug, std::string_view symptom, Crowd crowd = Crowd::kPlain);
};

struct OneStorm {
  Crowd crowd = Crowd::kPlain;
  uint64_t seed = 0;
  uint32_t copies = 0;

  friend std::ostream& operator<<(std::ostream& out, const OneStorm& one) {
    return out << one.seed << series_of(one.crowd).option << (one.copies == 3 ? " --three" : "");
  }
};

/// Three copies are not the default, and differ in little code, so they get every eighth seed.
std::vector<OneStorm> each_storm() {
  std::vector<OneStorm> storms;
  for (const Series& series : kSeries) {
    for (uint64_t seed = series.first; kSeedBySeed && seed < series.end; ++seed) {
      storms.push_back({series.crowd, seed, 2});
      if ((seed - series.first) % 8 == 0) storms.push_back({series.crowd, seed, 3});
    }
  }
  return storms;
}

class EachStorm : public testing::TestWithParam<OneStorm> {};

TEST_P(EachStorm, KeepsEveryPromise) {
  weather(GetParam().crowd, GetParam().seed, GetParam().copies);
}

GTEST_ALLOW_UNINSTANTIATED_PARAMETERIZED_TEST(EachStorm);
INSTANTIATE_TEST_SUITE_P(, EachStorm, testing::ValuesIn(each_storm()));

constexpr uint64_t kBatch = 40;
constexpr uint64_t kBatches = series_of(Crowd::kPlain).end / kBatch;

TEST_P(Storms, KeepEveryPromise) {
  std::map<std::string, uint64_t> faults;
  uint64_t gave_way = 0;
  uint64_t partial_frames = 0;
  const auto [batch, copies] = GetParam();
  for (uint64_t seed = batch * kBatch; seed < (batch + 1) * kBatch; ++seed) {
    const StormOutcome outcome = weather(Crowd::kPlain, seed, copies);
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
                         testing::Combine(testing::Range<uint64_t>(0, kBatches),
                                          testing::Values(2U, 3U)));
INSTANTIATE_TEST_SUITE_P(, StormSeries, testing::Values(2U, 3U));
INSTANTIATE_TEST_SUITE_P(, Storm, testing::Values(2U, 3U));
INSTANTIATE_TEST_SUITE_P(, PlantedBugInStorms, testing::Values(2U, 3U));

TEST_P(StormSeries, KeepsEveryPromiseThoughOperatorsMeddle) {
  std::map<std::string, uint64_t> done;
  for (const StormOutcome& outcome : weather_all(Crowd::kMeddling)) {
    for (const auto& [kind, count] : outcome.faults) done[kind] += count;
  }
  for (const char* deed : {"start", "stop", "rebin", "remove", "sign off", "close", "drain",
                           "spoil", "timing gap", "declared loss"}) {
    EXPECT_GT(done[deed], 0U) << deed << " never happened";
  }
}

TEST_P(StormSeries, KeepsEveryPromiseThoughFaultsLinger) {
  EXPECT_FALSE(weather_all(Crowd::kLingering).at(0).faults.empty());
}

TEST_P(StormSeries, KeepsEveryPromiseThoughTheNetworkSaturates) {
  uint64_t narrowed = 0;
  for (StormOutcome& outcome : weather_all(Crowd::kNarrow)) {
    narrowed += outcome.faults["narrow log"];
  }
  EXPECT_GT(narrowed, 0U);
}

TEST_P(StormSeries, KeepsEveryPromiseThoughPortsAreFull) {
  std::map<std::string, uint64_t> faults;
  for (const StormOutcome& outcome : weather_all(Crowd::kFull)) {
    for (const auto& [kind, count] : outcome.faults) faults[kind] += count;
  }
  for (const std::string role : {"source", "ingest", "log", "node", "root", "archiver"}) {
    EXPECT_GT(faults["full port " + role], 0U) << role << " never found its port full";
  }
}

TEST_P(StormSeries, KeepsEveryPromiseThoughTimingRestartsAndWindowsAreHuge) {
  double parts = 0;
  for (StormOutcome& outcome : weather_all(Crowd::kRestarting)) {
    EXPECT_EQ(outcome.faults["timing restart"], 1U);
    parts += outcome.window_parts;
  }
  EXPECT_GT(parts, 1000);
}

TEST_P(StormSeries, KeepsEveryPromiseThoughNodesSleepAndWake) {
  uint64_t bursts = 0;
  for (StormOutcome& outcome : weather_all(Crowd::kBursting)) {
    bursts += outcome.faults["burst"];
  }
  EXPECT_GT(bursts, 0U);
}

TEST_P(StormSeries, KeepsTwoCopiesThoughRunsAreDeletedAndDisksAndHostsChange) {
  std::map<std::string, uint64_t> done;
  for (const StormOutcome& outcome : weather_all(Crowd::kKeeping)) {
    for (const auto& [kind, count] : outcome.faults) done[kind] += count;
  }
  for (const char* deed :
       {"delete", "change of hosts", "empty etcd", "empty log disk", "old log disk",
        "empty archive", "old archive", "recount", "recount of a deleted run"}) {
    EXPECT_GT(done[deed], 0U) << deed << " never happened";
  }
}

TEST_P(StormSeries, KeepsEventsInTwoRacksThoughRacksAreSplitOffAndLost) {
  std::map<std::string, uint64_t> done;
  for (const StormOutcome& outcome : weather_all(Crowd::kRacks)) {
    for (const auto& [kind, count] : outcome.faults) done[kind] += count;
  }
  for (const char* deed : {"split rack", "power rack", "power host", "lose rack", "lose host"}) {
    EXPECT_GT(done[deed], 0U) << deed << " never happened";
  }
}

TEST_P(StormSeries, MakesSecondCopiesWhileHostsAreLostOrFillUpForGood) {
  std::map<std::string, uint64_t> done;
  for (const StormOutcome& outcome : weather_all(Crowd::kLasting)) {
    for (const auto& [kind, count] : outcome.faults) done[kind] += count;
  }
  for (const char* deed : {"room in one rack", "lose host", "full archive", "full host",
                           "restart archiver", "recount"}) {
    EXPECT_GT(done[deed], 0U) << deed << " never happened";
  }
}

TEST_P(StormSeries, HealsWhileWholeHostsAreLostAndReturn) {
  std::map<std::string, uint64_t> done;
  for (const StormOutcome& outcome : weather_all(Crowd::kHealing)) {
    for (const auto& [kind, count] : outcome.faults) done[kind] += count;
  }
  for (const char* deed :
       {"lose whole host", "return", "move root", "move node", "hand on", "recount"}) {
    EXPECT_GT(done[deed], 0U) << deed << " never happened";
  }
}

TEST_P(StormSeries, ExpiresOnlyWhatIsDueWhileHostsAreLostAndReturn) {
  for (StormOutcome& outcome : weather_all(Crowd::kExpiring)) {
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
