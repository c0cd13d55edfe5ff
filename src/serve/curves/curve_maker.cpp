#include "serve/curves/curve_maker.hpp"

#include <numbers>

#include "model/instrument/histogram.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/slicing.hpp"
#include "serve/api/describe.hpp"
#include "serve/curves/past_geometry.hpp"
#include "serve/curves/rates.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kKeptAcceptanceBytes = size_t{384} << 20;

CurveAxis curve_axis(const Axis& axis, uint32_t first, uint32_t count, uint32_t step) {
  CurveAxis made{axis.quantity, std::string(axis_name(axis)), std::string(unit_of(axis)),
                 axis.logarithmic};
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
        recipe_(all.recipe),
        own_(all.sample.front().detectors),
        sample_(all.sample, all.empty_beam, inputs_, find),
        background_(all.background, all.empty_beam, inputs_, find),
        reference_(all.reference, all.empty_beam, inputs_, find),
        reference_background_(all.reference_background, all.empty_beam, inputs_, find) {}

  Curve make() {
    const std::vector<Axis> axes = own_.spec.axes();
    const Tile& tile = own_.tile;
    if (tile.is_map)
      curve_.axes.push_back(curve_axis(axes[axes.size() - 2], tile.y, tile.height, tile.step_y));
    curve_.axes.push_back(curve_axis(axes.back(), tile.x, tile.width, tile.step_x));
    for (const CurveAxis& axis : curve_.axes) factors_.push_back(factors_along(axis));
    if (recipe_.ki_over_kf &&
        std::ranges::count(curve_.axes, Quantity::kEnergyTransfer, &CurveAxis::quantity) == 0)
      throw Error("'ki_over_kf' needs an axis of energy transfer among the last two");
    recipe_.asymmetry.empty() ? fill() : fill_asymmetry();
    if (recipe_.angle_degrees) turn_to_qz(*recipe_.angle_degrees);
    // A cut through a map is a curve along its other axis.
    if (const auto single = std::ranges::find(curve_.axes, 1U, &CurveAxis::cells);
        curve_.axes.size() > 1 && single != curve_.axes.end()) {
      curve_.axes.erase(single);
    }
    label();
    return std::move(curve_);
  }

 private:
  /// Whether the size of a cell cancels.
  bool is_ratio() const {
    return !recipe_.reference.empty() || !recipe_.incident.empty() || !recipe_.asymmetry.empty();
  }

  std::vector<double> factors_along(const CurveAxis& axis) const {
    std::vector<double> factors(axis.cells(), 1);
    if (recipe_.density && is_ratio())
      throw Error("'density' is for counts; the widths of bins cancel in a ratio");
    const bool corrects = recipe_.ki_over_kf && axis.quantity == Quantity::kEnergyTransfer;
    const FixedEnergy fixed = corrects ? revised(first_, own_.parts).energy : FixedEnergy();
    for (size_t cell = 0; cell < factors.size(); ++cell) {
      if (recipe_.density && has_width(axis)) factors[cell] /= axis.width(cell);
      const double incident = fixed.incident > 0 ? fixed.incident : fixed.final + axis.centre(cell);
      if (corrects) factors[cell] *= std::sqrt(incident / (incident - axis.centre(cell)));
    }
    return factors;
  }

  /// A slice has been divided by its own exposure, and an axis that is summed whole is cut across.
  bool has_width(const CurveAxis& axis) const {
    return axis.quantity != Quantity::kGroup && !is_of_pulse({axis.quantity}) &&
           (axis.cells() > 1 || curve_.axes.size() == 1);
  }

  Uncertain at(uint32_t row, uint32_t column) const {
    Uncertain value = sample_.at(row, column);
    value.add(background_.at(row, column), -recipe_.background_scale);
    if (!all_.reference.empty()) {
      Uncertain reference = reference_.at(row, column);
      reference.add(reference_background_.at(row, column), -1);
      value.divide(reference);
    }
    value.scale(recipe_.scale / recipe_.thickness_cm.value_or(1) * factors_.back()[column] *
                (own_.tile.is_map ? factors_.front()[row] : 1));
    return value;
  }

  void append(const Uncertain& value) {
    const bool known = std::isfinite(value.value);
    curve_.values.push_back(known ? value.value : NAN);
    curve_.errors.push_back(known ? value.error(scratch_) : NAN);
  }

  void fill() {
    for (uint32_t row = 0; row < own_.tile.rows; ++row) {
      for (uint32_t column = 0; column < own_.tile.columns; ++column) append(at(row, column));
    }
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
    for (uint32_t column = 0; column < own_.tile.columns; ++column) {
      Uncertain difference = at(up, column);
      Uncertain sum = difference;
      const Uncertain other = at(down, column);
      difference.add(other, -1);
      sum.add(other);
      difference.divide(sum);
      append(difference);
    }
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
    if (!recipe_.reference.empty() || !recipe_.asymmetry.empty()) return {};
    if (!recipe_.incident.empty()) return recipe_.thickness_cm ? "1/cm" : "1/sr";
    std::string unit = own_.monitor ? "1" : "counts/uAh";
    for (const CurveAxis& axis : curve_.axes) {
      if (recipe_.density && has_width(axis) && !axis.unit.empty())
        unit += fmt::format("/({})", axis.unit);
    }
    return unit == "1" ? "" : unit;
  }

  void label() {
    curve_.unit = unit();
    curve_.is_sum = !is_ratio() && !recipe_.density;
    curve_.instrument = first_.name;
    Extent extent = own_.extent;
    extent.complete = all_.complete;
    curve_.name = fmt::format(
        "{}{}-{}", own_.spec.name,
        own_.tile.bank ? "-" + first_.under(own_.spec.makeup).banks[*own_.tile.bank].name : "",
        extent.name());
    Json notes = Json::array();
    for (const auto* term :
         {&all_.sample, &all_.background, &all_.reference, &all_.reference_background}) {
      for (const Measurement& one : *term) {
        const auto unlike = unlike_parts(own_.spec.motors, own_.parts, one.detectors.parts);
        if (unlike.empty()) continue;
        notes.push_back(fmt::format("Run {} had another {}.", one.detectors.extent.run,
                                    fmt::join(unlike, ", ")));
      }
    }
    curve_.origin = describe(first_, own_.spec, extent, 0);
    curve_.origin.update({{"recipe", Json::parse(recipe_.text)}, {"notes", std::move(notes)}});
  }

  const Instrument& first_;
  const Ingredients& all_;
  const Recipe& recipe_;
  const Counted& own_;
  Inputs inputs_;
  Rates sample_;
  Rates background_;
  Rates reference_;
  Rates reference_background_;
  std::vector<double> scratch_ = std::vector<double>(inputs_.size());
  /// By axis of the tile, and cell.
  std::vector<std::vector<double>> factors_;
  Curve curve_;
};

}  // namespace

Curve make_curve(const Instrument& first, const Ingredients& ingredients,
                 const FindAcceptance& find_acceptance) {
  return CurveMaker(first, ingredients, find_acceptance).make();
}

std::shared_ptr<const Acceptance> Acceptances::operator()(const Measurement& measurement) {
  const Counted& own = measurement.detectors;
  const Axis& wavelengths = measurement.incident.value().spec.axis.value();
  const Tile& tile = own.tile;
  const std::vector frame{tile.bank.value_or(View::kAll),
                          tile.origin,
                          tile.x,
                          tile.y,
                          tile.width,
                          tile.height,
                          tile.step_x,
                          tile.step_y,
                          tile.layers};
  uint64_t key = 0;
  for (const Bytes& part : {encode(own.spec), encode(frame), encode(wavelengths), encode(own.mask),
                            encode(without_values(own.parts))}) {
    key = checksum(part.span(), key);
  }
  const auto found = std::ranges::find(kept_, key, [](const auto& one) { return one.first; });
  if (found != kept_.end()) {
    kept_.splice(kept_.begin(), kept_, found);
    return found->second;
  }
  const Instrument described = revised(first_, own.parts);
  if (described.energy) throw Error("'incident' is for elastic scattering, with no fixed energy");
  const auto made = std::make_shared<Acceptance>(described, own.spec, tile, wavelengths);
  made->add_pixels(own.spec, tile, own.mask);
  kept_.emplace_front(key, made);
  size_t bytes = 0;
  kept_.remove_if([&](const auto& one) {
    return (bytes += one.second->bytes() + sizeof(EventColumns)) > kKeptAcceptanceBytes;
  });
  return made;
}

}  // namespace halvard::gateway
