#include "kafka/rig.hpp"

namespace halvard::kafka {
namespace {

/// Every second pulse is in use, and has an odd ID.
class Skipping : public testing::Test {
 protected:
  void state(double used, std::optional<double> tolerance = {}) {
    rig.instrument().band = Band{.stride = 2, .phase = 1};
    if (tolerance) rig.instrument().pulse_hz_tolerance = *tolerance;
    rig.config().used_pulse_ns = at(used);
    rig.restart();
  }
  /// Whether a pulse at this time is in use, or that this is in doubt.
  std::string pulse_at(double time) {
    rig.event(kEventsA, at(time));
    const Yield yield = rig.close(at(time));
    const Pulse pulse = yield.pulses.back().info.pulse;
    if (std::ranges::count(yield.omissions, pulse, &Omission::pulse) > 0) return "in doubt";
    return pulse.value % 2 == 1 ? "used" : "skipped";
  }

  Rig rig;
};

TEST_F(Skipping, DoubtsAFirstPulseThatHasDriftedFromTheStatedOne) {
  state(-1000.4, 1e-4);
  EXPECT_EQ(pulse_at(0), "in doubt");
}

TEST_F(Skipping, BelievesAFirstPulseThatIsWithinTheTolerance) {
  state(-1000.1, 1e-4);
  EXPECT_EQ(pulse_at(0), "used");
}

/// The stated pulse was 1,000 before the first, and the source has lost a whole period since.
TEST_F(Skipping, DoubtsThePhaseAfterADriftOfAWholePeriodForAsLongAsItIsKept) {
  state(-1001);
  EXPECT_EQ(pulse_at(0), "in doubt");
  rig.restart();
  EXPECT_EQ(pulse_at(1), "in doubt");
}

TEST_F(Skipping, IsSureAgainOnceACloserToleranceIsStated) {
  state(-1001);
  EXPECT_EQ(pulse_at(0), "in doubt");
  state(-1001, 1e-6);
  EXPECT_EQ(pulse_at(1), "used");
}

TEST_F(Skipping, IsSureAgainOnceAPulseIsStatedThatItHasNumbered) {
  state(-1001);
  rig.events(0, 500);
  EXPECT_EQ(pulse_at(500), "in doubt");
  state(100);
  EXPECT_EQ(pulse_at(501), "skipped");
  EXPECT_EQ(pulse_at(502), "used");
}

TEST_F(Skipping, DoubtsThePhaseAfterAShortTripThatTheToleranceDoesNotCover) {
  state(0);
  EXPECT_EQ(pulse_at(0), "used");
  EXPECT_EQ(pulse_at(40), "used");
  EXPECT_EQ(pulse_at(340), "in doubt");
  state(40);
  EXPECT_EQ(pulse_at(341), "in doubt") << "the stated pulse is from before the trip";
}

TEST_F(Skipping, KeepsThePhaseOfASourceThatHasDriftedAcrossALongSilence) {
  state(0, 3e-4);
  for (int pulse = 0; pulse <= 4000; ++pulse) rig.event(kEventsA, at(pulse * 1.0003));
  EXPECT_EQ(pulse_at(4700 * 1.0003), "used");
}

}  // namespace
}  // namespace halvard::kafka
