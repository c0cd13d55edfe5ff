#include "ops/supervisor/election_pace.hpp"

#include <gmock/gmock.h>

#include <functional>
#include <vector>

namespace halvard::cluster {
namespace {

using Look = ElectionPace::Look;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Look kVoting{.voted = true};
constexpr Look kOneAway{.voted = true, .any_has_leader = true};
constexpr Look kWell{.voted = true, .any_has_leader = true, .all_have_leader = true};

/// The seconds at which it restarts the member in an hour.
std::vector<int64_t> restarts(const std::function<Look(int64_t second)>& look_at,
                              size_t member = 0) {
  constexpr int64_t kStep = ElectionPace::kLookEvery / 1s;
  std::vector<int64_t> all;
  ElectionPace pace(member);
  for (int64_t second = kStep; second < 3600; second += kStep) {
    Look look = look_at(second);
    look.patient = all.size() % 2 == 1;
    if (pace.wants_change(look)) all.push_back(second);
  }
  return all;
}

TEST(ElectionPace, ElectionsThatKeepFailingCostOneRestart) {
  EXPECT_THAT(restarts([](int64_t /*second*/) { return kVoting; }), ElementsAre(16));
}

TEST(ElectionPace, AMemberThatIsCutOffOrPausedIsLeftAlone) {
  EXPECT_THAT(restarts([](int64_t /*second*/) { return Look(); }), IsEmpty());
}

TEST(ElectionPace, ElectionsAddUpOnlyIfNoLeaderLasts) {
  EXPECT_THAT(restarts([](int64_t second) { return second % 10 == 0 ? kVoting : kWell; }),
              IsEmpty());
  EXPECT_THAT(restarts([](int64_t second) { return second % 10 == 0 ? kWell : kVoting; }),
              ElementsAre(18));
}

TEST(ElectionPace, MembersGoBackToTheUsualTimeoutInTurn) {
  const auto recovering = [](int64_t second) { return second <= 30 ? kVoting : kWell; };
  EXPECT_THAT(restarts(recovering, 0), ElementsAre(16, 630));
  EXPECT_THAT(restarts(recovering, 2), ElementsAre(16, 750));
}

TEST(ElectionPace, NoneGoesBackWhileTheMajorityNeedsIt) {
  EXPECT_THAT(restarts([](int64_t second) { return second <= 30 ? kVoting : kOneAway; }),
              ElementsAre(16));
}

}  // namespace
}  // namespace halvard::cluster
