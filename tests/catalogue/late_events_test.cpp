#include "pipeline/frames/late_events.hpp"

#include <gtest/gtest.h>

namespace halvard {
namespace {

TEST(LateEvents, AreTalliedOnceHoweverOftenTheyAreWritten) {
  RunSummary run{.plan = {.begin = {10}, .end = Pulse{20}}};
  for (int attempt = 0; attempt < 2; ++attempt) {
    for (Pulse begin{100}; begin < Pulse{1100}; begin = begin + 10) {
      const LateEvents late{{}, 1, {begin, begin + 2}, {{{9}, 1}, {{10}, 2}, {{19}, 3}, {{20}, 4}}};
      EXPECT_EQ(late.add_to(run), attempt == 0);
    }
  }
  EXPECT_EQ(run.late_of(1), 500);
  EXPECT_EQ(run.late[1].came_in.size(), 16);
  EXPECT_EQ(run.late[1].came_in.back(), (PulseRange{{250}, {1092}}));
}

}  // namespace
}  // namespace halvard
