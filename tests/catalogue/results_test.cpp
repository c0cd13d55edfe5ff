#include "pipeline/catalogue/results.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace halvard::catalogue {
namespace {

ResultChange publishing(uint64_t id, std::string name = "a") {
  return {.id = id, .name = std::move(name), .result = Result()};
}

TEST(ARunsResults, TakeOnlySoManyBytesAndLeaveRoomForTheFinalOnes) {
  Record record;
  ResultChange change = publishing(1);
  change.body_bytes = 1 << 20;
  const auto fill = [&] {
    while (change_result(record, change, Offset{change.id})) ++change.id;
  };
  EXPECT_THROW(fill(), Error);
  EXPECT_EQ(version_of(record.results, "a"), 191);
  change.is_run_finished = true;
  EXPECT_THROW(fill(), Error);
  EXPECT_EQ(version_of(record.results, "a"), 255);
  EXPECT_LT(encode(record).size(), 200);
  EXPECT_TRUE(change_result(record, {.id = 1000, .name = "a"}, {}));
}

TEST(ARunsResults, AreOnlySoMany) {
  Record record;
  for (uint64_t id = 1; id <= kMaxResults; ++id)
    ASSERT_TRUE(change_result(record, publishing(id, std::to_string(id)), {}));
  EXPECT_THROW(change_result(record, publishing(100), {}), Error);
  EXPECT_TRUE(change_result(record, publishing(101, "1"), {}));
}

TEST(ARepeatedResult, DoesNotReturnAfterItWasWithdrawn) {
  Record record;
  ResultChange first = publishing(1);
  first.if_version = 0;
  ASSERT_TRUE(change_result(record, first, {}));
  ASSERT_TRUE(change_result(record, {.id = 2, .name = "a"}, {}));
  record = decode<Record>(encode(record)).value();
  EXPECT_FALSE(change_result(record, first, {}));
  ASSERT_TRUE(change_result(record, publishing(3), {}));
  EXPECT_EQ(version_of(record.results, "a"), 2);
}

TEST(AResultOfAFinishedRun, IsOutOfDateIfItLacksPulsesFinalCountsOrLateEvents) {
  RunSummary run{.plan = {.begin = Pulse{600}, .end = Pulse{660}}, .totals_at = Offset{}};
  run.exposure.pulses = 60;
  const auto why = [&](const Result& result) {
    return why_out_of_date({.by_name = {{"a", result}}}, "a", RunReach(run, Pulse{900}), 60);
  };
  const PulseRange whole{Pulse{600}, Pulse{660}};
  EXPECT_EQ(why({.pulses = whole}), "");
  EXPECT_EQ(why({.pulses = {whole.begin, whole.end - 1}}), "it lacks the last 0.02 s of the run");
  EXPECT_EQ(why({}), "it lacks the last 1.0 s of the run");
  EXPECT_NE(why({.pulses = whole, .is_partial = true}), "");
  run.late[1].events = 3;
  EXPECT_EQ(why({.pulses = whole}), "late events have come since");
  EXPECT_EQ(why({.pulses = whole, .late_events = 3}), "");
}

}  // namespace
}  // namespace halvard::catalogue
