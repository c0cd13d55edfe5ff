// Curves that divide by few counts, over many draws of every count.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "model/instrument/load.hpp"
#include "serve/curves/curve_maker.hpp"

namespace halvard::gateway {
namespace {

class FewCounts : public testing::Test {
 protected:
  static constexpr SourceIndex kBefore = 2;
  static constexpr SourceIndex kAfter = 3;
  static constexpr uint32_t kMonitorBins = 200;

  /// `mean_in` takes a bin's place on the axis, from 0 to 1.
  Counted draw(RunId run, const HistogramSpec& spec, const std::function<double(double)>& mean_in) {
    Counted made{spec,
                 {Pulse{run}, Pulse{run + 1}, run, true, {1, 1, 1, std::vector<Tallies>(4)}},
                 plan_tiles(instrument, {}, spec).front()};
    const uint32_t bins = spec.axis.value().bins;
    for (uint32_t bin = 0; bin < bins; ++bin)
      made.counts.push_back(
          std::poisson_distribution<uint64_t>(mean_in((bin + 0.5) / bins))(random));
    made.divisors.assign(bins, 1);
    return made;
  }

  Counted bank(RunId run, double mean) {
    return draw(run, {1, "q", Axis{Quantity::kQ, 0, 1, 1}}, [=](double /*any*/) { return mean; });
  }

  Counted monitor(RunId run, SourceIndex source, const std::function<double(double)>& mean_in) {
    const HistogramSpec spec{.id = source,
                             .axis = Axis{Quantity::kWavelength, 2, 10, kMonitorBins},
                             .monitor = instrument.sources[source].name};
    Counted made = draw(run, spec, mean_in);
    made.monitor = source;
    made.extent.exposure.tallies[source].saved =
        std::reduce(made.counts.begin(), made.counts.end());
    return made;
  }

  static Counted per(const Counted& monitor, Counted counted) {
    counted.monitor = monitor.monitor;
    counted.extent = monitor.extent;
    counted.divisors = {monitor.monitor_total()};
    return counted;
  }

  Curve curve_of(const Ingredients& all) {
    return make_curve(instrument, all, std::ref(acceptances), acceptances.pixel_notes());
  }

  /// The mean must be right to a tenth of one draw's spread, and the errors must give that spread.
  void expect_fair(double right, int draws, const std::function<Ingredients()>& next) {
    double count = 0;
    double sum = 0;
    double squares = 0;
    double variances = 0;
    for (int draw = 0; draw < draws; ++draw) {
      const Curve curve = curve_of(next());
      if (std::isnan(curve.values.at(0))) continue;
      ++count;
      sum += curve.values[0] - right;
      squares += (curve.values[0] - right) * (curve.values[0] - right);
      variances += curve.errors[0] * curve.errors[0];
    }
    ASSERT_GT(count, 0.99 * draws);
    EXPECT_NEAR(sum / std::sqrt(squares * count), 0, 0.1);
    EXPECT_NEAR(std::sqrt(variances / squares), 1, 0.15);
  }

  const Instrument instrument = parse_instrument(R"([[instrument]]
    name = 'x'
    pulse_hz = 10
    moderator_distance = 10
    bank = [{ name = 'a', width = 2, height = 2, first_id = 1, first_pixel = [0.001, 0, 2], column_step = [0.001, 0, 0], row_step = [0, 0.001, 0] }]
    monitor = [{ name = 'before', flight_path = 9 }, { name = 'after', flight_path = 11 }])");
  static constexpr double kSolidAngle = 1e-6;
  Acceptances acceptances{instrument};
  std::mt19937_64 random{1};
};

TEST_F(FewCounts, OfAReferenceBiasNoRatio) {
  expect_fair(50, 5000, [&] {
    return Ingredients{.recipe = parse_recipe({{"reference", "2"}}),
                       .sample = {{bank(1, 500)}},
                       .reference = {{bank(2, 10)}}};
  });
}

TEST_F(FewCounts, ThatAreTooFewForAnyFairRatioGetANote) {
  for (const uint64_t counts : {4, 5}) {
    Ingredients all{.recipe = parse_recipe({{"reference", "2"}}),
                    .sample = {{bank(1, 500)}},
                    .reference = {{bank(2, 1)}}};
    all.reference[0].detectors.counts = {counts};
    EXPECT_EQ(curve_of(all).origin.at("notes").size(), counts == 4 ? 1 : 0);
  }
}

TEST_F(FewCounts, ThatABackgroundLeavesOfAReferenceGetANoteAndALargeError) {
  Ingredients all{.recipe = parse_recipe({{"reference", "2"}}),
                  .sample = {{bank(1, 500)}},
                  .reference = {{bank(2, 1)}},
                  .reference_background = {{bank(3, 1)}}};
  all.reference[0].detectors.counts = {37};
  all.reference_background[0].detectors.counts = {33};
  const Curve curve = curve_of(all);
  EXPECT_EQ(curve.origin.at("notes").size(), 1);
  EXPECT_GT(curve.errors.at(0), curve.values.at(0));
}

TEST_F(FewCounts, OpenBugThatABackgroundLeavesOfAReferenceBiasNoRatio) {
  constexpr int kDraws = 500;
  double sum = 0;
  int count = 0;
  for (int draw = 0; draw < kDraws; ++draw) {
    const Curve curve = curve_of({.recipe = parse_recipe({{"reference", "2"}}),
                                  .sample = {{bank(1, 500)}},
                                  .reference = {{bank(2, 40)}},
                                  .reference_background = {{bank(3, 30)}}});
    if (std::isnan(curve.values.at(0))) continue;
    sum += curve.values[0];
    ++count;
  }
  ASSERT_GT(count, kDraws / 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(sum / count, 50, 5), "sum / count");
}

TEST_F(FewCounts, ThatLeaveOneTransmissionForManyWavelengthsGetANote) {
  for (const double in_bin : {0.2, 20.0}) {
    const auto monitors = [&](RunId run) {
      return MonitorPair{monitor(run, kBefore, [](double /*any*/) { return 500; }),
                         monitor(run, kAfter, [&](double /*any*/) { return in_bin; })};
    };
    const Counted flux = monitors(1).after;
    const Curve curve = curve_of({.recipe = parse_recipe({{"incident", "before"}}),
                                  .sample = {{per(flux, bank(1, 100)), flux, {}, kBefore}},
                                  .empty_beam = monitors(2)});
    EXPECT_EQ(curve.origin.at("notes").dump().find("has one transmission") != std::string::npos,
              in_bin < 1);
  }
}

TEST_F(FewCounts, OfAMonitorBiasNoRate) {
  const auto weak = [](double /*any*/) { return 10.0 / kMonitorBins; };
  expect_fair(50, 3000, [&] {
    return Ingredients{parse_recipe({{"per", "monitor:before"}}),
                       {{per(monitor(1, kBefore, weak), bank(1, 500))}}};
  });
}

TEST_F(FewCounts, LeaveARunOverItselfAtExactlyOne) {
  const Counted own = bank(1, 8);
  const Curve curve = curve_of(
      {.recipe = parse_recipe({{"reference", "1"}}), .sample = {{own}}, .reference = {{own}}});
  EXPECT_NEAR(curve.values.at(0), 1, 1e-12);
  EXPECT_NEAR(curve.errors.at(0), 0, 1e-12);
}

TEST_F(FewCounts, InTheBinsOfAMonitorBiasNoTransmission) {
  const auto spectrum = [](double along) { return 2 * (1 - along); };
  const auto through = [&](double along) { return spectrum(along) * (0.9 - 0.3 * along); };
  const auto times = [](double counts, auto shape) {
    return [=](double along) { return counts * shape(along); };
  };
  const Recipe recipe =
      parse_recipe({{"incident", "before"}, {"transmitted", "after"}, {"empty_beam", 2U}});
  for (const double in_bin : {0.5, 5.0, 50.0}) {
    for (const bool is_own : {true, false}) {
      SCOPED_TRACE(fmt::format("{} counts in a bin, own transmission: {}", in_bin, is_own));
      expect_fair(1e4 / (0.8 * 500 * kMonitorBins * kSolidAngle), 1000, [&] {
        const auto monitors = [&](RunId run, auto behind) {
          return MonitorPair{monitor(run, kBefore, times(500, spectrum)),
                             monitor(run, kAfter, times(in_bin, behind))};
        };
        const MonitorPair own = monitors(1, through);
        const Counted& flux = is_own ? own.after : own.before;
        Measurement one{per(flux, bank(1, 1e4)), flux, {}, kBefore};
        if (!is_own) one.transmission = monitors(3, through);
        return Ingredients{.recipe = recipe, .sample = {one}, .empty_beam = monitors(2, spectrum)};
      });
    }
  }
}

}  // namespace
}  // namespace halvard::gateway
