// The bin rule against values that other software has computed, and against others' mistakes.
// The fold's tests hold the fold to the recount's code, which is tested here.

#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "model/instrument/band.hpp"
#include "model/instrument/histogram.hpp"
#include "serve/recount/neutron.hpp"

namespace halvard {
namespace {

using enum Quantity;
using nlohmann::json;

const json& known(const std::string& topic) {
  static const json kAll = json::parse(std::ifstream("tests/instrument/physics.json"));
  return kAll.at(topic);
}

PixelGeometry pixel_at(double l1_m, Position place) {
  const double l2_m = std::hypot(place[0], place[1], place[2]);
  const double difc = kDifcFactor * (l1_m + l2_m) * std::sqrt((1 - place[2] / l2_m) / 2);
  return {.position = place, .flight_path_m = l1_m + l2_m, .difc = difc, .l2_m = l2_m};
}

double value_at(const PixelGeometry& pixel, const Axis& axis, double flight_ns,
                const Instrument& instrument = {}) {
  return recount::Beamline(instrument).value(axis, 0, pixel, {0, flight_ns}, {});
}

double value(const Instrument& instrument, Quantity quantity, Position place, double flight_ns,
             bool gravity = false) {
  return value_at(pixel_at(instrument.moderator_distance_m, place),
                  {.quantity = quantity, .gravity = gravity}, flight_ns, instrument);
}

/// With several quantities, each of the output's values is a vector of them.
void expect_known(const std::string& topic, const std::string& output,
                  std::vector<Quantity> quantities, bool gravity = false) {
  const json& inputs = known(topic).at("inputs");
  Instrument instrument;
  instrument.moderator_distance_m = inputs.at("l1_m");
  instrument.energy = {inputs.value("incident_energy_meV", 0.0),
                       inputs.value("final_energy_meV", 0.0)};
  for (const json& row : inputs.value("ub_per_A", json::array()))
    instrument.ub.insert(instrument.ub.end(), row.begin(), row.end());
  const json& values = known(topic).at("outputs").at(output);
  ASSERT_EQ(values.size(), 6);
  for (size_t at = 0; at < values.size(); ++at) {
    if (!instrument.ub.empty())
      instrument.goniometer = inputs.at("omega_chi_phi_deg")[at].get<std::vector<double>>();
    for (size_t part = 0; part < quantities.size(); ++part) {
      const json& expected = quantities.size() == 1 ? values[at] : values[at][part];
      const double found = value(instrument, quantities[part], inputs.at("pixel_m")[at],
                                 inputs.at("flight_ns")[at], gravity);
      SCOPED_TRACE(fmt::format("{} {} {} {}", topic, output, at, part));
      if (expected.is_null()) {
        EXPECT_TRUE(std::isnan(found));
      } else {
        const double size =
            std::max(std::abs(expected.get<double>()), instrument.energy ? 3 : 0.01);
        EXPECT_NEAR(found, expected, 1e-7 * size);
      }
    }
  }
}

TEST(Physics, ElasticScatteringAgreesWithScipp) {
  expect_known("elastic", "wavelength_A", {kWavelength});
  expect_known("elastic", "two_theta_deg", {kTwoTheta});
  expect_known("elastic", "d_A", {kDSpacing});
  expect_known("elastic", "q_per_A", {kQ});
  expect_known("elastic", "energy_meV", {kEnergy});
  expect_known("elastic", "q_xyz_per_A", {kQLabX, kQLabY, kQLabZ});
  expect_known("hkl", "hkl", {kH, kK, kL});
}

TEST(Physics, GravityAgreesWithScipp) {
  expect_known("gravity", "two_theta_deg", {kTwoTheta}, true);
  expect_known("gravity", "q_per_A", {kQ}, true);
  expect_known("gravity", "q_xyz_per_A", {kQLabX, kQLabY, kQLabZ}, true);
  expect_known("gravity", "q_xyz_without_gravity_per_A", {kQLabX, kQLabY, kQLabZ});
  expect_known("gravity", "sans_q_xy_per_A", {kQx, kQy}, true);
}

TEST(Physics, InelasticScatteringAgreesWithScipp) {
  for (const char* topic : {"direct", "indirect"}) {
    expect_known(topic, "transfer_meV", {kEnergyTransfer});
    expect_known(topic, "q_per_A", {kQ});
    expect_known(topic, "q_xyz_per_A", {kQLabX, kQLabY, kQLabZ});
  }
}

TEST(Physics, DifaAndTzeroAgreeWithScipp) {
  const json& inputs = known("calibration").at("inputs");
  const json& expected = known("calibration").at("outputs").at("d_A");
  for (size_t at = 0; at < expected.size(); ++at) {
    const PixelGeometry pixel{.difc = inputs.at("difc_us_per_A")[at],
                              .difa = inputs.at("difa_us_per_A2")[at],
                              .tzero = inputs.at("tzero_us")[at]};
    const double d = value_at(pixel, {kDSpacing}, inputs.at("flight_ns")[at]);
    EXPECT_TRUE(expected[at].is_null() ? std::isnan(d)
                                       : std::abs(d - expected[at].get<double>()) < 1e-8)
        << at;
  }
}

TEST(Physics, UnwrappingAgreesWithASimulationOfChoppers) {
  for (const char* topic :
       {"unwrap_band", "unwrap_monitor", "unwrap_every_second_pulse", "unwrap_every_third_pulse"}) {
    const json& inputs = known(topic).at("inputs");
    const json& outputs = known(topic).at("outputs");
    const Band band{.start = inputs.at("wavelength_start_A"),
                    .stride = inputs.at("stride"),
                    .phase = inputs.at("phase")};
    const double path_m = inputs.at("flight_path_m");
    for (size_t at = 0; at < inputs.at("stamp_ns").size(); ++at) {
      const Pulse stamp{inputs.at("arrival_pulse")[at].get<uint64_t>()};
      const auto [lag, flight_ns] =
          UnwrapRule(band, inputs.at("pulse_hz"), stamp)(inputs.at("stamp_ns")[at], path_m);
      EXPECT_EQ(stamp.value - lag, outputs.at("origin_pulse")[at]) << topic;
      EXPECT_NEAR(value_of(kWavelength, flight_ns, path_m, NAN), outputs.at("wavelength_A")[at],
                  1e-7)
          << topic;
    }
  }
}

TEST(Pitfalls, APulsesPlaceInTheFrameGoesByItsIdAlone) {
  const Band band{.stride = 2, .phase = 0};
  for (const Pulse unused : {Pulse{1}, Pulse{9'100'000'001}, in_era(3, Pulse{7})}) {
    const double flight_ns = UnwrapRule(band, 14, unused)(10'000'000, 60).flight_ns;
    EXPECT_NEAR(value_of(kWavelength, flight_ns, 60, NAN), 5.3689, 1e-4);
  }
  EXPECT_EQ(UnwrapRule({.stride = 3}, 14, in_era(1, Pulse{3}))(0, 60).lag, 0);
}

TEST(Pitfalls, WrappedAndWholeTimesGiveOneEnergy) {
  const UnwrapRule unwrap({.start = 2.4}, 60, Pulse{5});
  for (const int32_t tof_ns : {7'582'900, 24'249'600})
    EXPECT_NEAR(value_at({{}, 30}, {kEnergy}, unwrap(tof_ns, 30).flight_ns), 8, 1e-3);
}

TEST(Pitfalls, ANeutronThatLosesEnergyHasAPositiveTransferAndOneThatIsTooEarlyHasNone) {
  Instrument instrument;
  instrument.moderator_distance_m = 10;
  instrument.energy.incident = 50;
  EXPECT_NEAR(value(instrument, kEnergyTransfer, {4, 0, 0}, 4'902'930), 20, 1e-3);
  EXPECT_TRUE(std::isnan(value(instrument, kEnergyTransfer, {4, 0, 0}, 1'563'630)));
}

TEST(Pitfalls, QIsKiLessKfOnEveryAxis) {
  Instrument instrument;
  instrument.moderator_distance_m = 9;
  instrument.ub = {0.25, 0, 0, 0, 0.25, 0, 0, 0, 0.25};
  const std::map<Quantity, double> expected{{kQLabX, -M_PI}, {kQLabY, 0}, {kQLabZ, M_PI},
                                            {kH, -2},        {kK, 0},     {kL, 2}};
  for (const auto& [quantity, its] : expected)
    EXPECT_NEAR(value(instrument, quantity, {1, 0, 0}, slowness_of(2) * 10), its, 1e-9);
}

TEST(Pitfalls, ANeutronFallsOnlyFromTheSampleOn) {
  Instrument instrument;
  instrument.moderator_distance_m = 20;
  const double degrees = value(instrument, kTwoTheta, {0, 0, 10}, slowness_of(10) * 30, true);
  EXPECT_NEAR(10'000 * std::tan(degrees * M_PI / 180), 3.133, 1e-3);
}

TEST(Pitfalls, QzGoesByThetaAndIsTheSameBelowTheBeam) {
  Instrument instrument;
  instrument.moderator_distance_m = 10;
  const double flight_ns = slowness_of(5) * (10 + std::hypot(4, 0.13968));
  for (const double y : {0.13968, -0.13968}) {
    EXPECT_NEAR(value(instrument, kQz, {0, y, 4}, flight_ns), 0.04386, 1e-5);
    EXPECT_NEAR(value(instrument, kQz, {0, y, 4}, flight_ns, true), y > 0 ? 0.04390 : 0.04382,
                1e-5);
  }
}

}  // namespace
}  // namespace halvard
