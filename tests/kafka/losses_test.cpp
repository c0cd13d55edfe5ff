// Which pulses are not live once messages are gone, and what becomes of a step that needed them.

#include "adapters/kafka/batches.hpp"
#include "adapters/kafka/repetition.hpp"
#include "kafka/rig.hpp"

namespace halvard::kafka {
namespace {

/// A letter for each pulse: whether the detectors are live for it.
std::string liveness(const Yield& yield) {
  std::string found;
  for (const NumberedPulse& pulse : yield.pulses) found += pulse.lost.detectors ? '-' : 'L';
  return found;
}

/// The first partition has every pulse. The second loses those from 2 to 4.
std::string liveness_after(Loss::Cause cause, bool stale = false, int64_t now_ns = kNowNs) {
  Rig rig;
  rig.events(0, 12);
  for (const int pulse : {0, 1}) rig.event(kEventsB, at(pulse));
  EXPECT_EQ(liveness(rig.close(at(0))), "L");
  rig.restart(Loss{kEventsB, cause, cause == Loss::kDeleted ? 5 : 0, now_ns, 7});
  if (stale) rig.event(kEventsB, at(-50), at(6));
  for (int pulse = 5; pulse < 12; ++pulse) rig.event(kEventsB, at(pulse), at(6));
  return liveness(rig.close(kNowNs));
}

TEST(Losses, LastForTheDisorderBeyondTheFirstMessageThatIsLeft) {
  EXPECT_EQ(liveness_after(Loss::kDeleted), "--------LLL");
  EXPECT_EQ(liveness_after(Loss::kDeleted, true), "--------LLL");
}

TEST(Losses, LastUntilTheFirstMessageThatIsLeftWasWrittenHoweverSlowTheBridgesClock) {
  EXPECT_EQ(liveness_after(Loss::kDeleted, false, at(-600)), "------LLLLL");
  EXPECT_EQ(liveness_after(Loss::kReplaced, false, at(-600)), "------LLLLL");
}

TEST(Losses, OfARecreatedTopicAreNotHiddenByOtherPartitions) {
  EXPECT_EQ(liveness_after(Loss::kReplaced), "--------LLL");
  EXPECT_EQ(liveness_after(Loss::kReplacedWhileRead), "L---LLLLLLL");
}

TEST(Losses, IncludeThePulsesThatWereKeptOpenForThePartition) {
  Rig rig;
  rig.events(0, 12);
  rig.close({.now_ns = kNowNs, .horizon_ns = kNowNs, .complete_ns = {at(2), kNeverNs}});
  rig.restart(Loss{kEventsB, Loss::kDeleted, 5, kNowNs});
  rig.event(kEventsB, at(5));
  const auto batches = batches_for(test_instrument(), 1, {Pulse{3}}, {}, rig.close(kNowNs));
  ASSERT_FALSE(batches.empty());
  EXPECT_THAT(batches[0].lost, ElementsAre(PulseRange{Pulse{3}, Pulse{10}}));
}

TEST(Losses, IncludeWhatANewPlacePassesOver) {
  Config config = test_config(false);
  for (const bool from_beginning : {false, true}) {
    config.from_beginning = from_beginning;
    const std::vector<Extent> extents{{{"events", 0}, 0, 0}, {{"events", 1}, 7, 50}};
    const Cursor cursor = resume(test_instrument(), config, extents, {.now_ns = kNowNs}).cursor;
    EXPECT_EQ(cursor.checkpoint.places[0].lost_until_ns, 0);
    EXPECT_GE(cursor.checkpoint.places[1].lost_until_ns, kNowNs);
  }
}

TEST(Losses, OfANewPlaceEndByItsLastMessageWhateverTheBridgesClock) {
  const Config config = test_config(false);
  const Instrument instrument = test_instrument();
  const std::vector<Extent> extents{{{"events", 0}, 0, 0}, {{"events", 1}, 7, 50}};
  for (const int64_t now_ns : {at(-600), at(600)}) {
    const Checkpoint first =
        resume(instrument, config, extents, {.now_ns = now_ns}).cursor.checkpoint;
    Assembler assembler(instrument, config, first);
    const auto put = [&](size_t lane, int64_t offset, int pulse) {
      assembler.take({{lane, offset}, at(pulse), ev44("detector", {{at(pulse), {1}, {5}}}).span()});
    };
    if (first.places[kEventsB].next < 50) put(kEventsB, 49, 2);
    for (int pulse = 0; pulse < 6; ++pulse) put(kEventsA, pulse, pulse);
    const Yield yield = assembler.close({{6, 50}, now_ns, at(5)});
    EXPECT_EQ(liveness(yield), "---LLL");
    EXPECT_THAT(counts(yield), testing::Each(1));
  }
}

TEST(Losses, OneFastClockDoesNotHideARecreatedTopic) {
  Rig rig;
  rig.event(kEventsA, at(0), at(90'000));
  rig.close({.now_ns = at(1), .horizon_ns = at(1)});
  rig.restart(Loss{kEventsA, Loss::kReplacedWhileRead, 0, at(2)});
  rig.event(kEventsA, at(1), at(3));
  EXPECT_THAT(counts(rig.close(kNowNs)), ElementsAre(1));
}

TEST(Repetition, TellsLostEventsFromLostReadings) {
  const auto digest = [](bool events, bool reading) {
    Rig rig;
    rig.events(0, 3);
    if (events) rig.event(kEventsB, at(1));
    if (reading) rig.put(kMotion, f144("temperature", at(1), 80));
    const Yield yield = rig.close(kNowNs);
    return result_of(test_instrument(), test_config(false), yield, {}).digest;
  };
  EXPECT_EQ(digest(true, true), digest(true, false));
  EXPECT_NE(digest(true, true), digest(false, true));
}

TEST(Repetition, AfterARestartOfTimingOnlyWhatWasNotSavedIsTallied) {
  Rig rig;
  rig.events(0, 5);
  rig.put(kMotion, f144("temperature", at(1), 80));
  rig.put(kMotion, f144("temperature", at(2), 81));
  const Yield yield = rig.close(kNowNs);
  const Step step{.id = 9};
  const auto rest = [&](SourceIndex source, const Bytes& cursor) {
    return remainder_for(test_instrument(), source, {.cursor = cursor}, step, yield, Pulse{6});
  };
  const Batch events = rest(1, encode(SourceCursor{9, 2})).value_or(Batch{});
  EXPECT_EQ(events.left_out, 3);
  EXPECT_FALSE(rest(1, events.cursor.value_or(Bytes{})));
  EXPECT_THAT(rest(4, {}).value_or(Batch{}).readings,
              ElementsAre(Reading{Pulse{6}, "temperature", 81, at(2)}));
}

TEST(Repetition, AStepThatIsGivenUpKeepsItsRunAndClosesNoMoreThanItDid) {
  const Step step{.horizon_ns = at(5.9), .result = {1, 1, at(5), at(5.5), Job{"begun"}}};
  Yield yield;
  Progress after{.next_pulse = Pulse{4}, .last_pulse_ns = at(2), .closed_ns = at(2.5)};
  give_up_step(step, Pulse{7}, yield, after);
  EXPECT_EQ(after.run.value_or(Job{}).name, "begun");
  EXPECT_EQ(after.closed_ns, at(5.5));
  EXPECT_EQ(after.open.detectors, Pulse{7});
}

}  // namespace
}  // namespace halvard::kafka
