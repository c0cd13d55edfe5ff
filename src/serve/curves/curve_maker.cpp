#include "serve/curves/curve_maker.hpp"

#include <numbers>

#include "model/instrument/histogram.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/slicing.hpp"
#include "serve/api/describe.hpp"
#include "serve/curves/notes.hpp"
#include "serve/curves/rates.hpp"
#include "serve/curves/weak_divisors.hpp"

namespace halvard::gateway {
namespace {

/// Of all the acceptances of one curve. So many steps take about two thirds of the time that a
/// request may wait.
constexpr uint64_t kMaxPixelSteps = 1'500'000'000;
constexpr uint64_t kMaxWeights = uint64_t{1} << 26;
/// All of one curve's fit, so that asking for it again costs nothing.
constexpr size_t kKeptAcceptanceBytes = kMaxWeights * Acceptance::kWeightBytes + (size_t{16} << 20);

/// A checksum of all that the measurement's acceptance depends on.
uint64_t acceptance_key(const Measurement& measurement) {
  const uint64_t of_pixels = layout_key(measurement.detectors) + measurement.incident.value_or(0);
  return checksum(encode(measurement.flux.value().spec.axis).span(), of_pixels);
}

CurveAxis curve_axis(const Axis& axis, uint32_t first, uint32_t count, uint32_t step) {
  CurveAxis made{axis.quantity, std::string(axis_name(axis)), std::string(unit_of(axis)),
                 axis.logarithmic};
  made.vector = axis.vector;
  const std::vector<double> edges = bin_edges(axis);
  for (uint32_t bin = first; bin < first + count; bin += step) made.edges.push_back(edges[bin]);
  made.edges.push_back(edges[first + count]);
  return made;
}

class CurveMaker {
 public:
  CurveMaker(const Instrument& first, const Ingredients& all, const FindAcceptance& find)
      : first_(first),
        all_(all),
        find_acceptance_(find),
        recipe_(all.recipe),
        own_(all.sample.front().detectors),
        sample_(first, all.sample, all.empty_beam, inputs_, find),
        background_(first, all.background, all.empty_beam, inputs_, find),
        reference_(first, all.reference, all.empty_beam, inputs_, find),
        reference_background_(first, all.reference_background, all.empty_beam, inputs_, find) {}

  Curve make(PixelNotes& pixel_notes) {
    if (recipe_.density && is_ratio())
      throw Error("'density' is for counts; the widths of bins cancel in a ratio");
    lay_out();
    recipe_.asymmetry.empty() ? fill() : fill_asymmetry();
    if (recipe_.angle_degrees) turn_to_qz(*recipe_.angle_degrees);
    // A cut through a map is a curve along its other axis.
    if (const auto single = std::ranges::find(curve_.axes, 1U, &CurveAxis::cells);
        curve_.axes.size() > 1 && single != curve_.axes.end()) {
      curve_.axes.erase(single);
    }
    if (recipe_.density) divide_by_widths();
    label(pixel_notes);
    return std::move(curve_);
  }

 private:
  /// Whether the size of a cell cancels.
  bool is_ratio() const {
    return !recipe_.reference.empty() || !recipe_.incident.empty() || !recipe_.asymmetry.empty();
  }

  /// Of the first cell, if all groups were joined as its are.
  static uint32_t number_among_its_like(const CurveAxis& groups) {
    return static_cast<uint32_t>(
        std::max(std::floor((groups.edges[0] - 1) / groups.width(0)) + 1, 0.0));
  }

  void lay_out() {
    const std::vector<Axis> axes = own_.spec.axes();
    const Tile& tile = own_.tile;
    const Axis up = tile.is_map ? axes[axes.size() - 2]
                                : Axis{Quantity::kGroup, 0, static_cast<double>(tile.grid.height),
                                       tile.grid.height};
    const CurveAxis rows = curve_axis(up, tile.y, tile.height, tile.step_y);
    if (tile.is_map || tile.rows > 1) curve_.axes.push_back(rows);
    curve_.axes.push_back(curve_axis(axes.back(), tile.x, tile.width, tile.step_x));
    // A table's groups count from 1, and those of `groups_per_bank` from 0.
    if (tile.is_map && up.quantity == Quantity::kGroup) {
      curve_.first_group = number_among_its_like(rows);
    } else if (tile.is_map && axes.size() == 3 && axes[0].quantity == Quantity::kGroup &&
               tile.rows == 1) {
      const uint32_t layer = tile.origin % tile.group_bins / (tile.grid.width * tile.grid.height);
      curve_.first_group =
          number_among_its_like(curve_axis(axes[0], layer, tile.layers, tile.layers));
    }
    if (const uint32_t before = tile.origin / tile.grid.width + tile.y;
        !tile.is_map && before % tile.step_y == 0)
      curve_.first_group = before / tile.step_y + 1;
  }

  /// A slice has been divided by its own exposure.
  static bool has_width(const CurveAxis& axis) {
    return !axis.is_numbered() && !is_of_pulse({axis.quantity});
  }

  /// By those of the axes that the curve ends up with, which are those that its unit names.
  void divide_by_widths() {
    const size_t columns = curve_.axes.back().cells();
    for (const CurveAxis& axis : curve_.axes) {
      for (size_t at = 0; has_width(axis) && at < curve_.values.size(); ++at) {
        const double width = axis.width(&axis == &curve_.axes.back() ? at % columns : at / columns);
        curve_.values[at] /= width;
        curve_.errors[at] /= width;
      }
    }
  }

  Uncertain background_at(uint32_t row, uint32_t column) {
    Uncertain background = background_.at(row, column);
    background.scale(recipe_.background_scale * all_.pixels_over_backgrounds.value_or(1));
    return background;
  }

  /// Adds the cell's reference to `references`, if there is one.
  Uncertain at(uint32_t row, uint32_t column, const Uncertain& background,
               std::vector<CellDivisor>& references) {
    if (recipe_.coverage) return sample_.parts_at(row, column).exposure;
    Uncertain value = sample_.at(row, column);
    value.add(background, -1);
    value.scale(recipe_.scale / recipe_.thickness_cm.value_or(1));
    if (all_.reference.empty()) return value;
    Uncertain reference = reference_.at(row, column);
    const Uncertain taken = reference_background_.at(row, column);
    reference.add(taken, -1);
    references.push_back(CellDivisor::of(value, reference, taken, inputs_));
    return inputs_.quotient(std::move(value), reference);
  }

  /// `divisors` are of the last cells that were appended.
  void drop_weak_of(std::span<const CellDivisor> divisors) {
    weak_cells_ += drop_weak(divisors, std::span(curve_.values).last(divisors.size()),
                             std::span(curve_.errors).last(divisors.size()));
  }

  void append(const Uncertain& value) {
    const bool known = std::isfinite(value.value);
    curve_.values.push_back(known ? value.value : NAN);
    curve_.errors.push_back(known ? inputs_.error_of(value) : NAN);
  }

  void fill() {
    std::vector<CellDivisor> line;
    for (uint32_t row = 0; row < own_.tile.rows; ++row) {
      for (uint32_t column = 0; column < own_.tile.columns; ++column)
        append(at(row, column, background_at(row, column), line));
      if (own_.tile.columns > 1) drop_weak_of(std::exchange(line, {}));
    }
    drop_weak_of(line);
  }

  uint32_t row_of_period(uint64_t period) const {
    const CurveAxis& axis = curve_.axes.front();
    for (uint32_t row = 0; own_.tile.is_map && row < axis.cells(); ++row) {
      if (axis.quantity == Quantity::kPeriod && axis.edges[row] == static_cast<double>(period) &&
          axis.width(row) == 1) {
        return row;
      }
    }
    throw Error("'asymmetry' needs a row for period {}, on the last axis but one", period);
  }

  void fill_asymmetry() {
    const uint32_t up = row_of_period(recipe_.asymmetry[0]);
    const uint32_t down = row_of_period(recipe_.asymmetry[1]);
    std::vector<CellDivisor> of_up;
    std::vector<CellDivisor> of_down;
    std::vector<CellDivisor> sums;
    for (uint32_t column = 0; column < own_.tile.columns; ++column) {
      Uncertain taken = background_at(up, column);
      const Uncertain other_taken = background_at(down, column);
      Uncertain difference = at(up, column, taken, of_up);
      Uncertain sum = difference;
      const Uncertain other = at(down, column, other_taken, of_down);
      difference.add(other, -1);
      sum.add(other);
      // Without a background the sum is of plain counts, and the difference is a part of it.
      if (!all_.background.empty()) {
        taken.add(other_taken);
        taken.scale(recipe_.scale / recipe_.thickness_cm.value_or(1));
        CellDivisor& whole = sums.emplace_back(CellDivisor::of(difference, sum, taken, inputs_));
        // The background is then in other units than the sum.
        if (!all_.reference.empty()) whole.of_background = 1;
      }
      append(inputs_.quotient(std::move(difference), sum));
    }
    for (const auto* line : {&of_up, &of_down, &sums}) drop_weak_of(*line);
    curve_.axes.erase(curve_.axes.begin());
  }

  void turn_to_qz(double degrees) {
    CurveAxis& axis = curve_.axes.back();
    if (axis.quantity != Quantity::kWavelength || axis.edges.front() <= 0)
      throw Error("'angle' needs a last axis of wavelengths above 0");
    axis = {Quantity::kQz,
            std::string(quantity_name(Quantity::kQz)),
            std::string(unit_of(Quantity::kQz)),
            true,
            {axis.edges.rbegin(), axis.edges.rend()}};
    for (double& edge : axis.edges)
      edge = 4 * std::numbers::pi * std::abs(std::sin(degrees * std::numbers::pi / 180)) / edge;
    for (size_t first = 0; first < curve_.values.size(); first += axis.cells()) {
      std::ranges::reverse(std::span(curve_.values).subspan(first, axis.cells()));
      std::ranges::reverse(std::span(curve_.errors).subspan(first, axis.cells()));
    }
    curve_.angle_degrees = degrees;
  }

  std::string unit() const {
    if (curve_.kind != Curve::Kind::kIntensity) return {};
    if (recipe_.coverage && !recipe_.incident.empty()) return "sr*counts";
    if (recipe_.coverage) return own_.monitor ? "counts" : "uAh";
    if (!recipe_.incident.empty()) return recipe_.thickness_cm ? "1/cm" : "1/sr";
    std::string unit = own_.monitor ? "1" : "counts/uAh";
    for (const CurveAxis& axis : curve_.axes) {
      if (recipe_.density && has_width(axis) && !axis.unit.empty())
        unit += fmt::format("/({})", axis.unit);
    }
    return unit == "1" ? "" : unit;
  }

  void label(PixelNotes& pixel_notes) {
    if (!recipe_.reference.empty()) curve_.kind = Curve::Kind::kRatio;
    if (!recipe_.asymmetry.empty()) curve_.kind = Curve::Kind::kAsymmetry;
    curve_.unit = unit();
    curve_.is_sum = recipe_.coverage ? !recipe_.incident.empty() : !is_ratio() && !recipe_.density;
    curve_.instrument = first_.name;
    Extent extent = own_.extent;
    extent.complete = all_.complete;
    curve_.name = fmt::format(
        "{}{}-{}", own_.spec.name,
        own_.tile.bank ? "-" + first_.under(own_.spec.makeup).banks[*own_.tile.bank].name : "",
        extent.name(std::ranges::any_of(all_.late_left_out,
                                        [](const auto& run) { return run.second.has_value(); })));
    curve_.origin = describe(first_, own_.spec, extent, 0);
    std::vector<std::string> notes = notes_on(first_, all_, find_acceptance_, pixel_notes);
    size_t by_monitor = 0;
    size_t in_wide = 0;
    for (const Rates* term : {&sample_, &background_, &reference_, &reference_background_}) {
      if (term->sharp_edges().cells > 0) notes.push_back(note_on(term->sharp_edges()));
      if (term->hidden_edges().cells > 0) notes.push_back(note_on_hidden(term->hidden_edges()));
      in_wide = std::max(in_wide, term->cells_in_wide());
      by_monitor = std::max(by_monitor, term->weak_cells());
    }
    if (weak_cells_ + by_monitor > 0) notes.push_back(note_on_weak(weak_cells_ + by_monitor));
    if (in_wide > 0) notes.push_back(note_on_wide(in_wide));
    curve_.origin.update({{"recipe", Json::parse(recipe_.text)}, {"notes", notes}});
  }

  const Instrument& first_;
  const Ingredients& all_;
  const FindAcceptance& find_acceptance_;
  const Recipe& recipe_;
  const Counted& own_;
  Inputs inputs_;
  Rates sample_;
  Rates background_;
  Rates reference_;
  Rates reference_background_;
  Curve curve_;
  size_t weak_cells_ = 0;
};

}  // namespace

void check_size(const Instrument& first, const Ingredients& all) {
  std::set<uint64_t> geometries;
  AcceptanceSize size;
  uint64_t pixel_steps = 0;
  uint64_t weights = 0;
  for (const auto* term :
       {&all.sample, &all.background, &all.reference, &all.reference_background}) {
    for (const Measurement& one : *term) {
      if (!one.flux || !geometries.insert(acceptance_key(one)).second) continue;
      const Counted& own = one.detectors;
      const AcceptanceSize its = size_of_acceptance(first.under(own.spec.makeup), own.spec,
                                                    own.tile, one.flux->spec.axis.value());
      pixel_steps += its.pixels * its.steps;
      weights += its.cells * its.bins;
      size = {std::max(size.pixels, its.pixels), its.steps, std::max(size.cells, its.cells),
              its.bins};
    }
  }
  const std::string times =
      geometries.size() > 1 ? fmt::format(" times {} geometries", geometries.size()) : "";
  const char* const or_runs = geometries.size() > 1 ? "runs, " : "";
  if (pixel_steps > kMaxPixelSteps) {
    throw Refusal(
        Status::kBadRequest,
        "this curve is too large: {} pixels times {} steps of wavelength{} are {}, and the "
        "limit is {}; ask for fewer {}banks or bins of the monitor",
        size.pixels, size.steps, times, pixel_steps, kMaxPixelSteps, or_runs);
  }
  if (weights > kMaxWeights) {
    throw Refusal(
        Status::kBadRequest,
        "this curve is too large: {} cells times {} wavelengths{} are {}, and the limit is "
        "{}; ask for fewer {}columns or rows",
        size.cells, size.bins, times, weights, kMaxWeights, or_runs);
  }
}

Curve make_curve(const Instrument& first, const Ingredients& ingredients,
                 const FindAcceptance& find_acceptance, PixelNotes& pixel_notes) {
  check_size(first, ingredients);
  std::map<const Measurement*, std::shared_ptr<const Acceptance>> found;
  const FindAcceptance find_once = [&](const Measurement& one) {
    std::shared_ptr<const Acceptance>& acceptance = found[&one];
    if (!acceptance) acceptance = find_acceptance(one);
    return acceptance;
  };
  return CurveMaker(first, ingredients, find_once).make(pixel_notes);
}

std::shared_ptr<const Acceptance> Acceptances::operator()(const Measurement& measurement) {
  const Counted& own = measurement.detectors;
  const Axis& wavelengths = measurement.flux.value().spec.axis.value();
  const Tile& tile = own.tile;
  const uint64_t key = acceptance_key(measurement);
  const auto found = std::ranges::find(kept_, key, [](const auto& one) { return one.first; });
  if (found != kept_.end()) {
    kept_.splice(kept_.begin(), kept_, found);
    return found->second;
  }
  const Instrument described = revised(first_, own.parts);
  if (described.energy) throw Error("'incident' is for elastic scattering, with no fixed energy");
  const SourceSpec& monitor = described.sources.at(measurement.incident.value());
  const auto made = std::make_shared<Acceptance>(
      described, own.spec, tile, wavelengths,
      monitor.whole_times ? std::nullopt : std::optional(monitor.flight_path_m));
  made->add_pixels(own.spec, tile, own.mask);
  kept_.emplace_front(key, made);
  size_t bytes = 0;
  kept_.remove_if([&](const auto& one) {
    return (bytes += one.second->bytes() + sizeof(EventColumns)) > kKeptAcceptanceBytes;
  });
  return made;
}

}  // namespace halvard::gateway
