// I(Q) against what esssans gives for the same counts.

#include <gtest/gtest.h>

#include <numbers>
#include <numeric>
#include <random>

#include "model/instrument/histogram.hpp"
#include "model/instrument/load.hpp"
#include "serve/curves/curve_maker.hpp"

namespace halvard::gateway {
namespace {

Instrument flat_panel(const std::string& keys = "") {
  return parse_instrument(
      "[[instrument]]\nname = 'x'\npulse_hz = 10\nmoderator_distance = 21.993\n" + keys + R"(
bank = [{ name = 'a', width = 100, height = 100, first_id = 1, first_pixel = [0.495, -0.495, 0.5], column_step = [-0.01, 0, 0], row_step = [0, 0.01, 0] }]
monitor = [{ name = 'before', flight_path = 20 }, { name = 'after', flight_path = 23 }])");
}

Tile whole_of(const Instrument& instrument, const HistogramSpec& spec) {
  return plan_tiles(instrument, {.map = spec.axes().size() > 1}, spec).front();
}

/// Four wavelengths, each alone in a narrow bin, and eight pixels.
class SmallAngles : public testing::Test {
 protected:
  using Four = std::array<uint64_t, 4>;
  static constexpr std::array kWavelengths{2.5, 4.0, 6.5, 10.0};

  static Extent extent_of(RunId run) {
    return {Pulse{run}, Pulse{run + 1}, run, true, {1, 1, 1, std::vector<Tallies>(4)}};
  }

  Counted monitor(RunId run, SourceIndex source, Four counts) const {
    Counted made{.spec = {source, "m", wavelengths}, .extent = extent_of(run), .monitor = source};
    made.counts.resize(wavelengths.bins);
    for (size_t index = 0; index < counts.size(); ++index) {
      made.counts[std::lround((kWavelengths[index] - 2.5) * 1000)] = counts[index];
      made.extent.exposure.tallies[source].saved += counts[index];
    }
    return made;
  }

  Curve between(double low, double high) const {
    const std::vector<Position> places{{0.106, -0.045, 3.97},  {0.059, 0.217, 3.97},
                                       {-0.135, -0.336, 3.97}, {-0.443, 0.04, 3.97},
                                       {0.294, -0.482, 3.97},  {0.505, -0.479, 3.97},
                                       {-0.737, -0.22, 3.97},  {-0.031, -0.888, 3.97}};
    const std::array solid_angles{4.05582282363e-06, 4.04724890222e-06, 4.02486831673e-06,
                                  3.98560502283e-06, 3.96947153312e-06, 3.9085402288e-06,
                                  3.84823240742e-06, 3.86686258684e-06};
    const std::vector<Four> counts{{6069, 3508, 1261, 514}, {4574, 2664, 917, 360},
                                   {3516, 1990, 737, 268},  {3057, 1716, 635, 242},
                                   {2481, 1470, 534, 193},  {2080, 1268, 422, 174},
                                   {2000, 1188, 384, 160},  {1789, 1040, 345, 158}};
    const Counted incident = monitor(1, 2, {38840, 22241, 7938, 3204});
    const HistogramSpec spec{9, "q", Axis{Quantity::kQ, low, high, 1}};
    Counted detectors{spec, incident.extent, whole_of(instrument, spec), {0}, {72223}, {}, 2};
    auto acceptance = std::make_shared<Acceptance>(instrument, spec, detectors.tile, wavelengths);
    for (size_t pixel = 0; pixel < places.size(); ++pixel) {
      const auto [x, y, z] = places[pixel];
      const double l2 = std::hypot(x, y, z);
      const double sine = std::sin(std::acos(z / l2) / 2);
      acceptance->add(std::array{Acceptance::Pixel{
          {places[pixel], 21.993 + l2, kDifcFactor * (21.993 + l2) * sine}, solid_angles[pixel]}});
      for (size_t index = 0; index < kWavelengths.size(); ++index) {
        const double q = 4 * std::numbers::pi * sine / kWavelengths[index];
        if (q >= low && q < high) detectors.counts[0] += counts[pixel][index];
      }
    }
    const MonitorPair sample{monitor(2, 2, {19420, 11120, 3969, 1602}),
                             monitor(2, 3, {14370, 7829, 2660, 1062})};
    const MonitorPair empty{monitor(3, 2, {29130, 16681, 5953, 2403}),
                            monitor(3, 3, {23304, 13345, 4762, 1922})};
    PixelNotes pixel_notes(instrument);
    return make_curve(
        instrument,
        {.recipe = parse_recipe({{"incident", "m"}}),
         .sample = {{detectors, incident, sample}},
         .empty_beam = empty},
        [&](const Measurement& /*only*/) { return acceptance; }, pixel_notes);
  }

  const Instrument instrument = flat_panel();
  const Axis wavelengths{Quantity::kWavelength, 2.4995, 10.0005, 7501};
};

// The errors are the spreads of 3,000 redraws of every count, which are good to 1.3%.
TEST_F(SmallAngles, HaveTheIntensityOfAnotherProgramAndTheTrueError) {
  const std::array edges{0.01, 0.06, 0.13, 0.25, 0.7};
  const std::array intensities{41261.4579621, 33989.7100277, 23665.2436912, 16009.6573017};
  const std::array spreads{878.0, 524.0, 325.0, 237.0};
  for (size_t bin = 0; bin < intensities.size(); ++bin) {
    const Curve curve = between(edges[bin], edges[bin + 1]);
    EXPECT_NEAR(curve.values.at(0) / intensities[bin], 1, 1e-9) << bin;
    EXPECT_NEAR(curve.errors.at(0) / spreads[bin], 1, 0.055) << bin;
  }
}

double total_of(const Acceptance& acceptance, const Tile& tile, size_t bin) {
  double sum = 0;
  for (uint32_t cell = 0; cell < tile.rows * tile.columns; ++cell)
    sum += acceptance.of(cell / tile.columns, cell % tile.columns)[bin];
  return sum;
}

TEST(AnAcceptance, OfACubesFaceIsASixthOfTheSphereWithinTheBand) {
  const Instrument instrument = flat_panel("wavelength_start = 2.5\nwavelength_end = 5");
  HistogramSpec spec;
  spec.set_axes({{Quantity::kQy, -3, 3, 40, false, true}, {Quantity::kQx, -3, 3, 61}});
  const Tile tile = whole_of(instrument, spec);
  Acceptance acceptance(instrument, spec, tile, {Quantity::kWavelength, 2, 6, 4});
  acceptance.add_pixels(spec, tile, {{1, 5000}});
  const std::array in_band{0.5, 1.0, 1.0, 0.0};
  for (size_t bin = 0; bin < in_band.size(); ++bin)
    EXPECT_NEAR(total_of(acceptance, tile, bin), in_band[bin] * std::numbers::pi / 3, 1e-4) << bin;
}

TEST(ACurve, IsLevelInCellsThatHaveOnlyOneEndOfABinOfASteepSpectrum) {
  const Instrument instrument = flat_panel();
  const auto neutrons_below = [](double wavelength) {
    return 1e9 * std::pow(std::max(wavelength - 2, 0.0), 2);
  };
  const auto counted_in = [&](const Axis& axis) {
    Counted made{.spec = {1, "h", axis},
                 .extent = {Pulse{1}, Pulse{2}, 1, true, {1, 1, 1, std::vector<Tallies>(4)}},
                 .monitor = 2};
    made.tile = whole_of(instrument, made.spec);
    const std::vector<double> edges = bin_edges(axis);
    for (uint32_t bin = 0; bin < axis.bins; ++bin)
      made.counts.push_back(
          std::llround(neutrons_below(edges[bin + 1]) - neutrons_below(edges[bin])));
    made.divisors.assign(
        axis.bins, static_cast<double>(made.extent.exposure.tallies[2].saved = 4'000'000'000));
    return made;
  };
  Acceptances acceptances(instrument);
  const Measurement one{counted_in({Quantity::kWavelength, 2, 4, 12}),
                        counted_in({Quantity::kWavelength, 2, 4, 4}),
                        {},
                        2};
  const Curve curve = make_curve(instrument, {parse_recipe({{"incident", "m"}}), {one}},
                                 std::ref(acceptances), acceptances.pixel_notes());
  for (const double value : curve.values) EXPECT_NEAR(value * 2 * std::numbers::pi / 3, 1, 1e-3);

  // Beside an empty bin, the slope is in doubt.
  const Measurement edge{counted_in({Quantity::kWavelength, 2, 2.25, 1}),
                         counted_in({Quantity::kWavelength, 1.5, 4, 5}),
                         {},
                         2};
  const Curve first = make_curve(instrument, {parse_recipe({{"incident", "m"}}), {edge}},
                                 std::ref(acceptances), acceptances.pixel_notes());
  EXPECT_NEAR(first.values.at(0), 3 / (2 * std::numbers::pi), 1.3 * first.errors.at(0));
  EXPECT_LT(first.errors.at(0), 0.25 * first.values.at(0));
}

/// An even scatterer's curve along wavelength, from 2 to 6 angstrom, in which 1 is right.
class AnEdge : public testing::Test {
 protected:
  Curve curve_of(const std::function<double(double)>& spectrum, uint32_t cells, uint32_t bins) {
    const Measurement one{draw(spectrum, cells), draw(spectrum, bins), {}, 2};
    const Json recipe{{"incident", "m"}, {"scale", 2 * std::numbers::pi / 3}};
    return make_curve(instrument, {parse_recipe(recipe), {one}}, std::ref(acceptances),
                      acceptances.pixel_notes());
  }

  static bool tells_of_an_edge(const Curve& curve) {
    return curve.origin.at("notes").dump().find("narrower bins") != std::string::npos;
  }

  static bool tells_of_a_hidden_edge(const Curve& curve) {
    return curve.origin.at("notes").dump().find("noise could hide") != std::string::npos;
  }

  Counted draw(const std::function<double(double)>& spectrum, uint32_t bins) {
    constexpr int kPoints = 4800;
    Counted made{.spec = {1, "h", Axis{Quantity::kWavelength, 2, 6, bins}},
                 .extent = {Pulse{1}, Pulse{2}, 1, true, {1, 1, 1, std::vector<Tallies>(4)}},
                 .monitor = 2};
    made.tile = whole_of(instrument, made.spec);
    std::vector<double> means(bins, 1e-9);
    for (int point = 0; point < kPoints; ++point)
      means[point * bins / kPoints] += spectrum(2 + 4 * (point + 0.5) / kPoints) * 4 / kPoints;
    for (const double mean : means)
      made.counts.push_back(std::poisson_distribution<uint64_t>(mean)(random));
    const uint64_t all = std::reduce(made.counts.begin(), made.counts.end());
    made.extent.exposure.tallies[2].saved = all;
    made.divisors.assign(bins, static_cast<double>(all));
    return made;
  }

  const Instrument instrument = flat_panel();
  Acceptances acceptances{instrument};
  std::mt19937_64 random{1};
};

TEST_F(AnEdge, OfASpectrumLeavesACurveLevelOrGetsANote) {
  int off = 0;
  for (const double per_angstrom : {2e3, 1e8}) {
    for (const double before : {0.0, 0.5, 3.0}) {
      for (const double fading : {0.0, 1.0}) {
        for (const double edge : {2.1, 2.25, 3.05, 3.125, 3.25, 3.4, 3.5, 5.8}) {
          const bool may_hide = per_angstrom < 1e8 && (edge < 2.2 || edge > 5.7);
          const auto spectrum = [&](double wavelength) {
            return per_angstrom * (wavelength < edge ? before : 1) *
                   std::exp(fading * (edge - wavelength));
          };
          const Curve curve = curve_of(spectrum, 24, 8);
          for (size_t cell = 0; cell < curve.values.size(); ++cell) {
            if (!(std::abs(curve.values[cell] - 1) > 0.03 + 4 * curve.errors[cell])) continue;
            ++off;
            EXPECT_TRUE(tells_of_an_edge(curve) || (may_hide && tells_of_a_hidden_edge(curve)))
                << curve.values[cell] << " in cell " << cell << ", from " << before << " to 1 at "
                << edge << ", fading by " << fading << ", of " << per_angstrom;
          }
        }
      }
    }
  }
  EXPECT_GT(off, 50);
}

TEST_F(AnEdge, IsNotToldOfIfTheSpectrumIsSmoothOrCellsHaveWholeBins) {
  for (const double scale : {1e4, 1e10}) {
    const auto maxwellian = [&](double wavelength) {
      return scale * std::pow(wavelength, -5) * std::exp(-25 / (wavelength * wavelength));
    };
    EXPECT_FALSE(tells_of_an_edge(curve_of(maxwellian, 300, 100)));
    const auto chopped = [&](double wavelength) { return wavelength < 3.25 ? 0 : scale; };
    EXPECT_FALSE(tells_of_an_edge(curve_of(chopped, 8, 8)));
    EXPECT_FALSE(tells_of_an_edge(curve_of(chopped, 24, 480)));
  }
}

TEST_F(AnEdge, ThatNoiseHidesInAnOutermostBinGetsANote) {
  int hidden = 0;
  for (int draw = 0; draw < 40; ++draw) {
    const bool at_start = draw % 2 == 0;
    const auto spectrum = [&](double wavelength) {
      return (at_start ? wavelength < 2.1 : wavelength > 5.9) ? 0 : 2e3;
    };
    const Curve curve = curve_of(spectrum, 24, 8);
    EXPECT_LT(at_start ? curve.values.front() : curve.values.back(), 0.75);
    EXPECT_TRUE(tells_of_an_edge(curve) || tells_of_a_hidden_edge(curve));
    hidden += tells_of_an_edge(curve) ? 0 : 1;
  }
  EXPECT_GT(hidden, 20);
}

TEST_F(AnEdge, CannotHideBesideAnEmptyBinOrInManyCountsOrFromCellsWithWholeBins) {
  const auto inner = [](double wavelength) { return std::abs(wavelength - 4) < 1.5 ? 2e3 : 0; };
  EXPECT_FALSE(tells_of_a_hidden_edge(curve_of(inner, 24, 8)));
  EXPECT_FALSE(tells_of_a_hidden_edge(curve_of([](double /*any*/) { return 1e6; }, 24, 8)));
  EXPECT_FALSE(tells_of_a_hidden_edge(curve_of([](double /*any*/) { return 2e3; }, 8, 8)));
}

TEST(ACurve, ThatIsTooLargeIsRefusedWithItsSizeBeforeAnyWork) {
  const Instrument instrument = flat_panel();
  const auto cause_for = [&](uint32_t cells, uint32_t wavelengths, uint32_t masks) -> std::string {
    const HistogramSpec spec{1, "q", Axis{Quantity::kQ, 0, 1, cells}};
    const Counted flux{.spec = {2, "m", Axis{Quantity::kWavelength, 2, 4, wavelengths}}};
    Ingredients all;
    for (uint32_t run = 0; run < 32; ++run) {
      const uint32_t masked = 1 + run % masks;
      all.sample.push_back(
          {{.spec = spec, .tile = whole_of(instrument, spec), .mask = {{1, masked}}}, flux});
    }
    PixelNotes pixel_notes(instrument);
    try {
      make_curve(instrument, all, nullptr, pixel_notes);
    } catch (const Refusal& refusal) {
      return refusal.what();
    }
    return "";
  };
  EXPECT_TRUE(cause_for(10, 6000, 30)
                  .starts_with("this curve is too large: 10000 pixels times 6000 steps of "
                               "wavelength times 30 geometries"));
  EXPECT_TRUE(
      cause_for(4000, 1000, 20)
          .starts_with(
              "this curve is too large: 4000 cells times 1000 wavelengths times 20 geometries"));
}

TEST(AnAcceptance, OfARangeIsThatOfItsPartOfALargerOne) {
  const Instrument instrument = flat_panel();
  HistogramSpec spec;
  spec.set_axes({{Quantity::kTwoTheta, 0, 60, 6},
                 {Quantity::kQy, -3, 3, 12},
                 {Quantity::kQ, 0.1, 3, 30, true}});
  const Axis wavelengths{Quantity::kWavelength, 2, 4, 1};
  const auto made = [&](const View& view) {
    const Tile tile = plan_tiles(instrument, view, spec).front();
    Acceptance acceptance(instrument, spec, tile, wavelengths);
    acceptance.add_pixels(spec, tile, {});
    return acceptance;
  };
  const Acceptance fine = made({.map = true, .layer = 2, .layers = 2});
  const Acceptance joined = made({.x = 19,
                                  .y = 6,
                                  .width = 3,
                                  .height = 2,
                                  .columns = 1,
                                  .rows = 1,
                                  .map = true,
                                  .layer = 2,
                                  .layers = 2});
  double sum = 0;
  for (uint32_t cell = 0; cell < 6; ++cell) sum += fine.of(6 + cell / 3, 19 + cell % 3)[0];
  EXPECT_GT(sum, 0.05);
  EXPECT_NEAR(joined.of(0, 0)[0] / sum, 1, 1e-7);
}

}  // namespace
}  // namespace halvard::gateway
