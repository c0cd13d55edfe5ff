#include <gmock/gmock.h>

#include <cmath>

#include "ingest/rig.hpp"

namespace halvard::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Admission : public testing::Test {
 protected:
  Admission() {
    rig.play(timing, 1000, 1006);
    rig.send(left, {.closed = {1000}});
  }

  /// Readers may get an entry that closes no window up to 25 ms after its source is told.
  const std::vector<Seen>& saved(const std::string& source) {
    rig.world.run_for(30ms);
    return rig.stream(source);
  }

  /// The batch is refused for `cause`, moves nothing, and does not stop the source.
  void expect_refused(Life& life, const std::string& name, Batch batch, const std::string& cause) {
    const size_t entries = saved(name).size();
    const Pulse closed = saved(name).back().record.closed;
    const Outcome outcome = rig.send(life, std::move(batch));
    EXPECT_EQ(outcome.fate, Outcome::kRefused);
    EXPECT_THAT(outcome.reason, HasSubstr(cause));
    EXPECT_EQ(rig.send(life, {}).fate, Outcome::kSaved);
    for (const Seen& seen : std::span(saved(name)).subspan(entries)) {
      EXPECT_EQ(seen.record.closed, closed);
      EXPECT_TRUE(seen.body.empty() && seen.record.readings.empty());
    }
  }

  IngestRig rig{1};
  Life& left = rig.connect("left");
  Life& sensors = rig.connect("sensors");
  Life& timing = rig.connect("timing");
};

TEST_F(Admission, SavesEventsAsTheyWereSent) {
  const Batch batch = tagged_batch(1000, 7, 700, 1001);
  const Outcome outcome = rig.send(left, batch);
  EXPECT_EQ(outcome.fate, Outcome::kSaved);
  EXPECT_EQ(outcome.events, 700);
  const Seen& seen = saved("left").back();
  EXPECT_EQ(seen.body, batch.blocks);
  EXPECT_EQ(seen.record.events, 700);
  EXPECT_EQ(seen.record.pulse, Pulse{1000});
  EXPECT_EQ(seen.record.closed, Pulse{1001});
}

TEST(LongFlights, ADetectorWhoseTimesStayWithinOnePeriodIsReported) {
  IngestRig rig(1, 2, [](Instrument& instrument) { instrument.longest_flight_time = 30ms; });
  rig.play(rig.connect("timing"), 1000, 1006);
  const auto problems_after = [&](const std::string& source, uint32_t pixel, int32_t longest_ns) {
    Life& life = rig.connect(source);
    std::vector<int32_t> tofs_ns(1000);
    for (size_t at = 0; at < tofs_ns.size(); ++at) tofs_ns[at] = longest_ns / 1000 * at;
    for (int batch = 0; batch < 120; ++batch)
      rig.send(life, event_batch({1010}, std::vector(tofs_ns.size(), pixel), tofs_ns));
    return rig.world.find<Role>(rig.serving(source))->report().problems;
  };
  EXPECT_THAT(problems_after("right", 1000, 20'000'000), testing::IsEmpty());
  EXPECT_THAT(problems_after("monitor", 0, 5'000'000), testing::IsEmpty());
  EXPECT_THAT(problems_after("left", 0, 16'600'000),
              ElementsAre(HasSubstr("left: Its times of flight stay within one period")));
}

TEST_F(Admission, RefusesDamagedEvents) {
  Batch batch = tagged_batch(1000, 7, 700, 1001);
  batch.blocks = batch.blocks.slice(0, batch.blocks.size() - 1);
  expect_refused(left, "left", batch, "checksum");
  batch.checksum = checksum_of(batch);
  expect_refused(left, "left", batch, "not whole blocks");
}

TEST_F(Admission, RefusesAClosedPulse) {
  expect_refused(left, "left", tagged_batch(999, 1, 40, 1003), "pulse 999 is closed");
  EXPECT_EQ(rig.metric("left", "source_refused_events_total"), 40);
  EXPECT_THAT(rig.world.find<Role>(rig.serving("left"))->report().problems,
              ElementsAre(HasSubstr("left: A batch was refused: pulse 999 is closed")));
}

TEST_F(Admission, RefusesWhatIsNotTheSourcesToSend) {
  expect_refused(left, "left", {.pulses = {{{1006}}}}, "not the timing system");
  expect_refused(left, "left", {.readings = {{{1006}, "temperature"}}}, "no sensors");
  expect_refused(timing, "timing", tagged_batch(1006, 1), "cannot send events");
  expect_refused(sensors, "sensors", {.readings = {{{1006}, "temprature"}}}, "'temperature'");
}

TEST_F(Admission, RefusesNumbersThatAreNone) {
  expect_refused(sensors, "sensors", {.readings = {{{1006}, "temperature", NAN}}}, "finite");
  expect_refused(timing, "timing", {.pulses = {{.pulse = {1006}, .charge_uah = -1}}}, "charge");
}

TEST_F(Admission, RefusesAPulseDeclaredTwice) {
  rig.send(timing, {.pulses = {{{1007}}}});
  expect_refused(timing, "timing", {.pulses = {{{1007}}}}, "declared twice");
}

TEST_F(Admission, RefusesWhatPassesALimit) {
  expect_refused(left, "left", {.cursor = Bytes(std::vector<uint8_t>(kMaxCursorBytes + 1))},
                 "cursor");
  expect_refused(left, "left", {.blocks = Bytes(std::vector<uint8_t>(kMaxBatchBytes))}, "bytes");
  expect_refused(timing, "timing", {.closed = Pulse::max(), .jump = true},
                 "pulse IDs are below 9007199254740992");
  Batch many;
  for (uint64_t pulse = 0; pulse < kMaxOpenPulses; ++pulse) many.pulses.push_back({{1006 + pulse}});
  EXPECT_EQ(rig.send(timing, many).fate, Outcome::kSaved);
  expect_refused(timing, "timing", {.pulses = {{{1006 + kMaxOpenPulses}}}}, "would be open");
}

TEST_F(Admission, RejectsAnUnknownSource) {
  EXPECT_THAT(rig.connect("lefft").failure.value_or(""), HasSubstr("did you mean 'left'"));
}

TEST_F(Admission, AWildPulseMovesNothing) {
  expect_refused(left, "left", tagged_batch(5'000'000, 1), "wild");
  expect_refused(left, "left", {.closed = {5'000'000}}, "wild");
  expect_refused(sensors, "sensors", {.readings = {{{5'000'000}, "temperature"}}}, "wild");
  expect_refused(timing, "timing", {.pulses = {{{5'000'000}}}}, "announced no jump");
  expect_refused(timing, "timing", {.closed = {5'000'000}}, "announced no jump");
}

TEST_F(Admission, AWildPulseCostsLittleTimeWhileTimingRuns) {
  left.core->send(tagged_batch(5'000'000, 1));
  left.core->send(tagged_batch(1000, 2));
  rig.play(timing, 1006, 1006 + 15);
  ASSERT_EQ(left.outcomes.size(), 3);
  EXPECT_EQ(left.outcomes[1].fate, Outcome::kRefused);
  EXPECT_EQ(left.outcomes[2].fate, Outcome::kSaved);
  EXPECT_EQ(left.core->switches(), 0);
}

TEST_F(Admission, ASourceFollowsAJumpThatLaggingTimingTellsOfLater) {
  rig.send(left, tagged_batch(1099, 1, 1, 1100));
  left.core->send(tagged_batch(5'000'000, 2));
  rig.play(timing, 1006, 1100);
  rig.play(timing, 5'000'000, 5'000'006);
  EXPECT_EQ(left.outcomes.at(2).fate, Outcome::kSaved);
}

TEST_F(Admission, AWatermarkThatItsSourceGoesBackOnIsRefused) {
  for (uint64_t pulse = 1006; pulse < 1066; ++pulse) {
    left.core->send(tagged_batch(pulse, 1, 1, pulse + 1));
    if (pulse == 1020) left.core->send({.closed = {1021 + 512}});
    rig.play(timing, pulse, pulse + 1);
  }
  ASSERT_EQ(left.outcomes.size(), 62);
  for (const Outcome& outcome : left.outcomes) {
    EXPECT_EQ(outcome.fate, outcome.number == 17 ? Outcome::kRefused : Outcome::kSaved);
  }
}

TEST_F(Admission, AWrongWatermarkIsNotBorneOutBySilence) {
  uint64_t pulse = 1006;
  for (const std::string timing_is : {"running", "silent", "idle"}) {
    if (timing_is == "idle") rig.send(timing, {.sign_off = true});
    rig.send(left, {.closed = {pulse}});
    const uint64_t wrong = left.core->send({.closed = {pulse + 590}});
    const uint64_t next = pulse;
    if (timing_is == "running") {
      rig.play(timing, pulse, pulse + 480);
      pulse += 480;
    } else {
      rig.world.run_for(4s);
    }
    EXPECT_EQ(rig.send(left, tagged_batch(next, 1, 1, next + 1)).reason, "") << timing_is;
    EXPECT_THAT(left.outcomes.at(wrong - 1).reason, HasSubstr("wild")) << timing_is;
    if (timing_is != "silent") continue;
    rig.play(timing, pulse, pulse + 6);
    pulse += 6;
  }
}

TEST_F(Admission, AWrongWatermarkInABacklogIsRefusedThoughTimingHasPassedIt) {
  rig.world.cut("left-0", "*");
  left.core->send({.closed = {1000 + 120}});
  for (uint64_t pulse = 1006; pulse < 1246; ++pulse) {
    left.core->send(tagged_batch(pulse, 1, 1, pulse + 1));
    rig.play(timing, pulse, pulse + 1);
  }
  rig.world.heal();
  ASSERT_TRUE(rig.world.run_until([&] { return left.outcomes.size() == 242; }, 10s));
  for (const Outcome& outcome : left.outcomes) {
    EXPECT_EQ(outcome.fate, outcome.number == 2 ? Outcome::kRefused : Outcome::kSaved);
  }
}

TEST_F(Admission, AShortWrongWatermarkIsRefusedHoweverFarItsSourceLagsTiming) {
  uint64_t pulse = 1000;
  uint64_t present = 1006;
  for (const uint64_t leap : {2, 3, 4, 6, 8}) {
    const size_t before = left.outcomes.size();
    for (int step = 0; step < 12; ++step, ++pulse, ++present) {
      left.core->send(tagged_batch(pulse, 1, 1, pulse + 1));
      if (step == 3) left.core->send({.closed = {pulse + 1 + leap}});
      rig.play(timing, present, present + 1);
    }
    rig.play(timing, present, present + 6);
    present += 6;
    ASSERT_EQ(left.outcomes.size(), before + 13);
    for (const Outcome& outcome : std::span(left.outcomes).subspan(before)) {
      EXPECT_EQ(outcome.fate, outcome.events == 0 ? Outcome::kRefused : Outcome::kSaved) << leap;
    }
  }
}

TEST_F(Admission, AShortWrongWatermarkAfterAQuietSpellIsRefusedForTheEventsBehindIt) {
  rig.play(timing, 1006, 1030);
  const uint64_t wrong = left.core->send({.closed = {1006}});
  rig.world.run_for(10ms);
  EXPECT_EQ(rig.send(left, tagged_batch(1000, 1, 1, 1001)).reason, "");
  EXPECT_THAT(left.outcomes.at(wrong - 1).reason, HasSubstr("wild"));
}

TEST_F(Admission, AQuietSourceThatClosesEachWindowInTimeDoesNotWaitForItsNextPulse) {
  for (uint64_t pulse = 1006; pulse < 1066; pulse += 6) {
    rig.play(timing, pulse, pulse + 6);
    const uint64_t number = left.core->send({.closed = {pulse}});
    EXPECT_TRUE(rig.world.run_until([&] { return left.outcomes.size() == number; }, 30ms));
  }
}

TEST_F(Admission, ABatchsOwnEventsDoNotBelieItsWatermark) {
  rig.play(timing, 1006, 1100);
  EXPECT_EQ(rig.send(left, tagged_batch(1010, 1, 1, 1050)).reason, "");
}

TEST_F(Admission, ATrueLeapIsSavedWhenItsTimeComesOrItsSourceGoesOnFromIt) {
  Instant sent_at = rig.world.now();
  EXPECT_EQ(rig.send(left, {.closed = {1300}}).reason, "");
  EXPECT_LT(rig.world.now() - sent_at, 5s);
  sent_at = rig.world.now();
  left.core->send({.closed = {1800}});
  EXPECT_EQ(rig.send(left, tagged_batch(1800, 1, 1, 1801)).reason, "");
  EXPECT_LT(rig.world.now() - sent_at, 1100ms);
}

TEST_F(Admission, ALeapThatAnOutageExplainsWaitsForTimingsBacklog) {
  uint64_t pulse = 1006;
  for (const bool restarts : {false, true}) {
    rig.world.cut("timing-2", "*");
    rig.play(timing, pulse, pulse + 3600);
    pulse += 3600;
    for (const Address& ingest : rig.ingests) {
      if (restarts) rig.world.kill(ingest);
      rig.world.restart(ingest);
    }
    const uint64_t number = left.core->send(tagged_batch(pulse, 1, 1, pulse + 1));
    rig.play(timing, pulse, pulse + 600);
    rig.world.set_bandwidth("timing-2", 200'000);
    rig.world.mend("timing-2", "*");
    rig.play(timing, pulse + 600, pulse + 1800);
    pulse += 1800;
    EXPECT_EQ(left.outcomes.at(number - 1).reason, "");
    rig.send(left, {.closed = {pulse}});
  }
  left.core->send(tagged_batch(pulse + 3600, 1));
  rig.play(timing, pulse, pulse + 30);
  EXPECT_THAT(left.outcomes.back().reason, HasSubstr("wild"));
}

TEST_F(Admission, ANewIngestDoesNotGoByTimingsClockToCallALeapWild) {
  const int64_t ahead_ns =
      (rig.world.now().time_since_epoch() + World::kWallOffset + 7200s).count();
  for (uint64_t pulse = 1006; pulse < 1014; ++pulse) {
    rig.send(timing, {.pulses = {{{pulse}, ahead_ns}}, .closed = {pulse + 1}});
  }
  rig.world.cut("timing-2", "*");
  rig.play(timing, 1014, 2814);
  for (const Address& ingest : rig.ingests) {
    rig.world.kill(ingest);
    rig.world.restart(ingest);
  }
  const uint64_t number = left.core->send(tagged_batch(2814, 1, 1, 2815));
  rig.play(timing, 2814, 3414);
  rig.world.mend("timing-2", "*");
  rig.play(timing, 3414, 3714);
  EXPECT_EQ(left.outcomes.at(number - 1).reason, "");
}

TEST_F(Admission, AnAnnouncedJumpWaitsLongerForTiming) {
  left.core->send({.closed = {5'000'000}, .jump = true});
  rig.world.run_for(20s);
  EXPECT_THAT(left.core->trouble(), HasSubstr("waiting for the timing system"));
  rig.play(timing, 5'000'000, 5'000'006);
  EXPECT_EQ(left.outcomes.at(1).fate, Outcome::kSaved);
}

TEST_F(Admission, AWrongClockIsReportedAndChangesNothing) {
  rig.send(timing, {.pulses = {{{1006}, INT64_MAX}}, .closed = {1007}});
  rig.play(timing, 1007, 1014);
  EXPECT_EQ(rig.windows().back().end, Pulse{1014});
  EXPECT_THAT(rig.world.find<Role>(rig.serving("timing"))->report().problems,
              ElementsAre(HasSubstr("a clock is wrong")));
}

TEST_F(Admission, ABarrierPointsAtTheFirstEntryBeyondItsCut) {
  rig.send(left, tagged_batch(1019, 1));
  const Offset early{saved("left").size()};
  rig.send(left, tagged_batch(1021, 2));
  rig.send(left, tagged_batch(1020, 3));
  rig.send(left, {.closed = {1022}});
  const Barrier barrier = saved("left").back().record.barrier.value();
  EXPECT_EQ(barrier.cut, Pulse{1020});
  EXPECT_EQ(barrier.resume_at, early);
}

}  // namespace
}  // namespace halvard::sim
