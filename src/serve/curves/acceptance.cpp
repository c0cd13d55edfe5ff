#include "serve/curves/acceptance.hpp"

#include "model/instrument/band.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/slicing.hpp"
#include "model/instrument/solid_angles.hpp"
#include "model/instrument/validate.hpp"

namespace halvard::gateway {
namespace {

/// Over a step of this part of the wavelength, a neutron's path across the cells is taken as even.
constexpr double kWavelengthStep = 0.02;
/// A bin that begins at 0 is cut from this part of its end on.
constexpr double kFirstStep = 1.0 / 64;
/// In cells. A path that is shorter is a point, with rounding.
constexpr double kShortestWay = 1e-7;
/// Less than these comes only from rounding.
constexpr double kLeastPartOfBin = 1e-9;
constexpr double kLeastSolidAngle = 1e-15;
/// In standard deviations. Noise alone bends a spectrum so much in one bin of 16,000.
constexpr double kBendByChance = 4;

bool holds_id(const std::vector<PixelRange>& sorted, uint32_t id) {
  const auto range = std::ranges::lower_bound(sorted, id, {}, &PixelRange::last);
  return range != sorted.end() && range->first <= id;
}

/// Where each step through a bin of wavelength ends.
std::vector<double> steps_through(double low, double high) {
  if (high <= 0) return {high};
  const double from = low > 0 ? std::max(low, high * kFirstStep * kFirstStep) : high * kFirstStep;
  const double count = std::ceil(std::log(high / from) / kWavelengthStep);
  std::vector<double> ends;
  for (int step = from > low ? 0 : 1; step < count; ++step)
    ends.push_back(from * std::pow(high / from, step / count));
  ends.push_back(high);
  return ends;
}

void check_size_of_pixel(const Bank& bank, uint32_t id, double solid_angle) {
  if (std::isnan(solid_angle)) {
    throw Error(
        "the size of pixel {} is not known, since the places around it do not lie in even rows and "
        "columns, or do not tell a gap from a wide tube; give bank '{}' a 'pixel_size', check its "
        "'position_file', 'id_order', 'width' and 'height', or mask such pixels",
        id, bank.name);
  }
  if (solid_angle > kLeastSolidAngle) return;
  throw Error(
      "the size of pixel {} is not known, since it and its neighbours span no solid angle; give "
      "bank '{}' a 'pixel_height' or places in three dimensions, or mask such pixels",
      id, bank.name);
}

}  // namespace

AcceptanceSize size_of_acceptance(const Instrument& described, const HistogramSpec& spec,
                                  const Tile& tile, const Axis& wavelengths) {
  AcceptanceSize size{.bins = wavelengths.bins};
  for (const uint32_t bank : banks_of(described, spec)) {
    if (tile.bank.value_or(bank) == bank) size.pixels += described.banks[bank].pixels();
  }
  uint64_t in_region = 0;
  for (const PixelRange& range : spec.region) in_region += 1ULL + range.last - range.first;
  if (in_region > 0) size.pixels = std::min(size.pixels, in_region);
  const std::vector<double> edges = bin_edges(wavelengths);
  for (size_t bin = 0; bin < wavelengths.bins; ++bin)
    size.steps += steps_through(edges[bin], edges[bin + 1]).size();
  const std::vector<Axis> axes = spec.axes();
  size.cells = is_of_pulse(axes.back()) ? 1 : tile.columns;
  if (!tile.is_map || !is_of_pulse(axes[axes.size() - 2])) size.cells *= tile.rows;
  return size;
}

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
  for (const Axis& cut : spec.cuts) cuts_.push_back({{described, SourceSpec(), cut, 0, tables}});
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

void Acceptance::add_pixels(const HistogramSpec& spec, const Tile& tile,
                            const std::vector<PixelRange>& mask) {
  const std::vector<PixelRange> region = normalise(spec.region);
  const uint32_t first_group = tile.origin / tile.grid.width + tile.y;
  std::vector<Pixel> block;
  for (const uint32_t number : banks_of(*described_, spec)) {
    const Bank& bank = described_->banks[number];
    if (tile.bank.value_or(number) != number) continue;
    if (!has_positions(bank.placement) || !has_flight_paths(*described_, bank))
      throw Error("solid angles need 'moderator_distance' and the place of bank '{}'", bank.name);
    const BankGeometry geometry(*described_, number);
    const SolidAngles solid_angles(bank, geometry);
    if (!solid_angles.has_area())
      throw Error("bank '{}' is a single line, so its pixels need a 'pixel_size'", bank.name);
    const std::vector<uint32_t> ids = pixel_ids(bank);
    for (uint32_t at = 0; at < ids.size(); ++at) {
      if (holds_id(mask, ids[at]) || !(region.empty() || holds_id(region, ids[at]))) continue;
      const uint32_t line = tile.is_map ? 0 : group_of(*described_, spec, number, at) - first_group;
      if (line >= tile.height) continue;
      block.push_back(
          {geometry.at(at), solid_angles.of(at), line / tile.step_y, bank.grid().cell_of(at)});
      check_size_of_pixel(bank, ids[at], block.back().solid_angle);
      if (block.size() == events::kBlockEvents) add(std::exchange(block, {}));
    }
  }
  add(block);
}

void Acceptance::add(std::span<const Pixel> pixels) {
  EventColumns& columns = *columns_;
  for (size_t at = 0; at < pixels.size(); ++at) {
    const PixelGeometry& pixel = pixels[at].geometry;
    std::tie(columns.x[at], columns.y[at], columns.z[at]) = std::tuple_cat(pixel.position);
    columns.l2_m[at] = pixel.l2_m;
    columns.path_m[at] = pixel.flight_path_m;
    shortest_path_m_ = std::min(shortest_path_m_, pixel.flight_path_m);
    columns.difc[at] = pixel.difc;
    columns.difa[at] = pixel.difa;
    columns.tzero[at] = pixel.tzero;
  }
  reached_.resize(pixels.size());
  steps_.resize(pixels.size());
  move_to(edges_.front(), pixels);
  for (size_t bin = 0; bin < bins(); ++bin) {
    for (const double wavelength : steps_through(edges_[bin], edges_[bin + 1])) {
      move_to(wavelength, pixels);
      for (size_t at = 0; at < pixels.size(); ++at) {
        if (steps_[at] > 0) spread(pixels[at], at, bin);
      }
    }
  }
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

void Acceptance::find_values(const AxisKernel& kernel, std::span<const Pixel> pixels) {
  const Quantity quantity = kernel.axis.quantity;
  // The kernel gives a whole block's angles more quickly.
  if (!is_of_pixel(kernel.axis) || quantity == Quantity::kTwoTheta)
    return kernel.find_values(*columns_);
  for (size_t at = 0; at < pixels.size(); ++at)
    columns_->values[at] = value_of_pixel(quantity, pixels[at].geometry, pixels[at].in_bank);
}

void Acceptance::move_to(double wavelength, std::span<const Pixel> pixels) {
  EventColumns& columns = *columns_;
  columns.begin(pixels.size());
  for (size_t at = 0; at < pixels.size(); ++at) {
    const auto [least, most] = told_after(columns.path_m[at]);
    const double within = std::min(std::max(wavelength, least), most);
    steps_[at] = within - std::exchange(reached_[at], within);
    columns.flight_ns[at] =
        slowness_of(within) * columns.path_m[at] + described_->emission_delay_ns();
  }
  for (Cut& cut : cuts_) {
    find_values(cut.kernel, pixels);
    cut.from.swap(cut.to);
    cut.from.resize(pixels.size());
    cut.to.assign(columns.values.begin(), columns.values.begin() + std::ssize(pixels));
  }
  for (Side& side : sides_) {
    find_values(side.kernel, pixels);
    side.from.swap(side.to);
    side.from.resize(pixels.size());
    side.to.resize(pixels.size());
    for (size_t at = 0; at < pixels.size(); ++at) {
      const double bin = side.kernel.place_of(columns.values[at]);
      side.to[at] = (bin - side.first_bin) / side.bins_in_cell;
      if (std::abs(side.to[at] - side.from[at]) < kShortestWay) side.from[at] = side.to[at];
    }
  }
}

// The step is a straight line through the cells, and each gets the part of it that lies within.
void Acceptance::spread(const Pixel& pixel, size_t at, size_t bin) {
  // These two are in widths of the bin, and the second counts from its middle.
  const double length = steps_[at] / widths_[bin];
  const double start = (reached_[at] - middles_[bin]) / widths_[bin] - length;
  double done = 0;
  double last = 1;
  for (const Cut& cut : cuts_) {
    const double from = cut.from[at];
    const double way = cut.to[at] - from;
    if (!std::isfinite(way) || (way == 0 && !cut.kernel.holds(from))) return;
    if (way == 0) continue;
    const auto [enters, leaves] =
        std::minmax({(cut.kernel.axis.low - from) / way, (cut.kernel.axis.high - from) / way});
    std::tie(done, last) = std::pair(std::max(done, enters), std::min(last, leaves));
  }
  for (const Side& side : sides_) {
    const double from = side.from[at];
    const double way = side.to[at] - from;
    if (!std::isfinite(way) || (way == 0 && (from < 0 || from >= side.end))) return;
    if (std::min(from, from + way) >= 0 && std::max(from, from + way) < side.end) continue;
    done = std::max(done, std::min(-from / way, (side.end - from) / way));
    last = std::min(last, std::max(-from / way, (side.end - from) / way));
  }
  constexpr double kJustAfter = 1e-9;
  while (done + kJustAfter < last) {
    size_t index = pixel.row * row_stride_ + bin;
    double until = last;
    for (const Side& side : sides_) {
      const double from = side.from[at];
      const double way = side.to[at] - from;
      const double cell =
          std::floor(std::clamp(from + way * (done + kJustAfter), 0.0, side.end * (1 - 1e-15)));
      index += static_cast<size_t>(cell) * side.stride;
      if (way != 0) until = std::min(until, (cell + (way > 0 ? 1 : 0) - from) / way);
    }
    // Only rounding on an edge can keep it from getting on.
    if (until <= done) until = last;
    const double weight = pixel.solid_angle * length * (until - done);
    const double offset = start + length * (done + until) / 2;
    weights_[index] += weight;
    if (std::abs(offset) <= 0.5) leanings_[index] += static_cast<float>(weight * offset);
    done = until;
  }
}

}  // namespace halvard::gateway
