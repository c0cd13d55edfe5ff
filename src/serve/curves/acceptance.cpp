#include "serve/curves/acceptance.hpp"

#include "model/instrument/band.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/slicing.hpp"

namespace halvard::gateway {
namespace {

/// Less than this comes only from rounding.
constexpr double kLeastPartOfBin = 1e-9;
/// In standard deviations. Noise alone bends a spectrum so much in one bin of 16,000.
constexpr double kBendByChance = 4;

}  // namespace

Acceptance::Acceptance(const Instrument& described, const HistogramSpec& spec, const Tile& tile,
                       const Axis& wavelengths, std::optional<double> monitor_path_m)
    : described_(&described),
      band_(described.band),
      pulse_hz_(described.pulse_hz),
      monitor_path_m_(monitor_path_m),
      edges_(bin_edges(wavelengths)) {
  for (size_t bin = 0; bin < bins(); ++bin) {
    double& width = widths_.emplace_back(edges_[bin + 1] - edges_[bin]);
    double& middle = middles_.emplace_back(edges_[bin] + width / 2);
    if (!monitor_path_m) continue;
    const auto [least, most] = told_after(*monitor_path_m);
    const double told = std::min(edges_[bin + 1], most) - std::max(edges_[bin], least);
    const bool is_told = told > kLeastPartOfBin * width;
    middle = is_told ? std::max(edges_[bin], least) + told / 2 : NAN;
    if (is_told) width = told;
  }
  LastingTables tables(described);
  for (const Axis& cut : spec.cuts) cuts_.emplace_back(described, SourceSpec(), cut, 0, tables);
  std::vector<Axis> axes = spec.axes();
  size_t size = bins();
  const auto take_last_axis = [&](uint32_t first, uint32_t count, uint32_t step) -> size_t {
    if (axes.empty()) return 0;
    const Axis axis = axes.back();
    axes.pop_back();
    if (is_of_pulse(axis)) return 0;
    sides_.push_back({{described, SourceSpec(), axis, 1, tables},
                      static_cast<double>(first),
                      static_cast<double>(step),
                      static_cast<double>(count) / step,
                      size});
    return std::exchange(size, size * ((count + step - 1) / step));
  };
  column_stride_ = take_last_axis(tile.x, tile.width, tile.step_x);
  row_stride_ = take_last_axis(tile.y, tile.height, tile.step_y);
  const uint32_t layer_bins = tile.grid.width * tile.grid.height;
  if (tile.is_map)
    take_last_axis(tile.origin % tile.group_bins / layer_bins, tile.layers, tile.layers);
  if (!tile.is_map) row_stride_ = std::exchange(size, size * tile.rows);
  weights_.resize(size);
  leanings_.resize(size);
}

std::vector<Acceptance::Bend> Acceptance::bends_of(std::span<const uint64_t> counts) const {
  std::vector<Bend> bends(bins());
  for (size_t bin = 1; bin + 1 < bins(); ++bin) {
    const double left = widths_[bin] / (middles_[bin] - middles_[bin - 1]);
    const double right = widths_[bin] / (middles_[bin + 1] - middles_[bin]);
    double size = 0;
    double variance = 0;
    for (const auto& [other, factor] :
         {std::pair{bin - 1, left}, {bin, -left - right}, {bin + 1, right}}) {
      const double of_count = factor / widths_[other];
      size += of_count * static_cast<double>(counts[other]);
      variance += of_count * of_count * static_cast<double>(counts[other]);
    }
    bends[bin] = {size, kBendByChance * std::sqrt(variance)};
  }
  return bends;
}

// A smooth spectrum bends alike in neighbouring bins. An edge does not, even if its own bin lies on
// a straight line between the next two.
double Acceptance::roughness_at(size_t bin, std::span<const Bend> bends, double counts) const {
  const std::array near{bin > 0 ? bends[bin - 1] : Bend{}, bends[bin],
                        bin + 1 < bins() ? bends[bin + 1] : Bend{}};
  // Under three bins tell nothing of the shape.
  if (std::ranges::all_of(near, [](Bend one) { return std::isnan(one.size); })) return counts;
  if (std::ranges::none_of(near, &Bend::is_beyond_chance)) return 0;
  const auto size = [&](size_t at) { return std::isnan(near[at].size) ? 0 : near[at].size; };
  return widths_[bin] * std::max(std::abs(size(1) - size(0)), std::abs(size(2) - size(1)));
}

// Elsewhere an edge shows as a step to the next bin. Here only the bin's own lack of counts tells.
double Acceptance::hidden_at(size_t bin, std::span<const Bend> bends, double counts) const {
  if (!std::isnan(bends[bin].size)) return 0;
  const double by_chance = std::fmax(bin > 0 ? bends[bin - 1].by_chance : NAN,
                                     bin + 1 < bins() ? bends[bin + 1].by_chance : NAN);
  return std::isnan(by_chance) ? 0 : std::min(widths_[bin] * by_chance, counts);
}

// The mean of the slopes to the two sides, but at most twice the lesser, so that no bin's line goes
// past its neighbour.
std::vector<Slope> Acceptance::slopes_of(std::span<const uint64_t> counts) const {
  const auto density = [&](size_t bin) { return static_cast<double>(counts[bin]) / widths_[bin]; };
  const std::vector<Bend> bends = bends_of(counts);
  std::vector<Slope> slopes(bins());
  for (size_t bin = 0; bin < bins(); ++bin) {
    slopes[bin].roughness = roughness_at(bin, bends, static_cast<double>(counts[bin]));
    slopes[bin].hidden = hidden_at(bin, bends, static_cast<double>(counts[bin]));
    const auto slope_to = [&](size_t other) {
      if (other >= bins()) return std::nan("");
      return (density(other) - density(bin)) / (middles_[other] - middles_[bin]) * widths_[bin] *
             widths_[bin];
    };
    double left = slope_to(bin - 1);
    double right = slope_to(bin + 1);
    if (std::isnan(left)) left = right;
    if (std::isnan(right)) right = left;
    if (!(left * right > 0)) continue;
    const double most =
        2 * std::min({std::abs(left), std::abs(right), static_cast<double>(counts[bin])});
    slopes[bin].rise = std::clamp((left + right) / 2, -most, most);
    slopes[bin].doubt = std::min(std::abs(right - left) / 2, most);
  }
  return slopes;
}

std::ranges::minmax_result<double> Acceptance::told_after(double path_m) const {
  if (!band_) return {-HUGE_VAL, HUGE_VAL};
  const double frame = band_->stride * 1e9 / pulse_hz_ / slowness_of(path_m);
  const double end = band_->end.value_or(band_->start + frame);
  return {std::max(band_->start, end - frame), std::min(end, band_->start + frame)};
}

double Acceptance::counted_part_of_overlap(double path_m) const {
  if (!band_ || !band_->end) return 0;
  const double whole = *band_->end - band_->start;
  const auto overlap_after = [&](double metres) {
    const auto [least, most] = told_after(metres);
    return whole - std::max(most - least, 0.0);
  };
  const double own = overlap_after(path_m);
  return own > 0 ? std::max(1 - overlap_after(shortest_path_m_) / own, 0.0) : 0;
}

std::optional<double> Acceptance::monitor_wraps_from() const {
  if (!band_ || band_->end || !monitor_path_m_ || *monitor_path_m_ <= shortest_path_m_)
    return std::nullopt;
  return told_after(*monitor_path_m_).max;
}

}  // namespace halvard::gateway
