#include <gtest/gtest.h>

#include "model/instrument/load.hpp"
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
    gathered.covers = {{.source = one, .shares = {Share{0}}}};
    return compose(instrument, state, {begin, begin + 6}, gathered, {}).frame.value().in_force;
  };
  state.apply({.sensors = ends()});
  EXPECT_EQ(in_force_at({12}), std::vector{state.readings[one]["kept"]});
  EXPECT_EQ(in_force_at({6}).size(), 3);
  EXPECT_TRUE(ends().empty());
}

}  // namespace
}  // namespace halvard::root
