#include <gtest/gtest.h>

#include "model/instrument/load.hpp"
#include "model/instrument/sensor_generations.hpp"
#include "pipeline/root/composer.hpp"
#include "pipeline/windows/listed_readings.hpp"

namespace halvard::root {
namespace {

TEST(AFrame, ListsReadingsUntilAllItsSourcesTogetherPassTheLimit) {
  const Instrument instrument = parse_instrument(R"(
    [[instrument]]
    name = "test"
    pulse_hz = 60
    bank = [{ name = "bank", width = 4, height = 4, first_id = 1 }]
    sensor = [{ name = "a", unit = "K", source = "one" }, { name = "b", unit = "K", source = "two" }]
  )");
  const SourceIndex two = instrument.find_source("two").value();
  for (const size_t second : {10, 11}) {
    Gathered gathered;
    gathered.covers = {{.source = instrument.find_source("one").value(), .shares = {Share{0}}},
                       {.source = two, .shares = {Share{0}}}};
    gathered.covers[0].readings.assign(kMaxWindowReadings - 10, {{0}, "a"});
    gathered.covers[1].readings.assign(second, {{0}, "b"});
    gathered.covers[1].readings.back().value = 7;

    Frame frame = compose(instrument, {}, {.end = {6}}, gathered, {}).frame.value();
    EXPECT_EQ(frame.gaps[two].unlisted, second == 10 ? 0 : 10);
    EXPECT_EQ(frame.readings.size() + frame.gaps[two].unlisted, kMaxWindowReadings - 10 + second);
    EXPECT_EQ(frame.readings.back().value, 7);
  }
}

TEST(AFrame, ListsNoReadingOfASensorWhoseEndAReleaseDidNotRecord) {
  const Instrument instrument = parse_instrument(R"(
    [[instrument]]
    name = "test"
    pulse_hz = 60
    bank = [{ name = "bank", width = 4, height = 4, first_id = 1 }]
    sensor = [{ name = "gone", source = "one" }, { name = "moved", source = "one" },
              { name = "kept", source = "one" }, { name = "b", source = "two" }]
  )");
  const SourceIndex one = instrument.find_source("one").value();
  const Revision now{.version = 1,
                     .parts = {{"sensor/gone", {}}, {"sensor/moved", {"source = 'two'"}}}};
  FrameState state;
  state.readings.resize(one + 1);
  for (const char* name : {"gone", "moved", "kept"}) state.readings[one][name] = {{0}, name};
  const auto ends = [&] {
    return state.sensors.unrecorded_ends(instrument, now, state.readings, {12});
  };
  const auto in_force_at = [&](Pulse begin) {
    Gathered gathered;
    gathered.covers = {
        {.source = one, .shares = {Share{0}}, .sensors = sensors_by_name(instrument.sources[one])}};
    return compose(instrument, state, {begin, begin + 6}, gathered, {}).frame.value().in_force;
  };
  state.apply({.sensors = ends()});
  EXPECT_EQ(in_force_at({12}), std::vector{state.readings[one]["kept"]});
  EXPECT_EQ(in_force_at({6}).size(), 3);
  EXPECT_TRUE(ends().empty());
}

/// One sensor, through windows of six pulses that come 20 ms apart.
class ASensor : public testing::Test {
 protected:
  static constexpr int64_t kPeriodNs = 20'000'000;

  Frame next(std::vector<Reading> readings = {}, bool lost = false) {
    Window window{state_.published, state_.published + 6};
    for (Pulse pulse = window.begin; has_beam && pulse < window.end; ++pulse)
      window.pulses.push_back({pulse, time_ns += kPeriodNs});
    const SourceIndex source = instrument_.find_source("sample").value();
    Gathered gathered;
    gathered.covers = {{.source = source,
                        .shares = {Share{0}},
                        .readings = std::move(readings),
                        .lost = lost,
                        .sensors = sensors_by_name(instrument_.sources[source]),
                        .rivals = std::exchange(rivals, {})}};
    const Commit commit = compose(instrument_, state_, window, gathered, {});
    state_.apply(decode<Commit>(encode(commit)).value());
    return commit.frame.value();
  }

  int64_t time_ns = 1'000'000'000'000;
  bool has_beam = true;
  /// For the next window.
  SensorRivals rivals;

 private:
  Instrument instrument_ = parse_instrument(R"(
    [[instrument]]
    name = "test"
    pulse_hz = 50
    bank = [{ name = "bank", width = 4, height = 4, first_id = 1 }]
    sensor = [{ name = "t", stale_after_s = 10 }]
  )");
  FrameState state_;
};

TEST_F(ASensor, HasNoValueAfterAnUnplacedReading) {
  next({{{1}, "t", 300}});
  const Frame own =
      next({{.pulse = {8}, .name = "t", .value = 4, .placement = Placing::kUnplaced}});
  EXPECT_TRUE(own.readings.at(0).valid);
  EXPECT_EQ(own.sensor_gaps.at("t"), (PulseRanges{{{8}, {12}}}));
  EXPECT_FALSE(next().in_force.at(0).valid);
}

TEST_F(ASensor, IsDoubtedAfterwardsOnlyWhereNoFrameDidSo) {
  next({{{1}, "t", 300}});
  for (const PulseRange pulses : {PulseRange{{10}, {12}}, PulseRange{{12}, {18}}}) {
    rivals["t"].add(pulses, {4, 4});
    EXPECT_TRUE(next().gaps.empty());
  }
  Reading marked{.pulse = {20}, .name = "t", .value = 4, .placement = Placing::kEstimated};
  marked.earliest = {3};
  marked.latest = {20};
  const Frame own = next({marked});
  EXPECT_EQ(own.sensor_doubts.at("t"), (PulseRanges{{{18}, {20}}}));
  ASSERT_EQ(own.gaps.size(), 1);
  EXPECT_EQ(own.gaps.begin()->second.late_rivals.at("t").pulses(), (PulseRanges{{{3}, {10}}}));
}

TEST_F(ASensor, IsDoubtedBackToTheReadingBeforeIfALateOneHasNoEarliestPulse) {
  next({{{4}, "t", 300}});
  const Frame own = next({{.pulse = {6}, .name = "t", .placement = Placing::kLate, .latest = {5}}});
  ASSERT_EQ(own.gaps.size(), 1);
  EXPECT_EQ(own.gaps.begin()->second.late_rivals.at("t").pulses(), (PulseRanges{{{4}, {6}}}));
}

TEST_F(ASensor, GetsALateRivalWhereFramesDoubtedItForAnotherValue) {
  next({{{1}, "t", 300}});
  rivals["t"].add({{6}, {12}}, {301, 301});
  next();
  const Frame own = next({{.pulse = {12},
                           .name = "t",
                           .value = 4,
                           .placement = Placing::kLate,
                           .earliest = {7},
                           .latest = {7}}});
  ASSERT_EQ(own.gaps.size(), 1);
  EXPECT_EQ(own.gaps.begin()->second.late_rivals.at("t").values_in({{11}, {12}}),
            (ValueRange{4, 4}));
}

TEST_F(ASensor, HasNoValueFromAReadingThatComesStaleWithoutBeam) {
  has_beam = false;
  while (next().window.end < Pulse{600}) {
  }
  for (const bool is_stale : {false, true}) {
    const Pulse first = next().window.end;
    const Pulse read = first - (is_stale ? 501 : 499);
    next({{.pulse = first,
           .name = "t",
           .placement = Placing::kLate,
           .earliest = read,
           .latest = read}});
    EXPECT_EQ(next().in_force.at(0).valid, !is_stale);
    next({{.pulse = first + 12, .name = "t", .age_ns = is_stale ? 11'000'000'000 : 9'000'000'000}});
    EXPECT_EQ(next().in_force.at(0).valid, !is_stale);
  }
}

TEST_F(ASensor, KeepsALateReadingsMarkAndAge) {
  const int64_t read_ns = next().window.pulses[2].time_ns;
  const Reading late{
      .pulse = {6}, .name = "t", .placement = Placing::kLate, .earliest = {2}, .latest = {3}};
  next({late});
  const Frame frame = next();
  EXPECT_EQ(frame.in_force, std::vector{late});
  EXPECT_EQ(frame.in_force.at(0).read_ns, read_ns);
}

TEST_F(ASensor, GetsNoNewerByBeingGivenAgain) {
  const auto give = [this](int64_t age_ns) {
    const Pulse first = next().window.end;
    return next({{.pulse = first, .name = "t", .value = 77, .age_ns = age_ns}});
  };
  const Frame fresh = give(4'000'000'000);
  EXPECT_TRUE(fresh.sensor_gaps.empty());
  EXPECT_EQ(next().in_force.at(0).read_ns, fresh.window.pulses.front().time_ns - 4'000'000'000);
  for (const int64_t age_ns : {int64_t{11'000'000'000}, kUnknownAge}) {
    const Frame frame = give(age_ns);
    EXPECT_EQ(frame.sensor_gaps.at("t"), (PulseRanges{{frame.window.begin, frame.window.end}}));
  }
}

TEST_F(ASensor, GoesStaleWithinAStandstill) {
  for (const int64_t seconds_before : {5, 15}) {
    const Pulse standing = next().window.end;
    time_ns += 3600'000'000'000;
    next({{standing, "t", 300, time_ns - seconds_before * 1'000'000'000}});
    EXPECT_EQ(next().in_force.at(0).valid, seconds_before == 5);
  }
}

TEST_F(ASensor, GoesStaleBeforeTimingsFirstPulse) {
  EXPECT_EQ(next({{{0}, "t", 300, time_ns - 15'000'000'000}}).sensor_gaps.count("t"), 1);
}

TEST_F(ASensor, IsAsOldAsItsOwnTimeSaysIfItHasNoEarliestPulse) {
  next();
  next({{.pulse = {6},
         .name = "t",
         .time_ns = time_ns - 15'000'000'000,
         .placement = Placing::kLate}});
  EXPECT_FALSE(next().in_force.at(0).valid);
}

TEST_F(ASensor, HasNoValueAfterReadingsThatAreWrittenOff) {
  next({{{1}, "t", 300}});
  next({}, /*lost=*/true);
  EXPECT_FALSE(next().in_force.at(0).valid);
}

}  // namespace
}  // namespace halvard::root
