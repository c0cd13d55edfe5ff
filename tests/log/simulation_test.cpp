#include "log/simulation.hpp"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/planted.hpp"

namespace halvard::log {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr uint64_t kSeeds = 60;
#else
constexpr uint64_t kSeeds = 300;
#endif
constexpr uint64_t kSeedsToCatchABug = 600;

class LogSimulation : public testing::Test {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::err); }
  void TearDown() override { planted_bug = Bug::kNone; }

  /// A run that only gets stuck does not count: the checks must see a wrong answer.
  static bool gives_a_wrong_answer(Bug bug, uint64_t first = 1) {
    planted_bug = bug;
    for (uint64_t seed = first; seed < first + kSeedsToCatchABug; ++seed) {
      const std::string failure = simulate(seed).failure;
      if (!failure.empty() && !failure.starts_with("no progress")) return true;
    }
    return false;
  }
};

TEST_F(LogSimulation, KeepsItsPromisesThroughEveryKindOfFault) {
  std::map<std::string, uint64_t> totals;
  const auto kinds = {"kill",          "pause",          "long pause",       "slow process",
                      "cut",           "narrow network", "reset links",      "power loss",
                      "etcd down",     "etcd stale",     "empty disk",       "old disk",
                      "damaged entry", "failed sync",    "full disk",        "slow disk",
                      "abandoned",     "new archiver",   "operator's order", "takeovers",
                      "surveys"};
  const auto fired_enough = [&](const char* kind) { return totals[kind] >= kSeeds / 15; };
  // Any change to the protocol changes what the seeds draw, so a rare kind may need more of them.
  for (uint64_t seed = 1;
       seed <= kSeeds || (seed <= 2 * kSeeds && !std::ranges::all_of(kinds, fired_enough));
       ++seed) {
    const Outcome outcome = simulate(seed);
    ASSERT_EQ(outcome.failure, "") << "Repeat it with: log_seeds_main --count 1 --first " << seed;
    for (const auto& [kind, times] : outcome.counts) totals[kind] += times;
  }
  for (const char* kind : kinds) EXPECT_TRUE(fired_enough(kind)) << kind << ": " << totals[kind];
}

TEST_F(LogSimulation, KeepsItsPromisesAmongManyLogNodes) {
  for (uint64_t seed = kFirstWideSeed; seed < kFirstWideSeed + kSeeds / 2; ++seed) {
    ASSERT_EQ(simulate(seed).failure, "")
        << "Repeat it with: log_seeds_main --count 1 --first " << seed;
  }
}

TEST_F(LogSimulation, KeepsItsPromisesWithForeignAndClonedDisks) {
  std::map<std::string, uint64_t> totals;
  for (uint64_t seed = kFirstMixUpSeed; seed < kFirstMixUpSeed + kSeeds / 4; ++seed) {
    const Outcome outcome = simulate(seed);
    ASSERT_EQ(outcome.failure, "") << "Repeat it with: log_seeds_main --count 1 --first " << seed;
    for (const auto& [kind, times] : outcome.counts) totals[kind] += times;
  }
  for (const char* kind : {"foreign disk", "cloned disk", "excluded disk"})
    EXPECT_GE(totals[kind], kSeeds / 15) << kind;
}

TEST_F(LogSimulation, KeepsItsPromisesWhileHostsChangeAndEtcdIsEmptied) {
  std::map<std::string, uint64_t> totals;
  for (uint64_t seed = kFirstHostsSeed; seed < kFirstHostsSeed + kSeeds / 3; ++seed) {
    const Outcome outcome = simulate(seed);
    ASSERT_EQ(outcome.failure, "") << "Repeat it with: log_seeds_main --count 1 --first " << seed;
    for (const auto& [kind, times] : outcome.counts) totals[kind] += times;
  }
  for (const char* kind : {"emptied etcd", "change of hosts"})
    EXPECT_GE(totals[kind], kSeeds / 15) << kind;
}

TEST_F(LogSimulation, KeepsEachEntryInTwoRacks) {
  uint64_t takeovers = 0;
  for (uint64_t seed = kFirstRacksSeed; seed < kFirstRacksSeed + kSeeds / 5; ++seed) {
    Outcome outcome = simulate(seed);
    ASSERT_EQ(outcome.failure, "") << "Repeat it with: log_seeds_main --count 1 --first " << seed;
    takeovers += outcome.counts["takeovers"];
  }
  EXPECT_GE(takeovers, kSeeds / 5);
}

TEST_F(LogSimulation, CatchesAQuorumWithTwoMembersInARack) {
  planted_bug = Bug::kQuorumInOneRack;
  bool caught = false;
  for (uint64_t seed = kFirstRacksSeed; seed < kFirstRacksSeed + kSeeds && !caught; ++seed) {
    caught = simulate(seed).failure.find("is not in two racks") != std::string::npos;
  }
  planted_bug = Bug::kNone;
  EXPECT_TRUE(caught);
}

TEST_F(LogSimulation, ASeedRepeatsItsRun) {
  EXPECT_EQ(simulate(7).fingerprint, simulate(7).fingerprint);
  EXPECT_NE(simulate(7).fingerprint, simulate(8).fingerprint);
}

TEST_F(LogSimulation, CatchesAMissingSync) {
  EXPECT_TRUE(gives_a_wrong_answer(Bug::kMissingSync));
}

TEST_F(LogSimulation, CatchesAMissingFence) {
  EXPECT_TRUE(gives_a_wrong_answer(Bug::kMissingFence));
}

TEST_F(LogSimulation, CatchesATrustedEmptyDisk) {
  EXPECT_TRUE(gives_a_wrong_answer(Bug::kTrustedEmptyDisk));
}

TEST_F(LogSimulation, CatchesATrustedForeignDisk) {
  EXPECT_TRUE(gives_a_wrong_answer(Bug::kTrustedForeignDisk, kFirstMixUpSeed));
}

TEST_F(LogSimulation, CatchesAnEntryServedBeforeItsCommit) {
  EXPECT_TRUE(gives_a_wrong_answer(Bug::kPublishBeforeCommit));
}

}  // namespace
}  // namespace halvard::log
