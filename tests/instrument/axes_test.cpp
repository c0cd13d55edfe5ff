#include <gmock/gmock.h>

#include "base/error.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/missing_geometry.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/reach.hpp"
#include "model/instrument/revision.hpp"

namespace halvard {
namespace {

Instrument beamline(std::string_view keys, std::string_view histogram, double metres = 10) {
  return parse_instrument(fmt::format(R"([[instrument]]
    name = "x"
    pulse_hz = 60
    moderator_distance = {}
    bank = [{{ name = "a", width = 4, height = 4, first_id = 1, distance = 2, two_theta = [10, 90] }},
            {{ name = "b", width = 4, height = 4, first_id = 20, distance = 2, difc = [900, 990] }}]
    histogram = [{{ name = "h", {} }}]
    {})",
                                      metres, histogram, keys));
}

std::string refusal(std::string_view keys, std::string_view histogram, double metres = 10) try {
  check_pixel_files(beamline(keys, histogram, metres));
  return "";
} catch (const Error& error) {
  return error.what();
}

constexpr const char* kShort = "axis = 'wavelength', range = [0, 1], bins = 9";

std::string axes(std::initializer_list<const char*> quantities, int bins = 9) {
  std::string text = "axes = [";
  for (const char* one : quantities)
    text += fmt::format("{{ quantity = '{}', range = [0, 99], bins = {} }},", one, bins);
  return text + "]";
}

TEST(Motors, ThatCannotBeFollowedAreRefusedWithTheCause) {
  const std::map<std::string, std::string> causes{
      {"unit = 'deg', drives = 'omga'", "did you mean 'omega'?"},
      {"unit = 'mm', drives = 'turn'", "needs the 'unit' deg"},
      {"unit = 'deg', drives = 'turn'", "bank 'b' has no place"},
      {"unit = 'deg', drives = 'turn', banks = ['c']", "there is no bank 'c'"},
      {"unit = 'deg', drives = 'phi', banks = ['a']", "by shift, lift or turn"},
      {"unit = 'meV', drives = 'incident_energy'", "state a first 'incident_energy'"},
      {"offset = 1", "'offset' needs 'drives'"},
      {"unit = 'deg', drives = 'chi' }, { name = 'z', unit = 'rad', drives = 'chi'",
       "both drive chi"}};
  for (const auto& [keys, cause] : causes)
    EXPECT_THAT(refusal(fmt::format("sensor = [{{ name = 's', {} }}]", keys), kShort),
                testing::HasSubstr(cause));
}

TEST(Pitfalls, AMotorsOffsetIsAddedOnce) {
  const Instrument first = beamline(R"(wavelength_start = 1
    wavelength_end = 3
    sensor = [{ name = 'w', unit = 'deg', drives = 'omega', offset = 0.1, position = 5 },
              { name = 'c', unit = 'angstrom', drives = 'wavelength_start' },
              { name = 'z', unit = 'mm', drives = 'shift', banks = ['a'] }])",
                                    kShort);
  const Parts parts = with_motors_at({}, {{"w", 0.9}, {"c", 2}, {"z", 500}});
  const Instrument moved = revised(revised(first, parts), parts);
  EXPECT_DOUBLE_EQ(moved.goniometer[0], 1);
  EXPECT_EQ(moved.band, (Band{2, 4}));
  EXPECT_DOUBLE_EQ(BankGeometry(moved, 0).at(3).position[2], 0.5);
  EXPECT_THAT(first.settings.histograms[0].motors, testing::ElementsAre("c", "z"));
}

TEST(Slices, NeedTheirSensorAndAreLimited) {
  EXPECT_THAT(refusal("sensor = [{ name = 'heat' }]",
                      "axes = [{ sensor = 'hat', range = [0, 1], bins = 2 }]"),
              testing::HasSubstr("did you mean 'heat'?"));
  EXPECT_THAT(refusal("", axes({"sensor"})), testing::HasSubstr("the name of a 'sensor'"));
  EXPECT_THAT(refusal("", axes({"period", "run_time"}, 100)), testing::HasSubstr("10000 slices"));
}

TEST(Slices, OfTooManySourcesAreRefused) {
  const auto refusal_with = [](int monitors) {
    std::string keys = "window_pulses = 24\nsensor = [{ name = 't' }]\nmonitor = [";
    for (int index = 0; index < monitors; ++index)
      keys += fmt::format("{{ name = 'm{}', flight_path = 9 }},", index);
    return refusal(keys + "]",
                   "axes = [{ sensor = 't', range = [0, 1], bins = 1 }, "
                   "{ quantity = 'run_time', range = [0, 8192], bins = 8192 }]");
  };
  EXPECT_EQ(refusal_with(100), "");
  EXPECT_THAT(refusal_with(250), testing::HasSubstr("slices times the instrument's sources make"));
}

TEST(TimeOrigin, MustBeStatedWhereAPeriodSpansLittleOrFlightsAreLong) {
  EXPECT_EQ(refusal("", kShort, 30), "");
  EXPECT_THAT(refusal("", kShort, 60), testing::HasSubstr("one period spans only 1.06 angstrom"));
  EXPECT_THAT(refusal("longest_flight_time_ms = 30", kShort),
              testing::HasSubstr("state 'wavelength_start'"));
  for (const char* keys : {"wavelength_start = 0", "times_from = 'own_pulse'"})
    EXPECT_EQ(refusal(keys, kShort, 60), "");
  EXPECT_EQ(refusal("", axes({"tof"}), 60), "");
}

TEST(TimeOrigin, IsNotAskedOfADescriptionThatAlreadyLackedIt) {
  EXPECT_EQ(check_changed_description(beamline("", kShort, 60), beamline("", kShort, 61)),
            std::nullopt);
  EXPECT_NE(check_changed_description(beamline("", kShort, 20), beamline("", kShort, 61)),
            std::nullopt);
  EXPECT_NE(check_changed_description(beamline("wavelength_start = 2", kShort, 60),
                                      beamline("", kShort, 60)),
            std::nullopt);
}

TEST(Axes, AndBandsThatCannotWorkAreRefusedWithTheirCause) {
  const std::vector<std::array<std::string, 3>> cases{
      {"times_from = 'latest_pulse'", kShort, "need 'wavelength_start'"},
      {"times_from = 'own_pulse'\nwavelength_start = 1", kShort,
       "and 'times_from' that they do not"},
      {"wavelength_end = 3", kShort, "'wavelength_end' needs 'wavelength_start'"},
      {"wavelength_start = 3\nwavelength_end = 3", kShort, "must be above"},
      {"wavelength_start = 3\npulse_stride = 2", kShort, "needs 'pulse_phase'"},
      {"wavelength_start = 3\npulse_stride = 2\npulse_phase = 2", kShort, "'pulse_phase' must be"},
      {"wavelength_start = 900", kShort, "periods, and the limit is 64"},
      {"wavelength_start = 1\nmonitor = [{ name = 'm' }]", kShort, "'flight_path' of monitor 'm'"},
      {"wavelength_start = 1", "axis = 'period', bins = 2", "period needs 'period_distance'"},
      {"incident_energy = 1\nfinal_energy = 1", kShort, "only one of"},
      {"ub = [1, 2, 3, 2, 4, 6, 0, 0, 1]", kShort, "has no inverse"},
      {"", axes({"energy_transfer"}), "needs 'incident_energy' or 'final_energy'"},
      {"incident_energy = 9", "axis = 'energy_transfer', range = [9, 20], bins = 2",
       "no neutron can lose more"},
      {"incident_energy = 1", axes({"energy_transfer"}), "its elastic line is out of reach"},
      {"incident_energy = 25", axes({"q"}), "the place of bank 'b'"},
      {"incident_energy = 25", axes({"qx"}) + ", banks = ['a']", "needs elastic scattering"},
      {"", axes({"two_theta"}), "two_theta needs the place of bank 'b'"},
      {"", axes({"h"}) + ", banks = ['a']", "needs the crystal's 'ub'"},
      {"", axes({"group"}), "needs the 'group_file' of bank 'a'"},
      {"", axes({"tof"}) + ", banks = ['c']", "there is no bank"},
      {"", axes({"tof", "q", "tof"}), "two of its axes are tof"},
      {"", axes({"tof", "q", "energy", "period"}), "it has 4 axes"},
      {"", axes({"tof", "q"}, 65536), "it would have 4294967296 bins"},
      {"", axes({"tof"}) + ", bins = 3", "does not go with 'axes'"},
      {"", axes({}), "'axes' is empty"},
      {"", "axis = 'tof', range = [0, 1], bins = 1, gravity = true", "does not apply to tof"}};
  for (const auto& [keys, histogram, cause] : cases)
    EXPECT_THAT(refusal(keys, histogram), testing::HasSubstr(cause));
  EXPECT_EQ(refusal("", axes({"two_theta", "tof"}) + ", banks = ['a']"), "");
}

TEST(Axes, AreNotBackfilledOverPulsesThatLackedWhatTheyNeed) {
  const Instrument now = beamline("incident_energy = 25", axes({"tof", "energy_transfer"}));
  MissingGeometry missing;
  missing.add(now);
  EXPECT_FALSE(missing.hinders(now, now.settings.histograms[0]));
  missing.add(revised(now, {{"energy", {}}}));
  EXPECT_TRUE(missing.hinders(now, now.settings.histograms[0]));
}

}  // namespace
}  // namespace halvard
