#include "serve/curves/acceptance.hpp"

#include "model/instrument/band.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/slicing.hpp"
#include "model/instrument/validate.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kMaxWeights = size_t{1} << 24;
constexpr uint64_t kMaxPixelWavelengths = 1'000'000'000;
/// Over a step of this part of the wavelength, a neutron's path across the cells is taken as even.
constexpr double kWavelengthStep = 0.02;
constexpr double kMostStepsInABin = 32;
/// Less than these comes only from rounding.
constexpr double kLeastPartOfBin = 1e-9;
constexpr double kLeastSolidAngle = 1e-15;

bool holds_id(const std::vector<PixelRange>& sorted, uint32_t id) {
  const auto range = std::ranges::lower_bound(sorted, id, {}, &PixelRange::last);
  return range != sorted.end() && range->first <= id;
}

}  // namespace

double solid_angle_of(const Bank& bank, const BankGeometry& geometry, uint32_t position) {
  const PixelGrid grid = bank.grid();
  const auto [column, row] = grid.cell_of(position);
  const Position own = geometry.at(position).position;
  const auto shorter_step = [&, x = column, y = row](uint32_t across, uint32_t up) {
    Position best{};
    double least = HUGE_VAL;
    for (const auto& [to_x, to_y] : {std::pair(x + across, y + up), {x - across, y - up}}) {
      if (to_x >= bank.width || to_y >= bank.height) continue;
      Position step = geometry.at(grid.position_of({to_x, to_y})).position;
      for (size_t axis = 0; axis < step.size(); ++axis) step[axis] -= own[axis];
      const double squares = step[0] * step[0] + step[1] * step[1] + step[2] * step[2];
      if (squares < least) std::tie(best, least) = std::pair(step, squares);
    }
    return best;
  };
  const Position a = shorter_step(1, 0);
  const Position b = shorter_step(0, 1);
  const double squares = own[0] * own[0] + own[1] * own[1] + own[2] * own[2];
  return std::abs(own[0] * (a[1] * b[2] - a[2] * b[1]) + own[1] * (a[2] * b[0] - a[0] * b[2]) +
                  own[2] * (a[0] * b[1] - a[1] * b[0])) /
         (squares * std::sqrt(squares));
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
    if (!monitor_path_m) continue;
    const auto [least, most] = told_after(*monitor_path_m);
    const double told = std::min(edges_[bin + 1], most) - std::max(edges_[bin], least);
    if (told > kLeastPartOfBin * width) width = told;
  }
  LastingTables tables(described);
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
  if (size > kMaxWeights) {
    throw Refusal(Status::kBadRequest,
                  "{} cells times {} wavelengths are more than {}; ask for fewer columns or rows",
                  size / bins(), bins(), kMaxWeights);
  }
  weights_.resize(size);
}

void Acceptance::add_pixels(const HistogramSpec& spec, const Tile& tile,
                            const std::vector<PixelRange>& mask) {
  if (uint64_t{pixel_count(*described_)} * bins() > kMaxPixelWavelengths) {
    throw Error("with {} pixels, the incident monitor may have at most {} bins",
                pixel_count(*described_), kMaxPixelWavelengths / pixel_count(*described_));
  }
  const std::vector<PixelRange> region = normalise(spec.region);
  const uint32_t first_group = tile.origin / tile.grid.width + tile.y;
  std::vector<Pixel> block;
  for (const uint32_t number : banks_of(*described_, spec)) {
    const Bank& bank = described_->banks[number];
    if (tile.bank.value_or(number) != number) continue;
    if (!has_positions(bank.placement) || !has_flight_paths(*described_, bank))
      throw Error("solid angles need 'moderator_distance' and the place of bank '{}'", bank.name);
    if (bank.width < 2 || bank.height < 2)
      throw Error("bank '{}' is a single line, so the size of its pixels is not known", bank.name);
    const BankGeometry geometry(*described_, number);
    const std::vector<uint32_t> ids = pixel_ids(bank);
    for (uint32_t at = 0; at < ids.size(); ++at) {
      if (holds_id(mask, ids[at]) || !(region.empty() || holds_id(region, ids[at]))) continue;
      const uint32_t line = tile.is_map ? 0 : group_of(*described_, spec, number, at) - first_group;
      if (line >= tile.height) continue;
      block.push_back({geometry.at(at), solid_angle_of(bank, geometry, at), line / tile.step_y});
      if (!(block.back().solid_angle > kLeastSolidAngle)) {
        throw Error(
            "the size of pixel {} is not known, since it and its neighbours span no solid angle; "
            "give bank '{}' a 'pixel_height' or places in three dimensions, or mask such pixels",
            ids[at], bank.name);
      }
      if (block.size() == events::kBlockEvents) add(std::exchange(block, {}));
    }
  }
  add(block);
}

void Acceptance::add(std::span<const Pixel> pixels) {
  EventColumns& columns = *columns_;
  columns.count = pixels.size();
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
    const double width = edges_[bin + 1] - edges_[bin];
    const auto count = static_cast<int>(
        std::fmin(std::ceil(width / std::abs(edges_[bin]) / kWavelengthStep), kMostStepsInABin));
    for (int step = 1; step <= count; ++step) {
      move_to(edges_[bin] + width * step / count, pixels);
      for (size_t at = 0; at < pixels.size(); ++at) {
        if (steps_[at] > 0) {
          spread(at, pixels[at].row * row_stride_ + bin,
                 pixels[at].solid_angle * steps_[at] / widths_[bin]);
        }
      }
    }
  }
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

void Acceptance::move_to(double wavelength, std::span<const Pixel> pixels) {
  EventColumns& columns = *columns_;
  for (size_t at = 0; at < pixels.size(); ++at) {
    const auto [least, most] = told_after(columns.path_m[at]);
    const double within = std::min(std::max(wavelength, least), most);
    steps_[at] = within - std::exchange(reached_[at], within);
    columns.flight_ns[at] = slowness_of(within) * columns.path_m[at];
  }
  for (Side& side : sides_) {
    const Axis& axis = side.kernel.axis;
    const bool by_group = axis.quantity == Quantity::kGroup;
    if (!by_group) side.kernel.find_values(columns);
    side.from.swap(side.to);
    side.to.resize(pixels.size());
    for (size_t at = 0; at < pixels.size(); ++at) {
      const double value = by_group ? pixels[at].geometry.group : columns.values[at];
      const double along = axis.logarithmic ? std::log(value / axis.low) : value - axis.low;
      const double bin = by_group ? side.kernel.step_of(value) + 0.5 : along * side.kernel.density;
      side.to[at] = (bin - side.first_bin) / side.bins_in_cell;
    }
  }
}

// The step is a straight line through the cells, and each gets the part of it that lies within.
void Acceptance::spread(size_t pixel, size_t first, double weight) {
  double done = 0;
  double last = 1;
  for (const Side& side : sides_) {
    const double from = side.from[pixel];
    const double way = side.to[pixel] - from;
    if (!std::isfinite(way) || (way == 0 && (from < 0 || from >= side.end))) return;
    if (std::min(from, from + way) >= 0 && std::max(from, from + way) < side.end) continue;
    done = std::max(done, std::min(-from / way, (side.end - from) / way));
    last = std::min(last, std::max(-from / way, (side.end - from) / way));
  }
  constexpr double kJustAfter = 1e-9;
  while (done + kJustAfter < last) {
    size_t index = first;
    double until = last;
    for (const Side& side : sides_) {
      const double from = side.from[pixel];
      const double way = side.to[pixel] - from;
      const double cell =
          std::floor(std::clamp(from + way * (done + kJustAfter), 0.0, side.end * (1 - 1e-15)));
      index += static_cast<size_t>(cell) * side.stride;
      if (way != 0) until = std::min(until, (cell + (way > 0 ? 1 : 0) - from) / way);
    }
    // Only rounding on an edge can keep it from getting on.
    if (until <= done) until = last;
    weights_[index] += weight * (until - std::exchange(done, until));
  }
}

}  // namespace halvard::gateway
