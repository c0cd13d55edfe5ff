// Orders that are times, beside a timing source that lags as the Kafka bridge does.

#include "pipeline/ingest/orders/timed_orders.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/at_level.hpp"
#include "ingest/rig.hpp"
#include "pipeline/ingest/orders/given_order.hpp"

namespace halvard::sim {
namespace {

/// Pulses come at 60 Hz by the ingests' clock, plus a declared lead, and are told of when the test
/// says so.
class TimedOrders : public testing::Test {
 protected:
  using Kind = Command::Kind;
  static constexpr int64_t kPeriodNs = 16'666'667;

  explicit TimedOrders(Duration lead = 37s) : lead_ns(lead.count()) {
    for (const Address& ingest : rig.ingests) rig.world.set_clocks(ingest, {.name = 2});
    rig.world.set_clocks("clock", {.name = 2});
    connect();
    first_ns = env.wall_ns() + lead_ns - (10 * kPeriodNs);
    tell_until(10);
  }

  void connect() {
    timing = &rig.connect("timing", {.follow_timing = false, .pulse_clock_lead_ns = lead_ns});
  }
  int64_t time_of(uint64_t pulse) const {
    return first_ns + (static_cast<int64_t>(pulse) * kPeriodNs);
  }
  /// The first pulse that has not happened.
  uint64_t present() const { return ((env.wall_ns() + lead_ns - first_ns) / kPeriodNs) + 1; }

  void tell_until(uint64_t end, bool declares = true) {
    while (told < end) {
      const uint64_t closed = std::min(end, told + 1000);
      Batch batch{.closed = Pulse{closed}, .jump = true, .closed_ns = time_of(closed)};
      for (; told < closed; ++told) {
        if (declares) batch.pulses.push_back({Pulse{told}, time_of(told), 0.1});
      }
      timing->core->send(std::move(batch));
    }
  }
  void catch_up() {
    rig.world.run_for(500ms);
    tell_until(present());
    rig.world.run_for(500ms);
  }
  /// From now on each pulse is told of this long after its time.
  void trail_by(uint64_t pulses) {
    tell_until(std::max(present(), pulses) - pulses);
    trailing = env.after(20ms, [this, pulses] { trail_by(pulses); });
  }

  struct Given {
    CommandReply reply;
    /// The first pulse after it was given.
    uint64_t pulse = 0;
  };
  /// Just after a pulse, so that it reaches the writer before the next.
  Given give(Command command) {
    const uint64_t pulse = present() + 1;
    rig.world.run_for(Duration(time_of(pulse - 1) - lead_ns - env.wall_ns()) + 100us);
    command.by = "ann";
    return {rig.command(std::move(command)), pulse};
  }

  std::vector<uint64_t> counted_in(RunId run) const {
    std::vector<uint64_t> pulses;
    for (const Window& window : rig.windows()) {
      for (const PulseInfo& info : window.pulses) {
        if (window.run == run && !info.vetoed) pulses.push_back(info.pulse.value);
      }
    }
    return pulses;
  }
  static std::vector<uint64_t> stretches(const std::vector<std::pair<uint64_t, uint64_t>>& all) {
    std::vector<uint64_t> pulses;
    for (auto [pulse, end] : all) {
      while (pulse < end) pulses.push_back(pulse++);
    }
    return pulses;
  }
  RunPlan plan_of(RunId run) const {
    RunPlan last;
    for (const Seen& seen : rig.stream("timing")) {
      for (const RunPlan& plan : seen.record.runs) last = plan.id == run ? plan : last;
    }
    return last;
  }
  /// With the first pulse that has them.
  std::map<uint64_t, Settings> changes_of_settings() const {
    std::map<uint64_t, Settings> by_version;
    for (const Seen& seen : rig.stream("timing")) {
      if (seen.record.settings) by_version[seen.record.settings->version] = *seen.record.settings;
    }
    std::map<uint64_t, Settings> changes;
    uint64_t version = 1;
    for (const Window& window : rig.windows()) {
      if (std::exchange(version, window.settings_version) != window.settings_version)
        changes[window.begin.value] = by_version.at(version);
    }
    return changes;
  }
  std::vector<GivenOrder> history() const {
    std::vector<GivenOrder> orders;
    for (const Seen& seen : rig.stream("timing")) {
      if (auto order = decode<GivenOrder>(seen.body)) orders.push_back(*order);
    }
    return orders;
  }
  void change_ingest() {
    const Address writer = rig.serving("timing");
    rig.world.kill(writer);
    rig.world.run_for(2s);
    rig.world.restart(writer);
    rig.world.set_clocks(writer, {.name = 2});
  }

  IngestRig rig{1};
  Env& env = rig.world.add_client("clock");
  int64_t lead_ns;
  int64_t first_ns = 0;
  uint64_t told = 1;
  Life* timing = nullptr;
  Pending trailing;
};

TEST_F(TimedOrders, AreAnsweredWithTheFirstPulseAfterThem) {
  trail_by(60);
  std::vector<uint64_t> at;
  for (const Kind kind : {Kind::kStartRun, Kind::kPauseRun, Kind::kResumeRun, Kind::kStopRun}) {
    const Instant began = rig.world.now();
    const auto [reply, pulse] = give({.kind = kind});
    EXPECT_EQ(reply.at, Pulse{pulse});
    EXPECT_EQ(reply.run, 1);
    EXPECT_FALSE(reply.awaits_pulse || reply.queued);
    EXPECT_LT(rig.world.now() - began, 1200ms);
    at.push_back(pulse);
  }
  catch_up();
  EXPECT_EQ(counted_in(1), stretches({{at[0], at[1]}, {at[2], at[3]}}));
}

TEST_F(TimedOrders, InAStallAreSavedAndKeepTheirTimesThroughNewIngestsAndBridges) {
  std::vector<uint64_t> at;
  RunId run = 0;
  for (const Kind kind : {Kind::kStartRun, Kind::kPauseRun, Kind::kResumeRun, Kind::kStopRun,
                          Kind::kStartRun, Kind::kStopRun}) {
    const auto [reply, pulse] = give({.kind = kind});
    run += kind == Kind::kStartRun ? 1 : 0;
    EXPECT_TRUE(reply.awaits_pulse);
    EXPECT_EQ(reply.run, run);
    at.push_back(pulse);
  }
  EXPECT_TRUE(plan_of(2).queued);
  EXPECT_EQ(plan_of(2).stopped_by, "ann");
  change_ingest();
  rig.send(*timing, {.sign_off = true});
  connect();
  catch_up();
  EXPECT_EQ(counted_in(1), stretches({{at[0], at[1]}, {at[2], at[3]}}));
  EXPECT_EQ(counted_in(2), stretches({{at[4], at[5]}}));
  std::vector<uint64_t> noted;
  for (const GivenOrder& order : history()) noted.push_back(order.at.value);
  EXPECT_EQ(noted, at);
}

TEST_F(TimedOrders, ARepeatHasNoSecondEffectAndGetsThePulseOnceThatIsKnown) {
  const Command start{.kind = Kind::kStartRun, .id = 7, .lasting = true};
  const uint64_t pulse = give(start).pulse;
  change_ingest();
  const Instant began = rig.world.now();
  EXPECT_TRUE(rig.command(start).awaits_pulse);
  EXPECT_LT(rig.world.now() - began, 1s) << "it has waited already";
  catch_up();
  const CommandReply reply = rig.command(start);
  EXPECT_EQ(std::tuple(reply.at, reply.run, reply.awaits_pulse),
            std::tuple(Pulse{pulse}, 1, false));
  EXPECT_EQ(history().size(), 1);
}

TEST_F(TimedOrders, ALongBacklogDoesNotTakeAnOrderBack) {
  rig.world.run_for(120s);
  // The producers catch up at twice the beam's pace, and are still a minute behind.
  const std::function<void()> hurry = [&] {
    tell_until(std::min(told + 12, present()));
    trailing = env.after(100ms, hurry);
  };
  hurry();
  rig.world.run_for(60s);
  ASSERT_LT(told + 3000, present());
  const uint64_t pulse = give({.kind = Kind::kStartRun}).pulse;
  rig.world.run_for(70s);
  trailing.cancel();
  EXPECT_EQ(counted_in(1).at(0), pulse);
}

TEST_F(TimedOrders, BehindATripOfAnyLengthAnOrderHasItsOwnPulse) {
  rig.command({.kind = Kind::kStartRun, .at = Pulse{10}});
  rig.world.run_for(700s);
  const uint64_t back = present();
  rig.world.run_for(50ms);
  const uint64_t pulse = give({.kind = Kind::kStopRun}).pulse;
  tell_until(back, /*declares=*/false);
  catch_up();
  EXPECT_EQ(counted_in(1), stretches({{back, pulse}}));
}

TEST_F(TimedOrders, AmongUndeclaredPulsesAnOrderIsPlacedByCountingPeriods) {
  rig.command({.kind = Kind::kStartRun, .at = Pulse{10}});
  const uint64_t pulse = give({.kind = Kind::kStopRun}).pulse;
  tell_until(present(), /*declares=*/false);
  rig.world.run_for(1s);
  EXPECT_EQ(plan_of(1).end, Pulse{pulse});
}

class TimedOrdersByAFastClock : public TimedOrders {
 protected:
  TimedOrdersByAFastClock() : TimedOrders(3600s) {}
};

TEST_F(TimedOrdersByAFastClock, CountAStallWhole) {
  rig.world.run_for(3s);
  const uint64_t pulse = give({.kind = Kind::kStartRun}).pulse;
  catch_up();
  EXPECT_EQ(counted_in(1).at(0), pulse);
}

TEST_F(TimedOrders, AreRefusedAsTheOrdersBeforeThemRequire) {
  give({.kind = Kind::kStartRun});
  EXPECT_EQ(give({.kind = Kind::kStartRun}).reply.error, "run 1 has not been stopped");
  EXPECT_EQ(give({.kind = Kind::kRemoveHistogram, .name = "none"}).reply.awaits_pulse, false);
  give({.kind = Kind::kStopRun});
  EXPECT_EQ(give({.kind = Kind::kPauseRun}).reply.error, "no run is going on");
  EXPECT_EQ(give({.kind = Kind::kStartRun}).reply.run, 2);
}

TEST_F(TimedOrders, SettingsChangeAtTheirTimesInARunAndAtOnceOutsideOne) {
  EXPECT_EQ(give({.kind = Kind::kSetVetoMask, .veto_mask = 1}).reply.at, Pulse{10});
  give({.kind = Kind::kStartRun});
  const uint64_t vetoed = give({.kind = Kind::kSetVetoMask, .veto_mask = 2}).pulse;
  const Given added = give({.kind = Kind::kSetHistogram, .histogram = {.name = "more"}});
  ASSERT_EQ(added.reply.error, "");
  const std::vector<PlannedChange> planned = rig.stream("timing").back().record.ordered->planned;
  ASSERT_EQ(planned.size(), 2);
  EXPECT_TRUE(planned[1].awaits_pulse && planned[1].name == "more");
  // This one is for a stated pulse, and takes the next id.
  const CommandReply stated =
      rig.command({.kind = Kind::kSetHistogram, .at = Pulse{20}, .histogram = {.name = "stated"}});
  catch_up();
  const auto changes = changes_of_settings();
  EXPECT_EQ(changes.at(vetoed).veto_mask, 2);
  EXPECT_EQ(changes.at(20).histograms.back().id, stated.histogram);
  EXPECT_EQ(changes.at(added.pulse).histograms.back().id, added.reply.histogram);
  EXPECT_NE(stated.histogram, added.reply.histogram);
}

TEST_F(TimedOrders, AnEditThatHasNotSeenAWaitingOneIsRefused) {
  give({.kind = Kind::kStartRun});
  const Command edit{.kind = Kind::kSetVetoMask, .veto_mask = 2, .if_version = 0};
  EXPECT_EQ(give(edit).reply.error, "");
  EXPECT_THAT(give(edit).reply.error, testing::HasSubstr("has been changed since"));
}

TEST_F(TimedOrders, OneThatAStatedOrderHasSpoiltIsNotedAsAbandoned) {
  rig.command({.kind = Kind::kSetHistogram, .histogram = {.name = "more"}});
  give({.kind = Kind::kStartRun});
  const Command remove{.kind = Kind::kRemoveHistogram, .id = 7, .name = "more"};
  ASSERT_EQ(give(remove).reply.error, "");
  rig.command({.kind = Kind::kRemoveHistogram, .at = Pulse{20}, .name = "more"});
  catch_up();
  EXPECT_EQ(history().back().noted, "abandon_order");
  EXPECT_THAT(rig.command(remove).error, testing::HasSubstr("there is no histogram 'more'"));
}

TEST_F(TimedOrders, ALargeMaskIsSavedOnceAndReadBackByTheNextIngest) {
  give({.kind = Kind::kStartRun});
  Command masking{.kind = Kind::kSetMask};
  const uint32_t first = rig.instrument.banks.front().ids.ranges().front().first;
  for (size_t range = 0; range < 2 * ingest::kMaxPlannedRanges; ++range)
    masking.mask.push_back({first, first});
  const Given given = give(masking);
  ASSERT_EQ(given.reply.error, "");
  change_ingest();
  catch_up();
  EXPECT_EQ(changes_of_settings().at(given.pulse).mask, masking.mask);
}

TEST_F(TimedOrders, AStopOrAPauseIsForTheRunThatAPresetHasLetIn) {
  const uint64_t first = give({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}}).pulse;
  const Given second = give({.kind = Kind::kStartRun, .queues = true});
  EXPECT_TRUE(second.reply.queued);
  give({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}, .queues = true});
  const uint64_t paused = give({.kind = Kind::kPauseRun, .run = 1}).pulse;
  const Given stop = give({.kind = Kind::kStopRun});
  EXPECT_TRUE(stop.reply.may_stop_later_run);
  catch_up();
  EXPECT_EQ(counted_in(1), stretches({{first, first + 3}}));
  EXPECT_EQ(counted_in(2), stretches({{second.pulse, paused}}));
  EXPECT_EQ(counted_in(3), stretches({{stop.pulse, stop.pulse + 3}}));
}

TEST_F(TimedOrders, AStopEndsNoRunThatItDoesNotNameOrThatWasOrderedAfterIt) {
  give({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}});
  give({.kind = Kind::kStopRun});
  give({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}});
  const uint64_t third = give({.kind = Kind::kStartRun, .queues = true}).pulse;
  give({.kind = Kind::kStopRun, .run = 2});
  const uint64_t all = give({.kind = Kind::kStopRun, .stops_all = true}).pulse;
  const uint64_t fourth = give({.kind = Kind::kStartRun}).pulse;
  catch_up();
  EXPECT_EQ(counted_in(2).size(), 3);
  EXPECT_EQ(counted_in(3), stretches({{third, all}}));
  EXPECT_EQ(counted_in(4).at(0), fourth);
}

TEST_F(TimedOrders, ARunWithStatedPulsesMayFollowAStopThatStillWaits) {
  rig.command({.kind = Kind::kStartRun, .at = Pulse{10}});
  const uint64_t stop = give({.kind = Kind::kStopRun}).pulse;
  ASSERT_EQ(rig.command({.kind = Kind::kStartRun, .at = Pulse{stop + 5}}).error, "");
  ASSERT_EQ(rig.command({.kind = Kind::kStopRun, .at = Pulse{stop + 9}, .run = 2}).error, "");
  catch_up();
  EXPECT_EQ(counted_in(1), stretches({{10, stop}}));
  EXPECT_EQ(counted_in(2), stretches({{stop + 5, stop + 9}}));
}

/// Run 1 has had pulses since 10, run 2 is queued, and a stop waits.
class TimedStop : public TimedOrders {
 protected:
  TimedStop() {
    rig.command({.kind = Kind::kStartRun, .at = Pulse{10}});
    give({.kind = Kind::kStartRun, .preset = {.seconds = 0.05}, .queues = true});
    catch_up();
    stood = told;
    stop = give({.kind = Kind::kStopRun}).pulse;
  }

  void expect_the_queued_run_to_have_its_own_pulses() {
    catch_up();
    EXPECT_EQ(counted_in(2), stretches({{stop, stop + 3}}));
  }

  uint64_t stood = 0;
  uint64_t stop = 0;
};

TEST_F(TimedStop, GivenAgainSparesTheQueuedRun) {
  EXPECT_EQ(give({.kind = Kind::kStopRun}).reply.run, 1);
  expect_the_queued_run_to_have_its_own_pulses();
  EXPECT_EQ(plan_of(1).end, Pulse{stop});
  EXPECT_EQ(history().size(), 3) << "two starts and one stop";
}

TEST_F(TimedStop, GivenAgainOnceTimingHasLeftEndsTheRunWhereItStands) {
  rig.send(*timing, {.sign_off = true});
  EXPECT_EQ(plan_of(1).end, std::nullopt);
  const CommandReply reply = give({.kind = Kind::kStopRun}).reply;
  EXPECT_EQ(std::tuple(reply.run, reply.at, reply.awaits_pulse),
            std::tuple(1, Pulse{stood}, false));
  EXPECT_EQ(plan_of(1).end, Pulse{stood});
  connect();
  expect_the_queued_run_to_have_its_own_pulses();
}

TEST_F(TimedStop, EndsTheRunWhereItStandsIfTimingIsClosed) {
  rig.command({.kind = Kind::kCloseSource, .by = "ann", .name = "timing"});
  EXPECT_EQ(plan_of(1).end, Pulse{stood});
  connect();
  expect_the_queued_run_to_have_its_own_pulses();
}

TEST_F(TimedStop, IsCarriedOutBeforeTimingRestarts) {
  give({.kind = Kind::kSetVetoMask, .veto_mask = 4});
  ASSERT_EQ(rig.command({.kind = Kind::kRestartTiming}).error, "");
  EXPECT_EQ(plan_of(1).end, Pulse{stood});
  EXPECT_TRUE(plan_of(2).end);
  EXPECT_EQ(changes_of_settings().at(stood).veto_mask, 4);
}

TEST_F(TimedStop, WaitsNoLongerOnceTimingIsAProgramThatDoesNotLag) {
  rig.connect("timing");
  rig.world.run_for(100ms);
  EXPECT_EQ(plan_of(1).end, Pulse{stood});
}

TEST_F(TimedStop, IsAProblemInTheReportOnceItHasWaitedLong) {
  const auto problems = [this] {
    return rig.world.find<Role>(rig.serving("timing"))->report().problems;
  };
  EXPECT_THAT(problems(), testing::IsEmpty());
  rig.world.run_for(10s);
  EXPECT_THAT(problems(),
              testing::ElementsAre(testing::HasSubstr("An order has waited over 10 s")));
}

TEST_F(TimedOrders, AStartThatWaitedForAnOlderBridgeWaitsForTheTimeOfTheNewOne) {
  rig.connect("timing", {.follow_timing = false, .on_asked_present = [](uint64_t, bool) {}});
  ASSERT_TRUE(give({.kind = Kind::kStartRun}).reply.queued);
  const uint64_t earliest = present();
  connect();
  const uint64_t latest = present();
  catch_up();
  EXPECT_THAT(counted_in(1).at(0), testing::AllOf(testing::Ge(earliest), testing::Le(latest)));
}

TEST(TimedOrdersAtLevel3, TheirSourceIsTurnedAwayUntilTheLevelIsRaised) {
  const AtLevel unraised(kFirstLevel);
  IngestRig rig(1);
  const SourceOptions lagging{.follow_timing = false, .pulse_clock_lead_ns = 0};
  EXPECT_THAT(rig.connect("timing", lagging).failure.value_or(""),
              testing::HasSubstr("halvard level --raise"));
  learn_level(kLevel4);
  EXPECT_EQ(rig.connect("timing", lagging).standing.value_or(Standing()).level, kLevel4);
}

/// However the data lags and the ingests change, each run has the pulses of its orders' times.
TEST_F(TimedOrders, AtRandomGiveEachRunWhatAPromptTimingSourceWould) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): it must be repeatable
  std::map<RunId, std::vector<std::pair<uint64_t, uint64_t>>> expected;
  RunId run = 0;
  bool goes_on = false;
  bool counts = false;
  for (int step = 0; step < 150; ++step) {
    if (random() % 4 == 0) trail_by(random() % 400);
    if (random() % 6 == 0) trailing.cancel();
    if (random() % 20 == 0) change_ingest();
    Kind kind = counts ? Kind::kPauseRun : Kind::kResumeRun;
    if (!goes_on || random() % 2 == 0) kind = goes_on ? Kind::kStopRun : Kind::kStartRun;
    const auto [reply, pulse] = give({.kind = kind});
    run += kind == Kind::kStartRun ? 1 : 0;
    ASSERT_EQ(std::pair(reply.error, reply.run), std::pair(std::string(), run));
    if (counts) expected[run].back().second = pulse;
    goes_on = kind != Kind::kStopRun;
    counts = kind == Kind::kStartRun || kind == Kind::kResumeRun;
    if (counts) expected[run].emplace_back(pulse, 0);
  }
  if (counts) expected[run].back().second = give({.kind = Kind::kStopRun}).pulse;
  catch_up();
  for (const auto& [id, ranges] : expected) EXPECT_EQ(counted_in(id), stretches(ranges)) << id;
}

}  // namespace
}  // namespace halvard::sim
