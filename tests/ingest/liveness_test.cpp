#include <gmock/gmock.h>

#include <random>

#include "ingest/rig.hpp"
#include "pipeline/ingest/state/liveness.hpp"

namespace halvard::sim {
namespace {

using testing::HasSubstr;

PulseRanges ranges(std::initializer_list<std::pair<uint64_t, uint64_t>> pairs) {
  PulseRanges all;
  for (const auto& [begin, end] : pairs) all.push_back({{begin}, {end}});
  return all;
}

class Liveness : public testing::Test {
 protected:
  /// One life, which ends as in a crash.
  void live(std::initializer_list<Batch> batches, std::optional<bool> resumes = {}) {
    Life& life = rig.connect("left", {.follow_timing = false, .resumes = resumes});
    for (const Batch& batch : batches) EXPECT_EQ(rig.send(life, batch).reason, "");
  }

  PulseRanges not_live() { return gaps().not_live; }
  Gaps gaps() {
    rig.world.run_for(500ms);
    Gaps all;
    for (const Seen& seen : rig.stream("left")) all.add(seen.record.gaps);
    return all;
  }

  static Batch whole(uint64_t pulse) { return tagged_batch(pulse, 1, 1, pulse + 1); }
  static Batch begun(uint64_t pulse) { return tagged_batch(pulse, 1); }

  IngestRig rig{1};
};

TEST_F(Liveness, BeginsWithTheFirstPulseThatIsToldAboutInAnyOrder) {
  live({begun(12), begun(11), {.closed = {9}}, begun(10), {.closed = {20}}});
  EXPECT_EQ(not_live(), ranges({{0, 10}}));
}

TEST_F(Liveness, AQuietSourceIsLiveFromItsJoin) {
  live({{.closed = {100}}});
  EXPECT_EQ(not_live(), ranges({}));
}

TEST_F(Liveness, ALifeThatOnlyJoinedVouchesForNothing) {
  live({});
  live({{.closed = {100}}, {.closed = {110}}});
  EXPECT_EQ(not_live(), ranges({{0, 100}}));
}

TEST_F(Liveness, ARestartLosesWhatItSkipsAndThePulsesLeftOpen) {
  live({whole(0), begun(1)});
  live({whole(30)});
  live({{.closed = {60}}, whole(60)});
  EXPECT_EQ(not_live(), ranges({{1, 30}, {31, 60}}));
}

TEST_F(Liveness, ARestartThatGoesOnWhereItStoppedLosesNothing) {
  live({whole(0), begun(1)});
  live({whole(1), whole(2)});
  live({{.closed = {4}}, whole(9)});
  EXPECT_EQ(not_live(), ranges({}));
}

TEST_F(Liveness, APulseThatWasLeftOpenIsLostUnlessTheNextLifeTakesItUp) {
  live({whole(0), begun(1)});
  live({whole(2), begun(3)});
  live({{.closed = {4}}, whole(4), begun(5)});
  live({{.sign_off = true}});
  EXPECT_EQ(not_live(), ranges({{1, 2}, {3, 4}, {5, 6}}));
}

TEST_F(Liveness, AnOldCursorHidesNoCrashOfALifeWithoutOne) {
  live({whole(0), {.cursor = Bytes::copy_of("a trial")}, {.sign_off = true}});
  live({whole(1)});
  live({whole(30), {.cursor = Bytes::copy_of("another")}});
  live({whole(31)});
  live({{.closed = {60}}});
  EXPECT_EQ(not_live(), ranges({{2, 30}, {32, 60}}));
}

TEST_F(Liveness, ALifeThatSaysItDoesNotResumeIsNotLiveForWhatItSkipped) {
  const Batch cursor{.cursor = Bytes::copy_of("here")};
  live({whole(0), cursor});
  live({{.closed = {30}}, whole(30), cursor}, false);
  live({cursor, whole(60)}, false);
  EXPECT_EQ(not_live(), ranges({{1, 30}, {31, 60}}));
  EXPECT_EQ(gaps().presumed, ranges({}));
}

TEST_F(Liveness, ALifeThatSaysItResumesIsLiveWithNothingPresumed) {
  live({whole(0), begun(1), {.cursor = Bytes::copy_of("here")}});
  live({{.closed = {30}}, whole(30)}, true);
  EXPECT_TRUE(gaps().empty());
}

TEST_F(Liveness, NoLifeResumesWithoutACursorToResumeFrom) {
  live({whole(0)});
  live({whole(30)}, true);
  EXPECT_EQ(not_live(), ranges({{1, 30}}));
}

TEST_F(Liveness, WhatALifeSkipsWithoutSayingIsPresumedInTheRecordThatClosesIt) {
  live({whole(0), {.cursor = Bytes::copy_of("here")}});
  Life& life = rig.connect("left");
  const Instant sent_at = rig.world.now();
  rig.send(life, {.closed = {30}});
  EXPECT_LT(rig.world.now() - sent_at, 250ms);
  EXPECT_EQ(gaps().presumed, ranges({{1, 30}}));
  rig.send(life, whole(30));
  rig.send(life, whole(60));
  EXPECT_EQ(gaps(), (Gaps{.presumed = ranges({{1, 30}})}));
}

TEST_F(Liveness, NoPulseThatIsLostIsPresumed) {
  const Batch cursor{.cursor = Bytes::copy_of("here")};
  live({whole(0), cursor});
  live({{.closed = {30}, .lost = ranges({{5, 20}})}, cursor});
  live({whole(60)});
  EXPECT_EQ(not_live(), ranges({{5, 20}, {30, 60}}));
  EXPECT_EQ(gaps().presumed, ranges({{1, 5}, {20, 30}}));
}

TEST(ALifeThatDoesNotSay, LosesWhatACrashLeftOpenIfItIsClosedFirst) {
  const auto lost = [](std::optional<bool> resumes) {
    ingest::Liveness liveness;
    liveness.restart({16}, true, resumes);
    liveness.take({.closed = {11}, .cursor = Bytes::copy_of("here")}, {{10}, {11}});
    liveness.join({{11}, {15}});
    liveness.take(tagged_batch(15, 1), {{15}, {20}});
    return liveness.take_closed({20});
  };
  EXPECT_EQ(lost(std::nullopt), ranges({{11, 16}}));
  EXPECT_EQ(lost(true), ranges({{11, 15}}));
}

TEST(ALifeThatDoesNotSay, HasEveryPulseListedThatItWouldLoseBySayingNo) {
  std::mt19937 random(1);
  size_t presumed = 0;
  for (int round = 0; round < 5000; ++round) {
    ingest::Liveness silent;
    ingest::Liveness denying;
    Gaps listed;
    Pulse closed{10};
    const Pulse told_end = closed + random() % 4;
    silent.restart(told_end, true, std::nullopt);
    denying.restart(told_end, true, false);
    for (int step = 0; step < 6; ++step) {
      Batch batch = random() % 2 == 0 ? tagged_batch(closed.value + random() % 5, 1) : Batch();
      batch.closed = closed + random() % 4;
      if (random() % 3 == 0) batch.cursor = Bytes::copy_of("here");
      listed.add({.presumed = silent.take(batch, {closed, batch.closed})});
      EXPECT_EQ(denying.take(batch, {closed, batch.closed}), ranges({}));
      closed = batch.closed;
    }
    const PulseRanges lost = silent.take_closed(closed);
    const PulseRanges denied = denying.take_closed(closed);
    for (Pulse pulse; pulse < closed; ++pulse) {
      const bool is_presumed = contains(listed.presumed, pulse);
      presumed += is_presumed ? 1 : 0;
      ASSERT_EQ(is_presumed, contains(denied, pulse) && !contains(lost, pulse)) << round;
    }
  }
  EXPECT_GT(presumed, 1000);
}

TEST_F(Liveness, ALifeThatResumesLosesNothingHoweverLateItsFirstCursorComes) {
  live({whole(0), begun(1), {.cursor = Bytes::copy_of("here")}});
  Batch next = whole(30);
  next.cursor = Bytes::copy_of("further");
  live({{.closed = {30}}, next});
  EXPECT_EQ(not_live(), ranges({}));
}

TEST_F(Liveness, ALifeThatResumesNeedsNoCursorToCloseWhatWasLeftOpen) {
  live({whole(0), begun(1), {.cursor = Bytes::copy_of("here")}});
  live({{.closed = {2}}, {.closed = {3}}, {.closed = {9}}});
  EXPECT_EQ(not_live(), ranges({}));
}

TEST_F(Liveness, AJumpToWhereItStandsGoesOnFromThereAfterASignOff) {
  const Bytes cursor = Bytes::copy_of("here");
  live({whole(0), {.cursor = cursor}, {.sign_off = true}});
  live({{.closed = {1}, .jump = true, .cursor = cursor}, begun(41), {.closed = {60}}});
  EXPECT_EQ(not_live(), ranges({}));
}

TEST_F(Liveness, ASourceWithACursorIsTakenToResume) {
  live({whole(0), {.cursor = Bytes::copy_of("here")}});
  Batch next = whole(30);
  next.cursor = Bytes::copy_of("further");
  live({next});
  EXPECT_EQ(not_live(), ranges({}));
}

TEST_F(Liveness, ASplitCallThatIsMadeAgainCountsOnce) {
  Batch part = tagged_batch(0, 1, 100);
  part.continued = true;
  live({part});
  live({part, part});
  EXPECT_THAT(rig.connect("left").standing->open, testing::ElementsAre(OpenPulse{{0}, 0}));
  live({part, part, whole(0)});
  EXPECT_EQ(not_live(), ranges({}));
  uint64_t events = 0;
  for (const Seen& seen : rig.stream("left")) events += seen.record.events;
  EXPECT_EQ(events, 201);
}

TEST_F(Liveness, ASplitCallThatIsMadeAgainAsLateCountsOnce) {
  uint64_t calls = 0;
  for (const uint64_t pulse : {0, 1}) {
    Batch part = tagged_batch(pulse, 1, 100);
    Batch rest = tagged_batch(pulse, 2);
    part.continued = part.late = rest.late = true;
    // Pulse 0 is closed before the first part comes, and pulse 1 after it.
    live({{.closed = {1}}, part});
    live({{.closed = {pulse + 1}}, part, rest});
    // This one is a call of its own.
    live({part, rest});
    calls += 2;
    uint64_t events = gaps().late;
    for (const Seen& seen : rig.stream("left")) events += seen.record.events;
    EXPECT_EQ(events, 101 * calls);
  }
}

TEST_F(Liveness, ARefusedBatchLosesItsPulseUnlessItsIdIsWild) {
  Life& life = rig.connect("left");
  rig.send(life, whole(0));
  Batch damaged = begun(1);
  ++damaged.checksum;
  EXPECT_EQ(rig.send(life, damaged).fate, Outcome::kRefused);
  EXPECT_EQ(rig.send(life, begun(700)).fate, Outcome::kRefused);
  for (const uint64_t pulse : {1, 400, 800}) EXPECT_EQ(rig.send(life, whole(pulse)).reason, "");
  EXPECT_EQ(not_live(), ranges({{1, 2}}));
}

TEST_F(Liveness, ABatchThatIsTooLargeToSendLosesItsPulse) {
  Life& life = rig.connect("left");
  rig.send(life, whole(0));
  Batch large = whole(1);
  large.cursor = Bytes::copy_of(std::string(kMaxCursorBytes + 1, 'x'));
  EXPECT_EQ(rig.send(life, large).fate, Outcome::kRefused);
  rig.send(life, whole(2));
  EXPECT_EQ(not_live(), ranges({{1, 2}}));
  EXPECT_EQ(gaps().left_out, 1);
}

TEST_F(Liveness, ASplitCallThatIsNeverEndedLosesItsPulse) {
  Batch part = tagged_batch(1, 1, 100);
  part.continued = true;
  live({whole(0), part});
  live({tagged_batch(1, 2, 1, 2)});
  EXPECT_EQ(not_live(), ranges({{1, 2}}));
}

TEST_F(Liveness, RefusedEventsNameTheirClosedPulseUnlessIdsHaveBegunAgain) {
  Life& life = rig.connect("left");
  for (const uint64_t pulse : {0, 400, 800}) ASSERT_EQ(rig.send(life, whole(pulse)).reason, "");
  for (const uint64_t pulse : {1, 799})
    ASSERT_EQ(rig.send(life, begun(pulse)).fate, Outcome::kRefused);
  EXPECT_EQ(gaps().shut_out, ranges({{799, 800}}));
}

TEST_F(Liveness, ADeclaredLossOutlivesItsLife) {
  live({whole(0), {.lost = ranges({{3, 9}})}, {.sign_off = true}});
  live({{.closed = {5}}, {.closed = {20}}});
  EXPECT_EQ(not_live(), ranges({{3, 9}}));
}

TEST_F(Liveness, OnlyOpenPulsesCanBeDeclaredLostAndOnlySoMany) {
  Life& life = rig.connect("left");
  rig.send(life, whole(5));
  EXPECT_THAT(rig.send(life, {.lost = ranges({{5, 9}})}).reason, HasSubstr("pulse 5 is closed"));
  EXPECT_THAT(rig.send(life, {.lost = ranges({{9, 9}})}).reason, HasSubstr("holds no pulse"));
  Batch many;
  for (Pulse at{6}; many.lost.size() < kMaxOpenLosses; at = at + 2)
    many.lost.push_back({at, at + 1});
  EXPECT_EQ(rig.send(life, many).reason, "");
  EXPECT_THAT(rig.send(life, {.lost = ranges({{550, 551}})}).reason, HasSubstr("would be open"));
}

TEST(PulseRanges, JoinAndSplit) {
  PulseRanges all;
  for (const PulseRange& range : ranges({{10, 12}, {2, 4}, {20, 30}, {4, 5}, {11, 20}, {7, 7}})) {
    add_range(all, range);
  }
  EXPECT_EQ(all, ranges({{2, 5}, {10, 30}}));
  EXPECT_EQ(take_before(all, {15}), ranges({{2, 5}, {10, 15}}));
  EXPECT_EQ(all, ranges({{15, 30}}));
}

}  // namespace
}  // namespace halvard::sim
