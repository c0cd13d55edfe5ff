// Curves that divide by few counts, over many draws of every count.

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "model/instrument/load.hpp"
#include "serve/curves/curve_maker.hpp"

namespace halvard::gateway {
namespace {

/// Of the cells that have a value, each over its right one.
struct Tally {
  double cells = 0;
  double known = 0;
  double sum = 0;
  double squares = 0;
  double variances = 0;

  void add(const Curve& curve, size_t cell, double right) {
    ++cells;
    EXPECT_EQ(std::isnan(curve.values.at(cell)), std::isnan(curve.errors.at(cell)));
    if (std::isnan(curve.values[cell])) return;
    ++known;
    sum += curve.values[cell] / right - 1;
    squares += std::pow(curve.values[cell] / right - 1, 2);
    variances += std::pow(curve.errors[cell] / right, 2);
  }
  double known_part() const { return known / cells; }
  double bias() const { return sum / known; }
  double stated_error() const { return std::sqrt(variances / known); }
  double stated_over_true_error() const { return std::sqrt(variances / squares); }
};

class FewCounts : public testing::Test {
 protected:
  static constexpr SourceIndex kBefore = 2;
  static constexpr SourceIndex kAfter = 3;
  static constexpr uint32_t kMonitorBins = 200;
  static constexpr uint32_t kCells = 100;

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

  Counted cells(RunId run, const std::function<double(double)>& mean_in) {
    return draw(run, {1, "q", Axis{Quantity::kQ, 0, 1, kCells}}, mean_in);
  }

  /// Its right value is 500 over the reference less the background.
  Curve ratio(const std::function<double(double)>& reference, double background, bool is_lone) {
    const auto some = [&](RunId run, const std::function<double(double)>& mean_in) {
      return is_lone ? bank(run, mean_in(0.5)) : cells(run, mean_in);
    };
    Ingredients all{.recipe = parse_recipe({{"reference", "2"}}),
                    .sample = {{some(1, level(500))}},
                    .reference = {{some(2, reference)}}};
    if (background > 0) all.reference_background = {{some(3, level(background))}};
    return curve_of(all);
  }

  static std::function<double(double)> level(double mean) {
    return [=](double /*any*/) { return mean; };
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

TEST_F(FewCounts, ThatAreTooFewForAnyFairRatioLeaveNoValueAndANote) {
  const Curve curve = ratio(level(2), 0, /*is_lone=*/false);
  EXPECT_EQ(std::ranges::count_if(curve.values, [](double one) { return std::isnan(one); }),
            kCells);
  EXPECT_EQ(curve.origin.at("notes").size(), 1);
  EXPECT_EQ(ratio(level(30), 0, /*is_lone=*/false).origin.at("notes").size(), 0);
  for (const uint64_t counts : {2, 3}) {
    Ingredients all{.recipe = parse_recipe({{"reference", "2"}}),
                    .sample = {{bank(1, 500)}},
                    .reference = {{bank(2, 1)}}};
    all.reference[0].detectors.counts = {counts};
    EXPECT_EQ(std::isnan(curve_of(all).values.at(0)), counts == 2);
  }
}

TEST_F(FewCounts, ThatABackgroundLeavesOfAReferenceLeaveNoValueAndANote) {
  Ingredients all{.recipe = parse_recipe({{"reference", "2"}}),
                  .sample = {{bank(1, 500)}},
                  .reference = {{bank(2, 1)}},
                  .reference_background = {{bank(3, 1)}}};
  all.reference[0].detectors.counts = {37};
  all.reference_background[0].detectors.counts = {33};
  const Curve curve = curve_of(all);
  EXPECT_EQ(curve.origin.at("notes").size(), 1);
  EXPECT_TRUE(std::isnan(curve.values.at(0)) && std::isnan(curve.errors.at(0)));
}

TEST_F(FewCounts, ThatABackgroundLeavesOfAReferenceBiasNoRatio) {
  for (const double background : {0.0, 1.0, 5.0, 30.0, 3000.0}) {
    for (const double strength : {0.5, 1.2, 2.0, 2.5, 3.0, 3.5, 4.0, 4.5, 5.0, 6.0, 8.0}) {
      // The net counts that are so many of their errors.
      const double net =
          strength * (strength + std::sqrt(strength * strength + 8 * background)) / 2;
      SCOPED_TRACE(fmt::format("{:.1f} counts over a background of {}", net, background));
      Tally tally;
      for (int draw = 0; draw < 200; ++draw) {
        const Curve curve = ratio(level(net + background), background, /*is_lone=*/false);
        for (size_t cell = 0; cell < kCells; ++cell) tally.add(curve, cell, 500 / net);
      }
      if (strength >= 6) {
        EXPECT_GT(tally.known_part(), 0.98);
      }
      if (tally.known_part() < 0.01) continue;
      EXPECT_NEAR(tally.bias(), 0, 0.04);
      EXPECT_GT(tally.stated_over_true_error(), 0.9);
      EXPECT_LT(tally.stated_over_true_error(), strength >= 5 ? 1.15 : 1.5);
    }
  }
}

TEST_F(FewCounts, ThatABackgroundLeavesOfALoneCellBiasNoRatio) {
  for (const double net : {10, 20, 30, 40, 50, 60, 80, 100}) {
    SCOPED_TRACE(net);
    Tally tally;
    for (int draw = 0; draw < 4000; ++draw)
      tally.add(ratio(level(net + 30), 30, /*is_lone=*/true), 0, 500 / net);
    if (net == 10) {
      EXPECT_LT(tally.known_part(), 0.001);
    }
    if (net == 100) {
      EXPECT_GT(tally.known_part(), 0.98);
    }
    if (tally.known_part() < 0.05) continue;
    EXPECT_NEAR(tally.bias(), 0, tally.known_part() > 0.25 ? 0.03 : tally.stated_error() / 2);
    EXPECT_GT(tally.stated_over_true_error(), 0.85);
  }
}

TEST_F(FewCounts, OfALoneCellBiasNoRatio) {
  for (const double mean : {3, 5, 7, 15}) {
    Tally tally;
    for (int draw = 0; draw < 4000; ++draw)
      tally.add(ratio(level(mean), 0, /*is_lone=*/true), 0, 500 / mean);
    EXPECT_NEAR(tally.bias(), 0, mean >= 5 ? 0.05 : tally.stated_error() / 2) << mean;
  }
}

TEST_F(FewCounts, BesideAnEdgeAPeakOrADipOfAReferenceBiasNoRatio) {
  const auto net = [](size_t cell) { return cell == 20 || (cell >= 50 && cell != 80) ? 300 : 3; };
  const auto gross = [&](double along) { return 30 + net(static_cast<size_t>(along * kCells)); };
  std::array<Tally, 2> weak_and_strong;
  for (int draw = 0; draw < 200; ++draw) {
    const Curve curve = ratio(gross, 30, /*is_lone=*/false);
    for (size_t cell = 0; cell < kCells; ++cell)
      weak_and_strong.at(net(cell) > 3 ? 1 : 0).add(curve, cell, 500.0 / net(cell));
  }
  EXPECT_EQ(weak_and_strong[0].known, 0);
  EXPECT_EQ(weak_and_strong[1].known_part(), 1);
  EXPECT_NEAR(weak_and_strong[1].bias(), 0, 0.003);
}

TEST_F(FewCounts, InADipOfAWeakReferenceBiasARatioNoMoreThanALoneCells) {
  for (const auto& counts : std::vector<std::array<double, 3>>{
           {5, 12, 0}, {5, 16, 0}, {5, 30, 0}, {3, 12, 0}, {20, 55, 30}, {30, 80, 30}}) {
    const double dip = counts[0];
    const double around = counts[1];
    const double background = counts[2];
    const auto gross = [&](double along) {
      return background + (static_cast<size_t>(along * kCells) % 10 == 5 ? dip : around);
    };
    Tally tally;
    for (int draw = 0; draw < 500; ++draw) {
      const Curve curve = ratio(gross, background, /*is_lone=*/false);
      for (size_t cell = 5; cell < kCells; cell += 10) tally.add(curve, cell, 500 / dip);
    }
    EXPECT_GT(tally.known_part(), 0.25);
    EXPECT_NEAR(tally.bias(), 0, dip >= 5 ? 0.05 : 0.16) << dip << " amid " << around;
  }
}

TEST_F(FewCounts, ThatLeaveOneTransmissionForManyWavelengthsBiasNoCell) {
  const auto spectrum = [](double along) { return 2 * (1 - along); };
  const auto through = [](double along) { return along < 0.6 ? 0.3 : 0.9; };
  const HistogramSpec colours{1, "colours", Axis{Quantity::kWavelength, 2, 10, 10}};
  for (const double in_bin : {0.05, 0.2, 1.0, 2.0, 5.0, 20.0}) {
    SCOPED_TRACE(in_bin);
    std::array<Tally, 10> tallies;
    for (int each = 0; each < 400; ++each) {
      const auto monitors = [&](RunId run, const std::function<double(double)>& passed) {
        return MonitorPair{
            monitor(run, kBefore, [&](double along) { return 500 * spectrum(along); }),
            monitor(run, kAfter,
                    [&](double along) { return in_bin * spectrum(along) * passed(along); })};
      };
      const auto scattered = [&](double along) { return 1e4 * spectrum(along) * through(along); };
      const Counted flux = monitors(1, through).before;
      Measurement one{per(flux, draw(1, colours, scattered)), flux, {}, kBefore};
      one.detectors.divisors.assign(tallies.size(), flux.monitor_total());
      one.transmission = monitors(3, through);
      if (one.transmission->after.monitor_total() == 0) continue;
      const Curve curve = curve_of({.recipe = parse_recipe({{"incident", "before"}}),
                                    .sample = {one},
                                    .empty_beam = monitors(2, level(1))});
      for (size_t cell = 0; cell < tallies.size(); ++cell)
        tallies.at(cell).add(curve, cell, 1e4 / (500 * 20 * kSolidAngle));
      if (in_bin < 1) {
        EXPECT_NE(curve.origin.at("notes").dump().find("one transmission"), std::string::npos);
      }
    }
    for (const Tally& tally : std::span(tallies).first(9)) {
      if (in_bin == 20) {
        EXPECT_EQ(tally.known_part(), 1);
      }
      if (tally.known_part() > 0.05) {
        EXPECT_NEAR(tally.bias(), 0, tally.stated_error() * (0.25 + 2 / std::sqrt(tally.known)));
      }
    }
  }
}

TEST_F(FewCounts, OfAMonitorBiasNoRate) {
  const auto weak = [](double /*any*/) { return 10.0 / kMonitorBins; };
  expect_fair(50, 3000, [&] {
    return Ingredients{parse_recipe({{"per", "monitor:before"}}),
                       {{per(monitor(1, kBefore, weak), bank(1, 500))}}};
  });
}

TEST_F(FewCounts, OfAMonitorInEachSliceBiasNoRate) {
  const HistogramSpec slices{1, "slices", Axis{Quantity::kRunTime, 0, 10, kCells}};
  for (const double in_slice : {1, 2, 3, 5, 7, 10, 20}) {
    Tally tally;
    for (int each = 0; each < 1000; ++each) {
      Counted sliced = per(monitor(1, kBefore, level(1)), draw(1, slices, level(500)));
      const std::vector<uint64_t> seen = draw(1, slices, level(in_slice)).counts;
      sliced.divisors.assign(seen.begin(), seen.end());
      sliced.extent.exposure.tallies[kBefore].saved = std::reduce(seen.begin(), seen.end());
      const Curve curve = curve_of({parse_recipe({{"per", "monitor:before"}}), {{sliced}}});
      for (size_t cell = 0; cell < kCells; ++cell) tally.add(curve, cell, 500 / in_slice);
    }
    if (in_slice >= 10) {
      EXPECT_GT(tally.known_part(), 0.95) << in_slice;
    }
    if (tally.known_part() < 0.01) continue;
    EXPECT_NEAR(tally.bias(), 0, 0.04) << in_slice;
    EXPECT_NEAR(tally.stated_over_true_error(), 1.1, 0.3) << in_slice;
  }
}

TEST_F(FewCounts, LeaveARunOverItselfAtExactlyOne) {
  const Counted own = bank(1, 8);
  const Curve curve = curve_of(
      {.recipe = parse_recipe({{"reference", "1"}}), .sample = {{own}}, .reference = {{own}}});
  EXPECT_NEAR(curve.values.at(0), 1, 1e-12);
  EXPECT_NEAR(curve.errors.at(0), 0, 1e-12);
}

class FewCountsInAMonitorsBins : public FewCounts {
 protected:
  void expect_fair_transmission(double in_bin, bool is_own) {
    SCOPED_TRACE(fmt::format("{} counts in a bin, own transmission: {}", in_bin, is_own));
    const auto spectrum = [](double along) { return 2 * (1 - along); };
    const auto through = [&](double along) { return spectrum(along) * (0.9 - 0.3 * along); };
    const auto times = [](double counts, auto shape) {
      return [=](double along) { return counts * shape(along); };
    };
    const Recipe recipe =
        parse_recipe({{"incident", "before"}, {"transmitted", "after"}, {"empty_beam", 2U}});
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
};

TEST_F(FewCountsInAMonitorsBins, BiasNoTransmission) {
  for (const double in_bin : {0.2, 0.5, 5.0, 50.0}) {
    for (const bool is_own : {true, false}) expect_fair_transmission(in_bin, is_own);
  }
}

TEST_F(FewCountsInAMonitorsBins, GiveTheTrueErrorThoughTheyAreTwentyInAll) {
  for (const bool is_own : {true, false}) expect_fair_transmission(0.1, is_own);
}

}  // namespace
}  // namespace halvard::gateway
