#include "model/racks/rack_rule.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace halvard::racks {
namespace {

using Sites = std::vector<Site>;

/// Racks with so many hosts each. Host 12 is the third of rack 1.
Sites cluster_of(const std::vector<uint64_t>& sizes) {
  Sites sites;
  for (uint64_t rack = 0; rack < sizes.size(); ++rack) {
    for (uint64_t host = 0; host < sizes[rack]; ++host) sites.push_back({rack, 10 * rack + host});
  }
  return sites;
}

Sites on(const std::vector<uint64_t>& hosts) {
  Sites sites;
  for (const uint64_t host : hosts) sites.push_back({host / 10, host});
  return sites;
}

/// Tries every way to add holders until there are `count`.
Loss best_by_search(const Sites& cluster, Sites holders, size_t count, size_t needed) {
  if (holders.size() == count) return outlasted_by(holders, needed);
  Loss best = Loss::kNothing;
  holders.emplace_back();
  for (const Site site : cluster) {
    holders.back() = site;
    best = std::max(best, best_by_search(cluster, holders, count, needed));
  }
  return best;
}

TEST(RackRule, OneRacksWordIsNotEnoughAmongThree) {
  const Rule rule(cluster_of({3, 1, 1}));
  EXPECT_FALSE(rule.is_enough({}));
  EXPECT_FALSE(rule.is_enough(on({0, 1, 2})));
  EXPECT_TRUE(rule.is_enough(on({0, 1, 20})));
}

TEST(RackRule, TwoHostsAreEnoughAmongTwoRacks) {
  const Rule rule(cluster_of({2, 2}));
  EXPECT_FALSE(rule.is_enough(on({0, 0})));
  EXPECT_TRUE(rule.is_enough(on({0, 1})));
}

TEST(RackRule, NamesOnlyAWeaknessThatCouldBeAvoided) {
  const Rule three(cluster_of({2, 2, 2}));
  const Rule two(cluster_of({2, 2}));
  EXPECT_EQ(three.weakness(on({0, 10, 11}), 2), (Weakness{Loss::kRack, 1}));
  EXPECT_EQ(three.weakness(on({0, 10, 11}), 1), std::nullopt);
  EXPECT_EQ(two.weakness(on({0, 10, 11}), 2), std::nullopt);
  EXPECT_EQ(two.weakness(on({0, 10, 10}), 2), (Weakness{Loss::kHost, 1}));
  EXPECT_EQ(two.weakness(on({10, 11})), (Weakness{Loss::kRack, 0}));
  EXPECT_EQ(three.weakness(on({0})), std::nullopt);
}

TEST(RackRule, HostsAndRacksTakeTurns) {
  EXPECT_EQ(in_turns(on({0, 0, 1, 10, 11, 20})), (std::vector<size_t>{0, 3, 5, 2, 4, 1}));
}

TEST(RackRule, PartingMovesOneHolderAndOnlyIfThatHelps) {
  Sites holders = on({0, 1, 1});
  EXPECT_FALSE(part(holders, cluster_of({3}), std::identity()));
  EXPECT_TRUE(part(holders, cluster_of({3, 1, 1}), std::identity()));
  EXPECT_EQ(holders, on({0, 1, 10}));
  EXPECT_FALSE(part(holders, cluster_of({3, 1, 1}), std::identity()));
}

TEST(RackRule, TakingTheBestNextIsAsSafeAsAnyPlacement) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<uint64_t> sizes(1 + random() % 4);
    for (uint64_t& size : sizes) size = 1 + random() % 3;
    Sites cluster = cluster_of(sizes);
    std::ranges::shuffle(cluster, random);
    const size_t count = 1 + random() % 4;
    const size_t needed = 1 + random() % 2;
    Sites holders;
    while (holders.size() < count) holders.push_back(*best_next(cluster, holders, std::identity()));

    const Loss best = best_by_search(cluster, {}, count, needed);
    EXPECT_EQ(Rule(cluster).best_outlasted(count, needed), best) << trial;
    // Two of four are needed nowhere, and may call for a shared host.
    if (count == 4 && needed == 2) continue;
    EXPECT_EQ(outlasted_by(holders, needed), best) << trial;
    EXPECT_EQ(Rule(cluster).weakness(holders, needed), std::nullopt) << trial;
  }
}

}  // namespace
}  // namespace halvard::racks
