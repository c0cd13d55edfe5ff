#include <gmock/gmock.h>

#include "ingest/rig.hpp"
#include "model/instrument/makeup.hpp"

namespace halvard::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr SourceIndex kLeft = 1;

class Joins : public testing::Test {
 protected:
  Joins() { rig.play(timing, 6, 15); }

  std::vector<uint64_t> joins_by_window() const {
    std::vector<uint64_t> joins;
    for (const Window& window : rig.windows()) joins.push_back(window.joins[kLeft]);
    return joins;
  }
  const Record& last() const { return rig.stream("left").back().record; }
  CommandReply close(const std::string& name) {
    return rig.command({.kind = Command::Kind::kCloseSource, .by = "grace", .name = name});
  }

  IngestRig rig{3};
  Life& timing = rig.connect("timing");
};

TEST_F(Joins, ASourceOfSensorsLearnsOfItsSuspensionWithItsNextOutcome) {
  Life& sensors = rig.connect("sensors");
  rig.send(sensors, {.closed = Pulse{12}});
  rig.play(timing, 15, 24);
  const Command suspension{
      .kind = Command::Kind::kSuspendSource, .at = Pulse{18}, .name = "sensors", .if_version = 12};
  ASSERT_EQ(rig.command(suspension).error, "");
  EXPECT_EQ(sensors.core->suspensions(), 0);
  for (const uint64_t closed : {24, 25}) {
    EXPECT_EQ(rig.send(sensors, {.closed = Pulse{closed}}).fate, Outcome::kSaved);
    EXPECT_EQ(sensors.core->suspensions(), 1);
  }
}

TEST(ASuspension, IsInTheHistoryOnceThoughEveryoneWhoKnewOfItDies) {
  for (Duration delay{}; delay < 12ms; delay += 500us) {
    IngestRig rig(3);
    Life& timing = rig.connect("timing");
    rig.play(timing, 6, 15);
    Life& sensors = rig.connect("sensors");
    rig.play(timing, 15, 24);
    const Command suspension{.kind = Command::Kind::kSuspendSource,
                             .at = Pulse{18},
                             .name = "sensors",
                             .if_version = 12};
    ASSERT_EQ(rig.command(suspension).error, "");
    rig.world.run_for(delay);
    for (const Address& ingest : rig.ingests) rig.world.kill(ingest);
    rig.world.heal();
    ASSERT_EQ(rig.send(sensors, {.closed = Pulse{30}}).fate, Outcome::kSaved);
    rig.world.run_for(5s);
    std::set<Offset> orders_ends{Offset{}};
    for (const Seen& seen : rig.stream("timing"))
      orders_ends.insert(seen.record.orders_end.value());
    EXPECT_EQ(orders_ends.size() - 1, 1) << to_seconds(delay);
  }
}

TEST_F(Joins, ASourceOfSensorsLearnsThatItsPredecessorsDeathEndsTheirValues) {
  EXPECT_EQ(rig.connect("sensors").core->suspensions(), 0);
  EXPECT_EQ(rig.connect("sensors").core->suspensions(), 1);
}

TEST_F(Joins, ASourceIsWaitedForFromTheFirstUncutWindow) {
  Life& left = rig.connect("left");
  EXPECT_EQ(left.standing->closed, Pulse{12});
  EXPECT_EQ(rig.send(left, tagged_batch(11, 1)).fate, Outcome::kRefused);
  EXPECT_EQ(rig.send(left, tagged_batch(12, 1)).fate, Outcome::kSaved);
  rig.play(timing, 15, 18);
  rig.send(left, {.sign_off = true});
  EXPECT_EQ(last().signed_off, 1);
  EXPECT_THAT(rig.send(left, tagged_batch(20, 1)).reason, HasSubstr("signed off"));
  rig.play(timing, 18, 24);
  EXPECT_EQ(rig.connect("left").standing->closed, Pulse{24});
  rig.play(timing, 24, 30);
  EXPECT_THAT(joins_by_window(), ElementsAre(0, 0, 1, 1, 2));
}

TEST_F(Joins, ARestartedSourceKeepsItsJoinAndLearnsWhatIsSaved) {
  Life& first = rig.connect("left");
  rig.send(first, tagged_batch(12, 1, 10, 13));
  rig.send(first, tagged_batch(15, 2, 20));
  Batch batch = tagged_batch(13, 3, 30);
  batch.cursor = Bytes::copy_of("offset 42");
  rig.send(first, batch);
  rig.send(first, tagged_batch(13, 4, 5));
  first.core.reset();
  rig.play(timing, 15, 8000);

  Life& second = rig.connect("left");
  EXPECT_EQ(second.standing->closed, Pulse{13});
  EXPECT_EQ(second.standing->cursor.text(), "offset 42");
  EXPECT_THAT(second.standing->open, ElementsAre(OpenPulse{{13}, 35}, OpenPulse{{15}, 20}));
  EXPECT_EQ(rig.send(second, tagged_batch(13, 5)).fate, Outcome::kSaved);
  EXPECT_EQ(joins_by_window().back(), 1);
}

TEST_F(Joins, TheLaterOfTwoSourcesUnderOneNameWins) {
  Life& first = rig.connect("left");
  Life& second = rig.connect("left", {.ingests = {rig.ingests[1], rig.ingests[0]}});
  EXPECT_NE(rig.send(first, tagged_batch(12, 1)).fate, Outcome::kSaved);
  EXPECT_THAT(first.failure.value_or(""), HasSubstr("another source has connected as 'left'"));
  EXPECT_EQ(rig.send(second, tagged_batch(12, 2)).fate, Outcome::kSaved);
}

TEST_F(Joins, ADeadLifeThatWasStillOpeningDoesNotEvictItsSuccessor) {
  rig.world.cut(rig.ingests[0], "etcd");
  rig.world.add("doomed", [&](Env& env) {
    return std::make_shared<Life>(env, rig.instrument, SourceOptions{"left", {rig.ingests[0]}});
  });
  rig.world.run_for(20ms);
  rig.world.kill("doomed", true);
  Life& left = rig.connect("left", {.ingests = {rig.ingests[1]}});
  rig.world.mend(rig.ingests[0], "etcd");
  rig.world.run_for(3s);
  EXPECT_EQ(rig.send(left, tagged_batch(12, 1)).fate, Outcome::kSaved);
  EXPECT_EQ(rig.metric("left", "source_takeovers_total"), 3);
}

TEST(Rivals, ThatStartTogetherSettleOnOne) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    IngestRig rig(seed);
    std::vector<Address> order = rig.ingests;
    Life one(rig.world.add_client("one"), rig.instrument, {"left", order});
    if (seed % 2 == 0) std::ranges::reverse(order);
    Life two(rig.world.add_client("two"), rig.instrument, {"left", order});
    for (uint32_t step = 0; step < 200; ++step) {
      one.core->send({});
      two.core->send({});
      rig.world.run_for(20ms);
    }
    ASSERT_NE(one.failure.has_value(), two.failure.has_value()) << seed;
    EXPECT_EQ((one.failure ? two : one).outcomes.size(), 200) << seed;
  }
}

TEST_F(Joins, AnOperatorClosesASilentSourceWhichIsToldOnItsReturn) {
  Life& left = rig.connect("left");
  rig.send(left, tagged_batch(12, 1));
  rig.world.cut("left-1", "*");
  left.core->send(tagged_batch(13, 2));
  rig.play(timing, 15, 60);
  EXPECT_EQ(close("left").error, "");
  EXPECT_EQ(last().signed_off, joins_by_window().back());

  rig.world.heal();
  rig.world.run_for(5s);
  EXPECT_THAT(left.failure.value_or(""), HasSubstr("grace ordered this source closed"));
  EXPECT_EQ(left.outcomes.at(1).fate, Outcome::kRefused);
  Life& again = rig.connect("left");
  EXPECT_EQ(again.standing->closed_by, "grace");
  EXPECT_EQ(again.standing->closed, Pulse{60});
}

TEST_F(Joins, ClosingTimingCutsItsLastWindow) {
  rig.command({.kind = Command::Kind::kStartRun, .at = Pulse{15}});
  rig.send(timing, {.pulses = {{{15}}}});
  EXPECT_EQ(close("timing").at, Pulse{16});
  EXPECT_EQ(rig.windows().back().end, Pulse{16});
  EXPECT_TRUE(rig.stream("timing").back().record.idle);
  rig.world.run_for(100ms);
  EXPECT_THAT(timing.failure.value_or(""), HasSubstr("grace"));
}

Command retire_left() {
  return {.kind = Command::Kind::kSetDescription,
          .parts = {{kMakeupPart, {"retired_banks = ['left']\n"}}},
          .from_file = true};
}

TEST_F(Joins, NoSourceIsRetiredIfARunHasEndedSinceItWasChecked) {
  const Command question{
      .kind = Command::Kind::kSetDescription, .wants_ticket = true, .from_file = true};
  ASSERT_EQ(rig.command({.kind = Command::Kind::kStartRun}).error, "");
  rig.play(timing, 15, 30);
  Command order = retire_left();
  order.if_ran_until = rig.command(question).at;
  ASSERT_EQ(rig.command({.kind = Command::Kind::kStopRun}).error, "");
  EXPECT_THAT(rig.command(order).error, HasSubstr("a run has just ended"));
  order.if_ran_until = rig.command(question).at;
  rig.play(timing, 30, 45);
  EXPECT_EQ(rig.command(order).error, "");
}

TEST_F(Joins, ARetiredSourceIsSignedOffBeforeTheIngestsAreReplaced) {
  Life& left = rig.connect("left");
  ASSERT_EQ(rig.command(retire_left()).error, "");
  rig.world.run_for(16ms);
  EXPECT_GE(last().signed_off, 1) << "each ingest signs it off";
  EXPECT_NE(rig.send(left, tagged_batch(16, 1)).fate, Outcome::kSaved);
}

TEST_F(Joins, AStartNamesItsRunsSourcesBeforeTheIngestsAreReplaced) {
  ASSERT_EQ(rig.command(retire_left()).error, "");
  const CommandReply reply = rig.command({.kind = Command::Kind::kStartRun});
  EXPECT_THAT(reply.sources, testing::Contains("right"));
  EXPECT_THAT(reply.sources, testing::Not(testing::Contains("left")));
}

TEST(ASourceThatWasBroughtBack, IsNotRetiredByAnIngestThatHearsLateOfItsRetirement) {
  for (const bool takes_over : {false, true}) {
    IngestRig rig(3);
    const auto [awake, asleep] = std::pair(rig.ingests[0], rig.ingests[1]);
    Life& timing = rig.connect("timing", {.ingests = {awake}, .follow_timing = false});
    rig.play(timing, 6, 15);
    rig.world.set_paused(asleep, true);
    MakeupTexts texts;
    for (const char* retired : {"left", "right"}) {
      Command order = retire_left();
      order.parts = {
          {kMakeupPart, {texts.emplace_back(fmt::format("retired_banks = ['{}']\n", retired))}}};
      ASSERT_EQ(rig.command(order).error, "");
      rig.play(timing, 15 * texts.size(), 15 * texts.size() + 15);
    }
    rig.remade = with_makeups(rig.instrument, texts);
    rig.world.kill(awake);
    rig.world.restart(awake);
    Life& left = rig.connect("left");
    ASSERT_EQ(rig.send(left, tagged_batch(46, 1)).fate, Outcome::kSaved);
    const uint64_t signed_off = rig.stream("left").back().record.signed_off;
    const size_t entries = rig.stream("left").size();

    if (takes_over) rig.world.kill(awake);
    rig.world.set_paused(asleep, false);
    rig.world.run_for(10s);
    ASSERT_GT(rig.stream("left").size(), entries) << "the old order never came";
    EXPECT_EQ(rig.stream("left").back().record.signed_off, signed_off);
    EXPECT_EQ(rig.send(left, tagged_batch(47, 1)).fate, Outcome::kSaved);
  }
}

TEST(AnAddedSource, IsNotFailedByAnIngestThatIsCutOffFromTheChange) {
  IngestRig rig(3);
  const auto [fresh, stale] = std::pair(rig.ingests[0], rig.ingests[1]);
  Life& timing = rig.connect("timing", {.ingests = {fresh}, .follow_timing = false});
  rig.play(timing, 6, 15);
  const log::Roster roster = rig.logs.roster();
  for (const Address& node : roster.logs) rig.world.cut(node, stale);
  const std::string text = "bank = [{ name = 'new', width = 4, height = 4, first_id = 9000 }]\n";
  Command order = retire_left();
  order.parts = {{kMakeupPart, {text}}};
  ASSERT_EQ(rig.command(order).error, "");
  rig.play(timing, 15, 30);
  rig.remade = with_makeups(rig.instrument, {text});

  const auto leave_it_the_stale_one = [&rig, ingest = fresh] {
    rig.world.kill(ingest);
    rig.world.run_for(3s);
    rig.world.restart(ingest);
  };
  Life added(rig.world.add_client("added"), *rig.remade, {.name = "new", .follow_timing = false});
  for (const uint64_t pulse : {31, 32}) {
    leave_it_the_stale_one();
    ASSERT_EQ(added.failure.value_or(""), "");
    EXPECT_EQ(rig.send(added, tagged_batch(pulse, 9000)).fate, Outcome::kSaved);
  }
}

TEST(JoinsWithoutTiming, NeedNoTimingSource) {
  IngestRig rig(4);
  EXPECT_EQ(rig.connect("left").standing->closed, Pulse{0});
  EXPECT_EQ(rig.connect("right").standing->closed, Pulse{0});
  rig.play(rig.connect("timing"), 6, 12);
  EXPECT_THAT(rig.windows().back().joins, ElementsAre(0, 1, 1, 0, 0));
}

TEST_F(Joins, ASensorClosesAWindowOnlyOnceItsLastPulseIsSurelyOver) {
  rig.connect("sensors", {});
  rig.play(timing, 15, 60);
  EXPECT_EQ(rig.stream("sensors").back().record.closed, Pulse{54});
  rig.world.run_for(5ms);
  EXPECT_EQ(rig.stream("sensors").back().record.closed, Pulse{60});
}

/// `left` is how long a pulse still lasts when it is given.
void expect_a_prompt_sensor(IngestRig& rig, Life& timing, Duration left) {
  Life& sensors = rig.connect("sensors", {});
  rig.play(timing, 15, 63);
  sensors.core->send({.readings = {{.name = "temperature", .value = 4.2}}});
  rig.play(timing, 63, 120);
  rig.world.run_for(left);
  ASSERT_EQ(sensors.outcomes.size(), 1);
  EXPECT_EQ(sensors.outcomes[0].fate, Outcome::kSaved);

  const std::vector<Seen>& stream = rig.stream("sensors");
  const auto reading =
      std::ranges::find_if(stream, [](auto& s) { return !s.record.readings.empty(); });
  EXPECT_NEAR(reading->record.readings.at(0).pulse.value, 63, 1);
  for (const Seen& cut : rig.stream("timing")) {
    if (cut.record.windows.empty() || cut.record.closed < Pulse{24}) continue;
    const auto closing =
        std::ranges::find_if(stream, [&](auto& s) { return s.record.closed >= cut.record.closed; });
    ASSERT_NE(closing, stream.end());
    EXPECT_LT(closing->at, cut.at + left + 5ms);
  }
}

TEST(ASlowSensor, ClosesEachWindowInOneRoundTripAndItsReadingsAreStamped) {
  IngestRig rig(3);
  rig.play_ended_pulses();
  Life& timing = rig.connect("timing");
  rig.play(timing, 6, 15);
  expect_a_prompt_sensor(rig, timing, {});
}

TEST_F(Joins, ASlowSensorClosesEachWindowOneRoundTripAfterItsLastPulse) {
  expect_a_prompt_sensor(rig, timing, 16667us);
}

}  // namespace
}  // namespace halvard::sim
