#include "tree/pace.hpp"

#include <gtest/gtest.h>

namespace halvard::tree {
namespace {

class APace : public testing::Test {
 protected:
  void SetUp() override { windows(30, 100ms); }

  void windows(int count, Duration interval) {
    for (; count > 0; --count) pace_.note_window(now_ += interval, interval);
  }
  double rest_factor() const { return to_seconds(pace_.rest(now_, 1ms)) / to_seconds(1ms); }

  Pace pace_{100ms};
  Instant now_{1000s};
};

TEST_F(APace, RestsAfterALateWindowUntilTheyAreInStepAgain) {
  EXPECT_LT(rest_factor(), 0.01);
  windows(1, 160ms);
  EXPECT_NEAR(rest_factor(), 32, 0.01);
  windows(10, 100ms);
  EXPECT_NEAR(rest_factor(), 1, 0.01);
}

TEST_F(APace, RestsWhileAWindowIsOverdueButNotOnceTheBeamIsOff) {
  now_ += 200ms;
  EXPECT_NEAR(rest_factor(), 32, 0.01);
  now_ += 2s;
  EXPECT_LT(rest_factor(), 0.01);
}

TEST_F(APace, TellsABacklogFromASourceThatSendsInBursts) {
  for (int burst = 0; burst < 10; ++burst) {
    windows(4, 0ms);
    windows(1, 500ms);
    EXPECT_FALSE(pace_.catching_up(now_));
  }
  windows(20, 20ms);
  EXPECT_TRUE(pace_.catching_up(now_));
  EXPECT_FALSE(pace_.catching_up(now_ + 3s));
}

TEST_F(APace, StarvesNothingIfWindowsAlwaysComeFast) {
  windows(500, 60ms);
  EXPECT_TRUE(pace_.catching_up(now_));
  windows(600, 60ms);
  EXPECT_FALSE(pace_.catching_up(now_));
  EXPECT_LE(rest_factor(), Pace::kMostRestFactor);
}

}  // namespace
}  // namespace halvard::tree
