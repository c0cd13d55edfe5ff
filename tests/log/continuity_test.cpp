#include "storage/log/continuity.hpp"

#include <gmock/gmock.h>

#include "log/fixture.hpp"

namespace halvard::log {
namespace {

using testing::HasSubstr;

/// Each term is an epoch, its first offset and its writer. The last is the owner's.
View view_of(const std::vector<std::array<uint64_t, 3>>& terms, uint64_t committed) {
  View view{.chain = {.stream = kStream}, .committed = Offset{committed}};
  for (const auto& [epoch, begin, writer] : terms) {
    view.chain.segments.push_back(
        {.epoch = Epoch{epoch}, .begin = Offset{begin}, .writer = writer});
    view.chain.claimed = Epoch{epoch};
    view.chain.owner = writer;
  }
  return view;
}

TEST(Continuity, ADiskMayHoldAnyEarlierPartOfTheHistory) {
  const Chain present = view_of({{2, 50, 22}, {4, 100, 44}}, 0).chain;
  EXPECT_EQ(contradiction(view_of({{1, 0, 11}}, 50), present), "");
  EXPECT_EQ(contradiction(view_of({{1, 0, 11}, {2, 50, 22}}, 100), present), "");
  EXPECT_EQ(contradiction(view_of({{2, 50, 22}, {3, 100, 33}}, 100), present), "");
  EXPECT_EQ(contradiction(view_of({{4, 100, 44}}, 900), present), "");
  EXPECT_EQ(contradiction(view_of({{2, 50, 0}}, 70), present), "") << "as the release saved it";
}

TEST(Continuity, EachWayOfLeavingTheHistoryIsFound) {
  const Chain present = view_of({{2, 50, 22}, {4, 100, 44}}, 0).chain;
  for (const View& ahead :
       {view_of({{4, 100, 44}, {5, 200, 55}}, 200), view_of({{4, 100, 9}}, 100)})
    EXPECT_THAT(contradiction(ahead, present), HasSubstr("a writer of powder/bank"));
  for (const View& other : {view_of({{2, 50, 22}}, 101), view_of({{2, 50, 9}}, 60),
                            view_of({{1, 0, 11}}, 51), view_of({{2, 50, 22}, {3, 90, 9}}, 95)})
    EXPECT_THAT(contradiction(other, present), HasSubstr("other entries of powder/bank"));
}

TEST(Continuity, SegmentsThatAreArchivedAreStillCompared) {
  Chain present = view_of({{1, 0, 11}, {2, 50, 22}, {4, 100, 44}}, 0).chain;
  present.set_archived(Offset{120});
  ASSERT_EQ(present.segments.size(), 1U);
  EXPECT_EQ(contradiction(view_of({{1, 0, 11}, {2, 50, 22}}, 100), present), "");
  EXPECT_NE(contradiction(view_of({{1, 0, 11}, {2, 50, 9}}, 60), present), "");
  EXPECT_NE(contradiction(view_of({{1, 0, 11}}, 51), present), "");
}

class ContinuityCheckTest : public LogTest {
 protected:
  Continuity check(const View& saved) {
    std::optional<Continuity> found;
    const ContinuityCheck running(env, {env.address()}, {{chain_key(kStream), store_view(saved)}},
                                  [&](Continuity result) { found = std::move(result); });
    time_until([&] { return found.has_value(); });
    return found.value_or(Continuity());
  }

  void put_in_etcd(const View& view) {
    const Pending swap = env.meta().swap(chain_key(kStream), std::exchange(revision, revision + 1),
                                         store_view(view), [](const SwapResult&) {});
    time_until([&] { return !swap.waiting(); });
  }

  Env& env = world.add_client("checker");
  int64_t revision = 0;
};

TEST_F(ContinuityCheckTest, AStaleReadLetsNoCloneIn) {
  const View clone = view_of({{1, 0, 11}}, 80);
  put_in_etcd(view_of({{1, 0, 11}}, 0));
  put_in_etcd(view_of({{1, 0, 11}, {2, 50, 22}}, 0));
  world.set_etcd_stale(true);
  EXPECT_NE(check(clone).contradiction, "");
}

TEST_F(ContinuityCheckTest, ADiskTooOldToCompareStartsFromThePresentChain) {
  put_in_etcd(view_of({{4, 100, 44}}, 0));
  EXPECT_FALSE(check(view_of({{4, 100, 44}}, 120)).unproven);
  const Continuity old = check(view_of({{2, 50, 9}}, 60));
  EXPECT_EQ(old.contradiction, "");
  EXPECT_TRUE(old.unproven);
  EXPECT_EQ(saved_views(old.notes).at(kStream).chain.segment_at(Offset{55}), nullptr);
}

}  // namespace
}  // namespace halvard::log
