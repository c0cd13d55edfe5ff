#include "kafka/assembler.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "kafka/fixture.hpp"
#include "kafka/messages.hpp"

namespace halvard::kafka {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

int64_t at(double pulses) {
  return kStartNs + std::llround(pulses * kPeriodNs);
}

class Rig {
 public:
  explicit Rig(bool timing = false)
      : config_(test_config(timing)),
        assembler_(instrument_, config_, {test_places(), {.next_pulse = Pulse{1}}}) {}

  void put(size_t lane, const Bytes& value) {
    assembler_.take({{lane, ends_[lane]++}, at(5), value.span()}, kNowNs);
  }
  void event(size_t lane, int64_t time_ns) { put(lane, ev44("detector", {{time_ns, {1}, {5}}})); }
  Yield close(int64_t horizon_ns) { return assembler_.close({ends_, kNowNs, horizon_ns}); }
  const Assembler& assembler() const { return assembler_; }

 private:
  Instrument instrument_ = test_instrument();
  Config config_;
  Assembler assembler_;
  std::vector<int64_t> ends_ = std::vector<int64_t>(test_places().size());
};

std::vector<size_t> counts(const Yield& yield, SourceIndex source = 1) {
  std::vector<size_t> found;
  for (const ClosedPulse& pulse : yield.pulses) {
    size_t& count = found.emplace_back();
    for (const Piece& piece : pulse.pieces) count += piece.source == source ? piece.events : 0;
  }
  return found;
}

std::vector<std::pair<std::string, int64_t>> incidents(const Yield& yield) {
  std::vector<std::pair<std::string, int64_t>> found;
  found.reserve(yield.incidents.size());
  for (const Incident& one : yield.incidents) found.emplace_back(one.kind, one.origin.offset);
  return found;
}

std::vector<std::string> orders(const Yield& yield) {
  std::vector<std::string> found;
  for (const auto& [origin, command] : yield.orders) {
    const bool starts = command.kind == Command::Kind::kStartRun;
    found.push_back(
        fmt::format("{} {}", starts ? command.name : "stop", command.at.value_or(Pulse{})));
  }
  return found;
}

TEST(Assembler, JoinsAPulseAcrossMessagesAndPartitionsAndSplitsItBySource) {
  Rig rig;
  rig.put(kEventsB,
          ev44("detector", {{at(1), {201}, {5}}, {at(0) + 90, {1, 300, 150}, {5, 6, 7}}}));
  rig.put(kEventsA, ev44("detector", {{at(0), {100}, {5}}}));
  rig.put(kEventsA, ev44("monitor", {{at(1), {4095, 4095}, {5, 6}}}));
  const Yield yield = rig.close(at(9));
  EXPECT_THAT(counts(yield, 1), ElementsAre(3, 0)) << "with the unknown pixel 150";
  EXPECT_THAT(counts(yield, 2), ElementsAre(1, 1));
  EXPECT_THAT(counts(yield, 3), ElementsAre(0, 2));
  EXPECT_THAT(incidents(yield), IsEmpty());
  EXPECT_EQ(rig.assembler().held_bytes(), 0);
}

TEST(Assembler, CountsEmptyPulsesRightWhileThePeriodDrifts) {
  Rig rig;
  // Dividing the time by the period would be ten pulses out by the end.
  for (int pulse = 0; pulse <= 1000; pulse += 4) rig.event(kEventsA, at(pulse * 1.01));
  const std::vector<size_t> found = counts(rig.close(kNowNs));
  ASSERT_EQ(found.size(), 1001);
  for (size_t pulse = 0; pulse < found.size(); ++pulse) EXPECT_EQ(found[pulse], pulse % 4 == 0);
}

TEST(Assembler, InventsNoPulsesForALongSilence) {
  Rig rig;
  rig.event(kEventsA, at(0));
  rig.event(kEventsA, at(5000));
  EXPECT_THAT(counts(rig.close(kNowNs)), ElementsAre(1, 1));
}

TEST(Assembler, TakesChargeAndVetoesOnceFromTheTimingTopic) {
  Rig rig(true);
  rig.put(kEventsA, pu00(at(0), 0.5, 4));
  rig.put(kEventsB, pu00(at(0), 0.5, 4));
  rig.event(kEventsA, at(3));
  const Yield yield = rig.close(at(9));
  ASSERT_THAT(counts(yield), ElementsAre(0, 1));
  EXPECT_EQ(yield.pulses[0].info, (PulseInfo{Pulse{1}, at(0), 0.5, 4}));
  EXPECT_THAT(incidents(yield), ElementsAre(Pair("no_timing", 1)));
}

TEST(Assembler, ReportsALateEventWithItsOffsetAndPutsItNowhere) {
  Rig rig;
  rig.event(kEventsA, at(0));
  EXPECT_THAT(counts(rig.close(at(0))), ElementsAre(1));
  rig.put(kEventsA, ev44("detector", {{at(0), {1, 2}, {5, 6}}, {at(1), {1}, {5}}}));
  const Yield yield = rig.close(at(9));
  EXPECT_THAT(counts(yield), ElementsAre(1));
  ASSERT_THAT(incidents(yield), ElementsAre(Pair("late", 1)));
  EXPECT_EQ(yield.incidents[0].events, 2);
}

TEST(Assembler, ReportsABadClockAndAWrongUnit) {
  Rig rig;
  rig.event(kEventsA, at(0));
  rig.event(kEventsA, std::numeric_limits<int64_t>::max());
  rig.event(kEventsA, kStartMs);
  rig.event(kEventsA, -1);
  rig.put(kMotion, f144("temperature", kNowNs * 2, 1));
  rig.put(kRuns, pl72("in nanoseconds", kStartNs));
  rig.event(kEventsA, at(1));
  const Yield yield = rig.close(kNowNs);
  EXPECT_THAT(counts(yield), ElementsAre(1, 1));
  EXPECT_THAT(incidents(yield),
              ElementsAre(Pair("bad_time", 1), Pair("bad_time", 2), Pair("bad_time", 3),
                          Pair("bad_time", 0), Pair("bad_time", 0)));
  EXPECT_EQ(rig.assembler().held_bytes(), 0);
}

TEST(Assembler, ReportsEventsThatNoSourceCanTake) {
  Rig rig;
  rig.put(kEventsA, ev44("other monitor", {{at(0), {}, {5}}}));
  EXPECT_THAT(incidents(rig.close(kNowNs)), ElementsAre(Pair("unknown_source", 0)));
}

TEST(Assembler, OrdersReadingsAndKeepsEachOnce) {
  Rig rig;
  rig.put(kMotion, f144("SIM:T.RBV", at(-900'000), 280));
  rig.put(kMotion, f144("SIM:T.RBV", at(1.7), 282));
  rig.put(kMotion, f144("SIM:T.RBV", at(1.2), 281));
  rig.put(kMotion, f144("SIM:T.RBV", at(1.2), 999));
  rig.put(kMotion, f144("another instrument's", at(1), 1));
  const size_t bytes = rig.assembler().held_bytes();
  for (int again = 0; again < 1000; ++again) rig.put(kMotion, f144("SIM:T.RBV", at(1.7), 282));
  EXPECT_EQ(rig.assembler().held_bytes(), bytes);
  for (const int pulse : {0, 1, 2}) rig.event(kEventsA, at(pulse));
  const Yield yield = rig.close(at(1));
  EXPECT_THAT(yield.pulses.at(0).readings,
              ElementsAre(Reading{Pulse{1}, "temperature", 280, at(-900'000)}));
  EXPECT_THAT(yield.pulses.at(1).readings,
              ElementsAre(Reading{Pulse{2}, "temperature", 281, at(1.2)},
                          Reading{Pulse{2}, "temperature", 282, at(1.7)}));
  EXPECT_THAT(incidents(yield), ElementsAre(Pair("conflict", 3)));

  rig.put(kMotion, f144("SIM:T.RBV", at(1.7), 282));
  rig.put(kMotion, f144("SIM:T.RBV", at(1.5), 7));
  const Yield later = rig.close(at(2));
  EXPECT_THAT(later.pulses.at(0).readings, IsEmpty());
  EXPECT_THAT(incidents(later), ElementsAre(Pair("late", 1006)));
}

TEST(Assembler, KeepsOnlyTheNewestReadingsWhileThereAreNoPulses) {
  Rig rig;
  for (int step = 0; step < 5000; ++step) {
    rig.put(kMotion, f144("temperature", at(step), step));
    ASSERT_THAT(rig.close(at(step)).pulses, IsEmpty());
  }
  rig.event(kEventsA, at(5000));
  const std::vector<Reading> readings = rig.close(at(5000)).pulses.at(0).readings;
  EXPECT_LT(readings.size(), 100);
  EXPECT_EQ(readings.back().value, 4999);
}

TEST(Assembler, CutsBackToBackRunsAtTheirTimesNotAtTheirArrival) {
  Rig rig;
  rig.put(kRuns, pl72("first", kStartMs + 100));
  rig.put(kRuns, run_stop("first", kStartMs + 350));
  rig.put(kRuns, pl72("second", kStartMs + 350, kStartMs + 600));
  rig.put(kRuns, run_stop("of another instrument", kStartMs + 400));
  EXPECT_THAT(orders(rig.close(at(-1))), IsEmpty());
  for (int pulse = 0; pulse < 8; ++pulse) rig.event(kEventsB, at(pulse));
  const Yield yield = rig.close(at(9));
  EXPECT_THAT(orders(yield), ElementsAre("first 2", "stop 5", "second 5", "stop 7"));
  EXPECT_THAT(incidents(yield), ElementsAre(Pair("run", 3)));
}

TEST(Assembler, StopsARunWhoseProducersAreSilent) {
  Rig rig;
  rig.put(kRuns, pl72("run", kStartMs));
  rig.event(kEventsA, at(0));
  rig.put(kRuns, run_stop("run", 0));
  const Yield yield = rig.close(kNowNs);
  EXPECT_THAT(counts(yield), ElementsAre(1, 0, 0, 0, 0)) << "until Kafka's own timestamp";
  EXPECT_THAT(orders(yield), ElementsAre("run 1", "stop 6"));
}

TEST(Assembler, SaysSoWhenARunStartsLaterThanStated) {
  Rig rig;
  rig.event(kEventsA, at(3));
  EXPECT_THAT(counts(rig.close(at(3))), ElementsAre(1));
  rig.put(kRuns, pl72("run", kStartMs));
  const Yield yield = rig.close(at(3));
  EXPECT_THAT(orders(yield), ElementsAre("run 2"));
  EXPECT_THAT(incidents(yield), ElementsAre(Pair("late", 0)));
}

}  // namespace
}  // namespace halvard::kafka
