// Events are folded as a worker folds them, and divided by the acceptance. An even scatterer must
// then be level, whatever the geometry and the axes.

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "compute/events/sorting.hpp"
#include "compute/fold/bins.hpp"
#include "compute/fold/folder.hpp"
#include "instrument/tube_packs.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/revision.hpp"
#include "serve/curves/curve_maker.hpp"
#include "serve/recount/neutron.hpp"

namespace halvard::gateway {
namespace {

constexpr uint32_t kPixelsInBank = 128;
constexpr size_t kScatteredEvents = 60'000;
const Axis kBeamAxis{Quantity::kWavelength, 2, 6, 4};
/// So many that they add no error.
constexpr uint64_t kMonitorCountsInBin = 1'000'000'000;

/// A panel and packs of tubes, and events from a spectrum that is even from 2 to 6 angstrom.
class EvenScatterer {
 public:
  explicit EvenScatterer(uint64_t seed) : random_(seed) {
    describe(seed);
    scatter();
  }

  /// Every elastic axis, and every pair of them.
  std::vector<HistogramSpec> histograms() {
    std::vector<Axis> axes;
    for (auto quantity = Quantity::kTimeOfFlight; quantity <= Quantity::kGroup;
         quantity = static_cast<Quantity>(static_cast<int>(quantity) + 1)) {
      if (quantity != Quantity::kEnergyTransfer) axes.push_back(axis_of(quantity));
    }
    axes.push_back(axis_of(Quantity::kColumn));
    axes.push_back(axis_of(Quantity::kRow));
    std::vector<HistogramSpec> all;
    for (size_t one = 0; one < axes.size(); ++one) {
      for (size_t other = one; other < axes.size(); ++other) {
        std::vector both{axes[one], axes[other]};
        std::ranges::shuffle(both, random_);
        both.resize(one == other ? 1 : 2);
        HistogramSpec& spec = all.emplace_back(static_cast<HistogramId>(all.size() + 1), "h");
        spec.set_axes(both);
      }
    }
    return all;
  }

  /// Each of those axes once more, with vectors, and cut by ranges of two others.
  std::vector<HistogramSpec> histograms_with_cuts() {
    std::vector<Axis> axes;
    for (const HistogramSpec& spec : histograms()) {
      if (spec.axes().size() == 1) axes.push_back(axis_of(spec.axis.value().quantity, true));
    }
    std::vector<HistogramSpec> all;
    for (const Axis& axis : axes) {
      HistogramSpec& spec = all.emplace_back(static_cast<HistogramId>(all.size() + 1), "h", axis);
      std::ranges::sample(axes, std::back_inserter(spec.cuts), 2, random_);
      for (Axis& cut : spec.cuts) {
        const double width = cut.high - cut.low;
        cut.low = often() ? -HUGE_VAL : cut.low + between(0, 0.2) * width;
        cut.high -= between(0, 0.3) * width;
        std::tie(cut.bins, cut.logarithmic) = std::pair(1, false);
      }
    }
    return all;
  }

  Counts fold(const std::vector<HistogramSpec>& specs) const {
    Folder folder(first_, 1, {1, specs, mask_, 0, {1, parts_}});
    RecentPulses recent;
    for (uint32_t lag = 0; lag < RecentPulses::kLags; ++lag) recent.add(false, 0);
    const PulseBlocks pulse{
        .blocks = events::sort_and_pack(ids_, times_ns_), .pulse = Pulse{100}, .recent = recent};
    return folder.fold(std::array{pulse}).value();
  }

  /// Each cell's counts over its value, which are the counts that 1 per steradian would give it.
  /// They are taken from a curve of one count in each cell, so that empty cells are judged too.
  std::vector<double> expected_counts(const HistogramSpec& spec) const {
    const SourceIndex monitor = first_.find_source("m").value();
    Extent extent{Pulse{100}, Pulse{101}, 1, true, {1, 1, 1, std::vector<Tallies>(3)}};
    const uint64_t total = extent.exposure.tallies[monitor].saved =
        kMonitorCountsInBin * kBeamAxis.bins;
    const Tile tile = plan_tiles(first_, {.map = spec.axes().size() > 1}, spec).front();
    const size_t cells = size_t{tile.rows} * tile.columns;
    const Counted detectors{spec,
                            extent,
                            tile,
                            std::vector<uint64_t>(cells, 1),
                            std::vector(cells, static_cast<double>(total)),
                            {},
                            monitor,
                            mask_,
                            parts_};
    const Counted flux{.spec = {0, "m", kBeamAxis},
                       .extent = extent,
                       .counts = std::vector(kBeamAxis.bins, kMonitorCountsInBin),
                       .monitor = monitor};
    Acceptances acceptances(first_);
    const Ingredients all{parse_recipe({{"incident", "m"}}), {{detectors, flux, {}, monitor}}};
    std::vector<double> expected =
        make_curve(first_, all, std::ref(acceptances), acceptances.pixel_notes()).values;
    for (double& value : expected)
      value = std::isnan(value)
                  ? 0
                  : kScatteredEvents / whole_angle_ / static_cast<double>(total) / value;
    return expected;
  }

 private:
  double between(double low, double high) {
    return low + (high - low) * static_cast<double>(random_() >> 11) * 0x1p-53;
  }
  bool often() { return random_() % 2 == 0; }

  /// Half of the panels have a column at x = 0 and a row at y = 0, which lie on bins' edges.
  void describe(uint64_t seed) {
    const bool is_square = seed % 2 == 0;
    const auto skew = [&](double size) { return is_square ? 0 : between(-size, size); };
    const Panel panel{{0.25 + skew(1), -0.125 + skew(1), is_square ? 2 : between(-2, -1)},
                      {-1.0 / 32, skew(0.005), skew(0.01)},
                      {skew(0.005), 1.0 / 32, skew(0.01)}};
    first_ = parse_instrument(fmt::format(
        R"([[instrument]]
        name = "x"
        pulse_hz = 25
        moderator_distance = 16
        emission_delay_us = {}
        {}
        ub = [0.2, {}, {}, 0, 0.15, {}, {}, 0, 0.3]
        goniometer = [{}, {}, {}]
        monitor = [{{ name = "m", flight_path = 15 }}]
        bank = [
          {{ name = "panel", source = "s", width = 16, height = 8, first_id = 0, first_pixel = [{}], column_step = [{}], row_step = [{}] }},
          {{ name = "tubes", source = "s", width = 16, height = 8, first_id = 128, distance = 1 }},
        ])",
        often() ? between(-2000, 16'000) : 0,
        seed % 3 == 0 ? "wavelength_start = 2\nwavelength_end = 6" : "", skew(0.05), skew(0.05),
        skew(0.05), skew(0.05), is_square ? 90 : skew(180), skew(180), skew(180),
        fmt::join(panel.first_pixel, ","), fmt::join(panel.column_step, ","),
        fmt::join(panel.row_step, ",")));
    const instrument_testing::TubePacks packs{.tubes = 16,
                                              .pixels_in_tube = 8,
                                              .pitch = between(0.02, 0.04),
                                              .pixel_height = between(0.02, 0.04),
                                              .gap = between(0.005, 0.02),
                                              .stagger = often() ? 0.03 : 0,
                                              .lean_degrees = between(-2, 2),
                                              .rounding = 1e-4,
                                              .is_curved = often(),
                                              .alternating = often()};
    parts_["place/tubes"] = {"position_file = 't'", make_table(packs.places())};
    std::vector<double> groups;
    std::vector<double> terms;
    const auto [a, b] = std::pair(panel.column_step, panel.row_step);
    for (uint32_t id = 0; id < kPixelsInBank; ++id) {
      groups.push_back(id % 5);
      terms.insert(terms.end(), {3000.0 + 10 * id, id % 3 - 1.0, 20.0 * (id % 4)});
      const auto [x, y, z] = panel.at(id % 16, id / 16);
      solid_angles_.push_back(std::abs(x * (a[1] * b[2] - a[2] * b[1]) +
                                       y * (a[2] * b[0] - a[0] * b[2]) +
                                       z * (a[0] * b[1] - a[1] * b[0])) /
                              std::pow(std::hypot(x, y, z), 3));
    }
    std::ranges::copy(packs.solid_angles(), std::back_inserter(solid_angles_));
    for (const std::string bank : {"panel", "tubes"})
      parts_["grouping/" + bank] = {"group_file = 't'", make_table(groups)};
    if (often()) parts_["calibration/tubes"] = {"difc_file = 't'", make_table(terms)};
    if (often()) mask_ = {{100, 150}};
  }

  void scatter() {
    const Instrument described = revised(first_, parts_);
    for (uint32_t bank = 0; bank < 2; ++bank) {
      const BankGeometry geometry(described, bank);
      for (uint32_t at = 0; at < kPixelsInBank; ++at) pixels_.push_back(geometry.at(at));
    }
    whole_angle_ = std::reduce(solid_angles_.begin(), solid_angles_.end());
    std::discrete_distribution<uint32_t> any_pixel(solid_angles_.begin(), solid_angles_.end());
    for (size_t event = 0; event < kScatteredEvents; ++event) {
      const uint32_t id = ids_.emplace_back(any_pixel(random_));
      const double ns = flights_ns_.emplace_back(slowness_of(between(2.0001, 5.9999)) *
                                                     pixels_[id].flight_path_m +
                                                 first_.emission_delay_ns());
      times_ns_.push_back(static_cast<int32_t>(first_.band ? std::fmod(ns, 4e7) : ns));
    }
  }

  /// It leaves some events off each end. A linear one has round edges, of which 0 is one.
  Axis axis_of(Quantity quantity, bool with_vector = false) {
    if (quantity == Quantity::kGroup) return {quantity, 1, 5, 4};
    if (is_of_picture(quantity)) return {quantity, 1, 15, 7};
    Axis axis{.quantity = quantity, .gravity = may_have_gravity(quantity) && often()};
    if (with_vector && may_have_vector(quantity))
      axis.vector = {between(-2, 2), between(-2, 2), between(-2, 2)};
    const recount::Beamline beamline(first_, {axis});
    std::vector<double> values;
    for (size_t event = 0; event < 200; ++event)
      values.push_back(beamline.value(axis, 1, pixels_[ids_[event]], {0, flights_ns_[event]}, {}));
    std::ranges::sort(values);
    const auto [low, high] = std::pair(values[5], values[195]);
    axis.logarithmic = low > 0 && often();
    const double width = std::pow(10, std::floor(std::log10((high - low) / 2)));
    axis.low = axis.logarithmic ? low : std::floor(low / width) * width;
    axis.high = axis.logarithmic ? high : std::ceil(high / width) * width;
    axis.bins = axis.logarithmic ? 7 : std::lround((axis.high - axis.low) / width);
    return axis;
  }

  std::mt19937_64 random_;
  Instrument first_;
  Parts parts_;
  std::vector<PixelRange> mask_;
  /// By id.
  std::vector<PixelGeometry> pixels_;
  std::vector<double> solid_angles_;
  double whole_angle_ = 0;
  /// By event.
  std::vector<uint32_t> ids_;
  std::vector<double> flights_ns_;
  std::vector<int32_t> times_ns_;
};

/// All but `most_sparse` of them must have over a quarter of the events.
void expect_level(const EvenScatterer& sample, const std::vector<HistogramSpec>& specs,
                  size_t most_sparse) {
  const Counts counts = sample.fold(specs);
  size_t sparse = 0;
  for (size_t index = 0; index < specs.size(); ++index) {
    std::string names;
    for (const Axis& axis : specs[index].axes_and_cuts()) names += cut_in_words(axis) + "; ";
    SCOPED_TRACE(names);
    const std::vector<double> expected = sample.expected_counts(specs[index]);
    std::vector<double> found(expected.size());
    ASSERT_TRUE(bins::read(counts.histograms[index], [&](uint32_t bin, uint64_t count) {
      found.at(bin) = static_cast<double>(count);
    }));
    sparse += counts.histograms[index].binned <= kScatteredEvents / 4 ? 1 : 0;
    for (size_t cell = 0; cell < found.size(); ++cell)
      ASSERT_NEAR(found[cell], expected[cell], 5 * std::sqrt(expected[cell]) + 3)
          << "cell " << cell;
  }
  EXPECT_LE(sparse, most_sparse);
}

TEST(AnEvenScatterer, IsLevelOnEveryAxisAndPairOfAxesOfAnyGeometry) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    EvenScatterer sample(seed);
    expect_level(sample, sample.histograms(), 0);
  }
}

TEST(AnEvenScatterer, IsLevelAlongAnyVectorAndWithinAnyCuts) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    EvenScatterer sample(seed);
    // Two cuts may leave little or nothing.
    expect_level(sample, sample.histograms_with_cuts(), 9);
  }
}

}  // namespace
}  // namespace halvard::gateway
