#include "model/instrument/reach.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "model/instrument/load.hpp"

namespace halvard {
namespace {

/// In one period its bank reaches 1.78 angstrom of wavelength, 3.57 of d-spacing and a Q of 1.76.
Instrument long_instrument(std::string_view more = "") {
  return parse_instrument(fmt::format(R"(
[[instrument]]
name = "long"
pulse_hz = 14
moderator_distance = 157
bank = [{{ name = "bank", width = 4, height = 4, first_id = 1, distance = 2, difc = [20000, 30000] }}]
monitor = [{{ name = "near", flight_path = 20 }}]
{})",
                                      more));
}

bool is_refused(const Instrument& instrument, Axis axis, const std::string& monitor = "") {
  axis.bins = 10;
  return check_reach(instrument, {.axis = axis, .monitor = monitor}).has_value();
}

TEST(Reach, AnAxisIsRefusedIfMostOfItsBinsNeedLongerTimes) {
  const Instrument instrument = long_instrument();
  EXPECT_FALSE(is_refused(instrument, {Quantity::kWavelength, 0, 3.5}));
  EXPECT_TRUE(is_refused(instrument, {Quantity::kWavelength, 0, 3.6}));
  EXPECT_FALSE(is_refused(instrument, {Quantity::kWavelength, 0.5, 6, 10, true}));
  EXPECT_FALSE(is_refused(instrument, {Quantity::kWavelength, 2.4, 4.1}, "near"));
  EXPECT_TRUE(is_refused(instrument, {Quantity::kWavelength, 14, 15}, "near"));
  EXPECT_FALSE(is_refused(instrument, {Quantity::kDSpacing, 1, 6}));
  EXPECT_TRUE(is_refused(instrument, {Quantity::kDSpacing, 1, 7}));
  EXPECT_FALSE(is_refused(instrument, {Quantity::kQ, 1, 3}));
  EXPECT_TRUE(is_refused(instrument, {Quantity::kQ, 1, 2}));
  EXPECT_FALSE(is_refused(instrument, {Quantity::kTimeOfFlight, 1e5, 2e5}));
}

TEST(Reach, ADescriptionMustStateItsLongerTimes) {
  const std::string histogram =
      R"(histogram = [{ name = "cold", axis = "wavelength", range = [2.4, 4.1], bins = 10 }])";
  EXPECT_THAT([&] { check_pixel_files(long_instrument(histogram)); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("histogram 'cold': most of its")));
  check_pixel_files(
      long_instrument("times_from = 'own_pulse'\nlongest_flight_time_ms = 170\n" + histogram));
}

}  // namespace
}  // namespace halvard
