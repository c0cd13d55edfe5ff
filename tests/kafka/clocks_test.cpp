#include "kafka/rig.hpp"

namespace halvard::kafka {
namespace {

/// All in periods.
struct ClockCase {
  /// How far the pulses' clock is ahead of UTC, and how far the description says that it is.
  int lead = 0;
  int declared = 0;
  /// How long pulses take to reach the bridge.
  int delay = 0;
  bool shares_clock = false;
  bool restarts = false;
};

struct ClockOutcome {
  Reading reading;
  std::vector<Pulse> orders;
  size_t doubted_pulses = 0;
  size_t reports = 0;
};

/// Pulse 1 happens at 0 by UTC. A reading is taken in pulse 501, and a run has 451 to 550.
ClockOutcome play_clocks(const ClockCase& given) {
  Rig rig;
  rig.instrument().pulse_clock_lead = Duration(given.declared * kPeriodNs);
  rig.instrument().sources.back().shares_timing_clock = given.shares_clock;
  rig.restart();
  rig.put(kRuns, pl72("a", at(450) / 1'000'000), at(0));
  rig.put(kRuns, run_stop("a", at(550) / 1'000'000), at(0));
  ClockOutcome outcome;
  for (int now = 0; now < 1000; ++now) {
    const int64_t pulse_ns = at(now - given.delay + given.lead);
    if (now >= given.delay) rig.event(kEventsA, pulse_ns, pulse_ns);
    const int64_t taken_ns = at(500.5 + (given.shares_clock ? given.lead : 0));
    if (now == 501 || now == 900) rig.put(kMotion, f144("temperature", taken_ns, 4.2), taken_ns);
    if (given.restarts && now % 3 == 0) rig.restart();
    const Yield yield = rig.close(
        {.now_ns = at(now), .horizon_ns = pulse_ns - (3 * kPeriodNs), .read_by_ns = at(now)});
    for (const NumberedPulse& pulse : yield.pulses) {
      for (const Reading& reading : pulse.readings) {
        EXPECT_EQ(outcome.reading.name, "") << "its repeat is dropped";
        EXPECT_EQ(reading.time_ns, taken_ns);
        outcome.reading = reading;
      }
    }
    for (const RunOrder& order : yield.orders)
      outcome.orders.push_back(order.command.at.value_or(Pulse{}));
    outcome.doubted_pulses += std::ranges::count_if(yield.omissions, [](const Omission& one) {
      return one.cause.find("pulse_clock_lead_s") != std::string::npos;
    });
    outcome.reports += std::ranges::count(yield.incidents, "clock", &Incident::kind);
  }
  return outcome;
}

auto has_range(Placing placement, uint64_t earliest, uint64_t latest) {
  using testing::Field;
  return testing::AllOf(Field(&Reading::placement, placement),
                        Field(&Reading::earliest, Pulse{earliest}),
                        Field(&Reading::latest, Pulse{latest}));
}

TEST(Clocks, ADeclaredLeadPutsReadingsStartsAndStopsAtTheirPulses) {
  for (const int lead : {0, 370, -50}) {
    for (const bool restarts : {false, true}) {
      const ClockOutcome outcome = play_clocks({lead, lead, 0, false, restarts});
      EXPECT_THAT(outcome.reading, has_range(Placing::kEstimated, 498, 501)) << lead;
      EXPECT_THAT(outcome.orders, ElementsAre(Pulse{451}, Pulse{551})) << lead;
      EXPECT_EQ(outcome.doubted_pulses + outcome.reports, 0) << lead;
    }
  }
}

TEST(Clocks, ASensorThatSharesThePulsesClockIsExactWhateverIsDeclared) {
  for (const auto& [lead, declared] : {std::pair(370, 370), {370, 0}, {-50, 0}}) {
    const Reading reading = play_clocks({lead, declared, 20, true}).reading;
    EXPECT_EQ(std::pair(reading.placement, reading.pulse), std::pair(Placing::kExact, Pulse{501}));
  }
}

/// The two send the very same messages, so one range must hold the true pulse of both.
TEST(Clocks, AnyOtherIsEstimatedOverWhatIsEitherASlowClockOrASlowProducer) {
  EXPECT_THAT(play_clocks({.lead = -10}).reading, has_range(Placing::kEstimated, 498, 511));
  EXPECT_THAT(play_clocks({.delay = 10}).reading, has_range(Placing::kEstimated, 488, 501));
}

TEST(Clocks, PulsesThatComeBeforeTheirTimesUnplaceItAndMarkEveryRun) {
  for (const int lead : {5, 50, 370}) {
    const ClockOutcome outcome = play_clocks({.lead = lead});
    EXPECT_EQ(outcome.reading.placement, Placing::kUnplaced) << lead;
    EXPECT_EQ(outcome.doubted_pulses, 997) << lead;
    EXPECT_EQ(outcome.reports, 1) << lead;
  }
}

/// No code can tell these apart, so the promises assume that the declared lead is not too small.
TEST(Clocks, AFalseLeadThatADelayHidesLooksLikeATrueOne) {
  const ClockOutcome hidden = play_clocks({.lead = 10, .delay = 10});
  EXPECT_EQ(hidden.doubted_pulses, 0);
  EXPECT_THAT(hidden.reading, has_range(Placing::kEstimated, 488, 491));
}

TEST(Clocks, OneProducersWildTimeContradictsNothing) {
  Rig rig;
  rig.events(0, 9);
  rig.event(kEventsB, at(60));
  const Yield yield = rig.close({.now_ns = at(9), .horizon_ns = at(5), .read_by_ns = at(9)});
  EXPECT_EQ(yield.pulses.size(), 6);
  EXPECT_THAT(yield.omissions, IsEmpty());
}

}  // namespace
}  // namespace halvard::kafka
