#include "ops/chaos/plan.hpp"

#include <gtest/gtest.h>

#include <set>

#include "base/error.hpp"

namespace halvard::chaos {
namespace {

std::vector<PlannedFault> draw(Plan plan, size_t count) {
  std::vector<PlannedFault> cards;
  while (cards.size() < count) cards.push_back(plan.next());
  return cards;
}

TEST(ChaosPlan, DealsEveryPairingBeforeRepeatingOne) {
  const auto cards = draw(Plan(role_names(), {"kill", "pause"}, 3), 36);
  EXPECT_EQ(std::set(cards.begin(), cards.begin() + 18).size(), 18);
  EXPECT_EQ(std::set(cards.begin() + 18, cards.end()).size(), 18);
}

TEST(ChaosPlan, RepeatsForASeed) {
  const auto deal = [](uint64_t seed) { return draw(Plan(role_names(), {"kill"}, seed), 20); };
  EXPECT_EQ(deal(1), deal(1));
  EXPECT_NE(deal(1), deal(2));
}

TEST(ChaosPlan, StrikesOnlyDisksThatExist) {
  for (const PlannedFault& card : draw(Plan({"root", "log"}, {"full-disk"}, 1), 4)) {
    EXPECT_EQ(card.role, "log");
  }
  EXPECT_THROW(Plan({"root"}, {"full-disk"}, 1), Error);
  EXPECT_THROW(Plan({"root"}, {"melt"}, 1), Error);
}

TEST(ChaosPlan, PrefersALeaderAndThenAProcessWithWork) {
  Plan plan({"root"}, {"kill"}, 1);
  std::vector<cluster::Finding> candidates = {
      {.pid = 1},
      {.pid = 2, .answered = true, .report = {.state = "standby"}},
      {.pid = 3, .answered = true, .report = {.parts = {Report{}}}},
      {.pid = 4, .answered = true, .report = {.state = "leader"}}};
  for (const int expected : {4, 3, 2, 1}) {
    for (int turn = 0; turn < 10; ++turn) EXPECT_EQ(plan.choose(candidates).pid, expected);
    candidates.pop_back();
  }
}

}  // namespace
}  // namespace halvard::chaos
