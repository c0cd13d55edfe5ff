#include "pipeline/retention/policy.hpp"

#include <gmock/gmock.h>

namespace halvard::retention {
namespace {

using std::chrono::hours;

TEST(Ages, NothingSeemsOlderThanItIsOrMuchYounger) {
  constexpr Duration kStep = 20s;
  Ages ages;
  for (uint64_t step = 1; step <= 20'000; ++step) {
    ages.pass(kStep);
    ages.mark(Pulse{step}, {});
    if (step % 1000 != 0) continue;
    ages = decode<Ages>(encode(ages)).value();
    for (const hours age : {hours(1), hours(72)}) {
      const auto steps = static_cast<uint64_t>(age / kStep);
      if (step < steps) continue;
      EXPECT_LE(ages.older_than(age).counted.value, step - steps);
      EXPECT_GE(ages.older_than(age).counted.value + steps / 50, step - steps);
    }
  }
  EXPECT_LT(encode(ages).size(), 20'000U);
}

TEST(Ages, ARunKeepsItsAgeOnlyWhileItIsFiled) {
  Ages ages;
  ages.mark({}, {1, 2});
  ages.pass(10s);
  ages.mark({}, {2, 3});
  ages.pass(10s);
  ages.mark({}, {1, 2, 3});
  EXPECT_THAT(ages.older_than(15s).filed, testing::ElementsAre(2));
  EXPECT_THAT(ages.older_than(10s).filed, testing::ElementsAre(2, 3));
}

TEST(Standing, OnlyARunThatIsBeyondDoubtIsFiled) {
  Instrument instrument;
  instrument.sources = {{.kind = SourceKind::kTiming}, {.kind = SourceKind::kDetector}};
  using catalogue::Record;
  const auto after = [&](const std::function<void(Record&)>& change) {
    Record record{.summary = RunSummary{.plan = {.id = 1, .begin = Pulse{10}, .end = Pulse{20}},
                                        .totals_at = Offset{7},
                                        .audit = Audit::kEqual},
                  .exported = catalogue::Manifest{
                      .landmark = {Offset{7}}, .automatic = true, .recounted = true}};
    change(record);
    return standing_of(instrument, record);
  };
  using enum Standing;
  EXPECT_EQ(after([](Record& /*as_it_is*/) {}), kFiled);
  EXPECT_EQ(after([](Record& one) { one.exported.reset(); }), kNeeded);
  EXPECT_EQ(after([](Record& one) { one.exported->automatic = false; }), kNeeded);
  EXPECT_EQ(after([](Record& one) { one.exported->landmark.offset = Offset{6}; }), kNeeded);
  EXPECT_EQ(after([](Record& one) { one.exported->sources[1].events = 1; }), kNeeded);
  EXPECT_EQ(after([](Record& one) { one.summary->late[1].events = 1; }), kNeeded);
  EXPECT_EQ(after([](Record& one) { one.reductions.emplace_back(); }), kNeeded);
  EXPECT_EQ(after([](Record& one) { one.exported->recounted = false; }), kDoubtful);
  EXPECT_EQ(after([](Record& one) { one.summary->audit = Audit::kImpossible; }), kDoubtful);
  EXPECT_EQ(after([](Record& one) { one.notes["recount"] = R"({"equal":false})"; }), kDoubtful);
  EXPECT_EQ(after([](Record& one) { one.notes["deleted"] = "{}"; }), kEmpty);
}

TEST(Quota, LetsSourcesCatchUpWithTheLastEventsThatAreSavedAndNoFurther) {
  const RetentionRule rule{.keep_events = 1s, .quota_bytes = 1};
  FrameState state{.published = Pulse{30}};
  EXPECT_EQ(catch_up_end(rule, state), Pulse{});
  for (const uint64_t begin : {0, 6, 12, 18, 24}) {
    state.open.update({.window = {.begin = Pulse{begin}, .end = Pulse{begin + 6}},
                       .tallies = {{.saved = begin == 12 ? 5U : 0U}}});
  }
  EXPECT_EQ(catch_up_end(rule, state), Pulse{18});
  EXPECT_EQ(catch_up_end({.quota_bytes = 1}, state), Pulse{}) << "nothing would expire";
}

/// Run N has the pulses from 100 N to 100 N + 50, and was filed N hours after the start.
class Policy : public testing::Test {
 protected:
  Policy() {
    std::set<RunId> filed;
    for (RunId run = 1; run <= 5; ++run) {
      runs[run] = {{Pulse{100 * run}, Pulse{100 * run + 50}}, Standing::kFiled};
      filed.insert(run);
      state.published = Pulse{100 * run + 80};
      ages.pass(hours(1));
      ages.mark(state.published, filed, {Offset{10 * run}, state.published});
    }
  }

  Step next(bool lacks_room = false) const {
    return next_step({rule, ages, runs, state, 5, lacks_room});
  }

  std::vector<RunId> delete_runs(bool lacks_room) {
    std::vector<RunId> deleted;
    for (Step step; std::holds_alternative<RunId>(step = next(lacks_room));)
      runs[deleted.emplace_back(std::get<RunId>(step))].standing = Standing::kEmpty;
    return deleted;
  }

  PulseRanges clear() {
    PulseRanges deleted;
    for (Step step; std::holds_alternative<Clearing>(step = next());) {
      add_range(ages.cleared, std::get<Clearing>(step).pulses);
      for (const auto& order : std::get<Clearing>(step).orders)
        add_range(deleted, {order.begin, order.end});
    }
    return deleted;
  }

  RetentionRule rule;
  Ages ages;
  KnownRuns runs;
  FrameState state;
};

TEST_F(Policy, WithNoRuleNothingGoes) {
  ages.pass(hours(100'000));
  EXPECT_FALSE(lacks_room(rule, {.used_bytes = 100}));
  EXPECT_EQ(next().index(), 0U);
}

TEST_F(Policy, RunsGoOldestFirstByAgeAndThenForRoom) {
  rule.keep_events = rule.keep_outside_runs = hours(2);
  runs[2].standing = Standing::kNeeded;
  state.runs[5];
  EXPECT_THAT(delete_runs(false), testing::ElementsAre(1, 3));
  EXPECT_THAT(delete_runs(true), testing::ElementsAre(4));
}

TEST_F(Policy, RoomIsThatOfTheArchivesOrOfTheQuota) {
  rule = {.keep_free = 0.2, .quota_bytes = 50};
  EXPECT_FALSE(lacks_room(rule, {39, 79, 21}));
  EXPECT_TRUE(lacks_room(rule, {39, 81, 19}));
  EXPECT_TRUE(lacks_room(rule, {41, 79, 21}));
}

TEST_F(Policy, AnArchiveThatDoesNotAnswerMayHaveTheRoom) {
  rule = {.keep_free = 0.25};
  EXPECT_FALSE(lacks_room(rule, {0, 80, 20, 30}));
  EXPECT_TRUE(lacks_room(rule, {0, 80, 20, 5}));
  EXPECT_FALSE(lacks_room(rule, {0, 80, 20, std::nullopt}));
  EXPECT_TRUE(lacks_room(rule, {0, 91, 9, std::nullopt})) << "the others are about to fill up";
}

TEST_F(Policy, NoPulseOfARunGoesAsOutsideWhicheverRunsAreKnown) {
  rule.keep_outside_runs = hours(1);
  const KnownRuns all = runs;
  for (uint32_t known = 0; known < 32; ++known) {
    ages.cleared.clear();
    std::erase_if(runs, [known](const auto& run) { return (known >> (run.first - 1)) % 2 == 0; });
    PulseRanges deleted = clear();
    runs = all;
    for (const PulseRange& more : clear()) add_range(deleted, more);
    for (uint64_t pulse = 0; pulse < 700; ++pulse) {
      const bool outside = pulse < 100 || pulse % 100 >= 50;
      ASSERT_EQ(contains(deleted, Pulse{pulse}), outside && pulse < 480) << known << " " << pulse;
    }
  }
}

TEST_F(Policy, EventsAfterTheLastKnownRunStayUntilTimingHasSaidThatItIsTheLast) {
  rule.keep_outside_runs = hours(1);
  ages.pass(hours(2));
  const auto end_with = [this](RunId newest, bool knows_newest) {
    Situation now{rule, ages, runs, state, newest};
    now.knows_newest = knows_newest;
    return std::get<Clearing>(next_step(now)).pulses.end.value;
  };
  EXPECT_EQ(end_with(5, true), 580U);
  EXPECT_EQ(end_with(5, false), 550U);
  EXPECT_EQ(end_with(6, true), 550U);
}

TEST_F(Policy, EventsOutsideRunsNeverGoForRoomOrBeforeTheyAreCounted) {
  rule.keep_outside_runs = hours(10);
  delete_runs(true);
  EXPECT_EQ(next(true).index(), 0U);
  ages.pass(hours(20));
  state.published = Pulse{60};
  EXPECT_THAT(clear(), testing::ElementsAre(PulseRange{{}, Pulse{60}}));
}

TEST_F(Policy, BinsStayForACheckpointAndForARunThatIsNotRetired) {
  rule.keep_frames = hours(1);
  const auto end_with = [this](uint64_t checkpoint) {
    Situation now{rule, ages, runs, state};
    now.checkpoint = Offset{checkpoint};
    return std::get<archive::OffsetRange>(next_step(now)).end.value;
  };
  EXPECT_EQ(end_with(50), 40U);
  EXPECT_EQ(end_with(33), 33U);
  state.runs[3].plan.begin = Pulse{300};
  EXPECT_EQ(end_with(50), 20U);
}

}  // namespace
}  // namespace halvard::retention
