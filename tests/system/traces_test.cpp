// Each slow frame's trace names what held it up.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "formats/slow_frame.hpp"
#include "system/cluster.hpp"

namespace halvard::system {
namespace {

class SlowFrames : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(cluster.start());
    cluster.world().run_for(2s);
  }

  SlowFrame slowest_after_pausing(const Address& victim) {
    cluster.world().set_paused(victim, true);
    cluster.world().run_for(800ms);
    cluster.world().set_paused(victim, false);
    cluster.world().run_for(1s);
    report = cluster.world().find<Role>(cluster.leader().value())->report();
    SlowFrame slowest{.steps = {{"none", 0}}};
    for (const Report& part : report.parts) {
      const std::optional<SlowFrame> frame = SlowFrame::from_part(part);
      if (frame && frame->seconds() > slowest.seconds()) slowest = *frame;
    }
    EXPECT_NEAR(slowest.seconds(), 0.8, 0.15);
    return slowest;
  }

  Cluster cluster{seeds_with(false, 1).front(), size_t{60} * 5,
                  [](Instrument& instrument) { instrument.processes.mergers = 0; }};
  Report report;
};

TEST_F(SlowFrames, NameALateSource) {
  const SlowFrame frame = slowest_after_pausing("source-left");
  EXPECT_EQ(frame.longest_step().first, "source");
  EXPECT_THAT(frame.awaited, testing::ElementsAre("left"));
  EXPECT_GE(frame.frames, 6);
  EXPECT_EQ(report.metrics["slow_frames_total/source"], frame.frames);
  EXPECT_EQ(report.metrics["slow_frames_total/fold"], 0);
}

TEST_F(SlowFrames, NameTheNodeOfALateWorker) {
  const SlowFrame frame = slowest_after_pausing("sim/worker-000");
  EXPECT_EQ(frame.longest_step().first, "fold");
  EXPECT_THAT(frame.awaited, testing::ElementsAre("sim/node-00"));
}

TEST_F(SlowFrames, NameANodeThatReadsLate) {
  const SlowFrame frame = slowest_after_pausing("sim/node-01");
  EXPECT_EQ(frame.longest_step().first, "node");
  EXPECT_THAT(frame.awaited, testing::ElementsAre("sim/node-01"));
}

}  // namespace
}  // namespace halvard::system
