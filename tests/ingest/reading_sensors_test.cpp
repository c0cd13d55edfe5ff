#include "pipeline/ingest/checks/reading_sensors.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace halvard::ingest {
namespace {

using testing::HasSubstr;

/// Version 3 removed a sensor in T at pulse 100, and one in mT began at pulse 300.
const SourceSpec kReplaced{.name = "sample",
                           .kind = SourceKind::kSensors,
                           .sensors = {{"field", "mT", 0, {7, {300}}}},
                           .former_sensors = {{0, "field", {100}, 0, "T", 2, 3}}};

/// The generation and unit that it gets, or why it is refused.
std::string named(const Taking& taking, Pulse pulse, std::optional<std::string> unit = {},
                  const SourceSpec& source = kReplaced) {
  Reading reading{.pulse = pulse, .name = "field", .unit = std::move(unit), .generation = 99};
  const std::optional<std::string> cause = name_sensor(source, taking, reading);
  return cause.value_or(
      fmt::format("{} {}", reading.generation.value(), reading.unit.value_or("?")));
}

TEST(AStampedReading, IsOfTheSensorAtItsPulseUnlessItsUnitSaysOtherwise) {
  EXPECT_EQ(named({}, {99}), "2 T");
  EXPECT_EQ(named({}, {99}, "mT"), "7 mT");
  EXPECT_EQ(named({}, {239}), "2 ?");
  EXPECT_EQ(named({}, {239}, "mT"), "7 mT");
  EXPECT_EQ(named({}, {240}), "7 mT");
  EXPECT_THAT(named({}, {100}, "T"), HasSubstr(R"(is in "mT", but its reading is in "T")"));
}

TEST(AReadingThatWaitedAcrossAnEdit, IsOfTheNewSensorOnlyByItsUnit) {
  const Taking across{.stamped = false, .least_version = 2};
  EXPECT_EQ(named(across, {}), "2 ?");
  EXPECT_EQ(named(across, {}, "T"), "2 T");
  EXPECT_EQ(named(across, {}, "mT"), "7 mT");
  const Taking after{.stamped = false, .least_version = 4};
  EXPECT_EQ(named(after, {}), "7 mT");
  EXPECT_THAT(named(after, {}, "T"), HasSubstr("but its reading is in"));

  SourceSpec removed = kReplaced;
  removed.sensors.clear();
  EXPECT_EQ(named(across, {}, {}, removed), "2 ?");
  EXPECT_THAT(named(after, {}, {}, removed), HasSubstr("has been removed"));
}

}  // namespace
}  // namespace halvard::ingest
