#include "adapters/kafka/start_gate.hpp"

#include "kafka/rig.hpp"

namespace halvard::kafka {
namespace {

class Gating : public testing::Test {
 public:
  void plan(int pulse) {
    rig.put(kRuns, pl72(std::to_string(pulse), kStartMs + (100 * int64_t{pulse})));
  }
  Yield step(int pulse, const std::string& no_start) {
    const int64_t due_ns = std::max(at(pulse), rig.assembler().progress().closed_ns);
    return rig.close(
        std::min(at(pulse), gate.limit_ns(rig.assembler().runs(), due_ns, no_start, told)));
  }

  Rig rig;
  StartGate gate;
  std::vector<Incident> told;
};

TEST_F(Gating, AStartWaitsForRoomAndThenHasItsOwnPulse) {
  plan(5);
  rig.events(0, 10);
  EXPECT_EQ(step(2, "full").pulses.size(), 3) << "pulses before a start do not wait";
  EXPECT_THAT(told, IsEmpty());
  const Yield held = step(9, "full");
  EXPECT_EQ(held.pulses.size(), 2);
  EXPECT_THAT(held.orders, IsEmpty());
  EXPECT_TRUE(step(9, "full").empty());
  EXPECT_EQ(told.size(), 1);

  rig.restart();
  const Yield released = step(9, "");
  EXPECT_THAT(counts(released), ElementsAre(1, 1, 1, 1, 1));
  ASSERT_EQ(released.orders.size(), 1);
  EXPECT_EQ(released.orders.front().command.at, Pulse{6});
  EXPECT_THAT(released.incidents, IsEmpty());
}

TEST_F(Gating, AStartThatCameLateGetsNoPulseWithoutRoom) {
  rig.events(0, 10);
  EXPECT_EQ(step(4, "full").pulses.size(), 5);
  plan(2);
  for (int turn = 0; turn < 2; ++turn) EXPECT_THAT(step(9, "full").pulses, IsEmpty());
  EXPECT_EQ(step(9, "").pulses.size(), 5);
}

TEST_F(Gating, ABacklogsStartsGoInSeveralSteps) {
  for (int pulse = 0; pulse < 40; ++pulse) plan(pulse);
  rig.events(0, 50);
  const auto starts_in = [](const Yield& yield) {
    return std::ranges::count_if(
        yield.orders, [](const auto& one) { return one.command.kind == Command::Kind::kStartRun; });
  };
  EXPECT_EQ(starts_in(step(49, "")), StartGate::kStartsInAStep);
  EXPECT_EQ(starts_in(step(49, "")), 40 - StartGate::kStartsInAStep);
}

}  // namespace
}  // namespace halvard::kafka
