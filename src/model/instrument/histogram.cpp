#include "model/instrument/histogram.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "model/instrument/pixels.hpp"

namespace halvard {
namespace {

struct QuantityText {
  std::string_view name;
  std::string_view unit;
};

constexpr std::array<QuantityText, static_cast<size_t>(Quantity::kRow) + 1> kQuantities{
    {{"tof", "us"},
     {"wavelength", "angstrom"},
     {"d_spacing", "angstrom"},
     {"q", "1/angstrom"},
     {"energy", "meV"},
     {"energy_transfer", "meV"},
     {"two_theta", "deg"},
     {"qx", "1/angstrom"},
     {"qy", "1/angstrom"},
     {"qz", "1/angstrom"},
     {"q_lab_x", "1/angstrom"},
     {"q_lab_y", "1/angstrom"},
     {"q_lab_z", "1/angstrom"},
     {"h", ""},
     {"k", ""},
     {"l", ""},
     {"group", ""},
     {"period", ""},
     {"run_time", "s"},
     {"sensor", ""},
     {"column", ""},
     {"row", ""}}};

/// `ratio` to the power 1 / `bins`, from square roots alone: `pow` differs between libraries.
double root_of(double ratio, uint32_t bins) {
  double step = 1;
  double root = ratio;
  double fraction = 1.0 / bins;
  for (int digit = 0; digit < 64; ++digit) {
    root = std::sqrt(root);
    fraction *= 2;
    if (fraction >= 1) {
      step *= root;
      fraction -= 1;
    }
  }
  return step;
}

}  // namespace

HistogramShape shape_of(const Instrument& newest, const HistogramSpec& spec) {
  const Instrument& instrument = newest.under(spec.makeup);
  if (!spec.axis) return {1, pixel_count(instrument)};
  HistogramShape shape{
      std::max(1U, spec.groups_per_bank * static_cast<uint32_t>(instrument.banks.size())),
      spec.axis->bins};
  if (!spec.outer_axes) return shape;
  for (const Axis& axis : *spec.outer_axes) shape.rows_per_group *= axis.bins;
  return shape;
}

uint64_t bins_in(const Instrument& instrument, const Settings& settings) {
  uint64_t bins = 0;
  for (const HistogramSpec& spec : settings.histograms) bins += shape_of(instrument, spec).size();
  return bins;
}

uint32_t group_of(const Instrument& instrument, const HistogramSpec& spec, uint32_t bank,
                  uint32_t position) {
  const uint64_t within =
      uint64_t{position} * spec.groups_per_bank / instrument.banks[bank].pixels();
  return bank * spec.groups_per_bank + static_cast<uint32_t>(within);
}

std::vector<double> bin_edges(const Axis& axis) {
  std::vector<double> edges(size_t{axis.bins} + 1, axis.low);
  const double step = axis.logarithmic ? root_of(axis.high / axis.low, axis.bins) : 0;
  for (uint32_t bin = 1; bin < axis.bins; ++bin) {
    edges[bin] = axis.logarithmic ? edges[bin - 1] * step : linear_edge(axis, bin);
  }
  edges.back() = axis.high;
  return edges;
}

std::string_view quantity_name(Quantity quantity) {
  return kQuantities.at(static_cast<size_t>(quantity)).name;
}

std::string_view unit_of(Quantity quantity) {
  return kQuantities.at(static_cast<size_t>(quantity)).unit;
}

std::string_view axis_name(const Axis& axis) {
  return axis.quantity == Quantity::kSensor ? axis.sensor : quantity_name(axis.quantity);
}

std::string_view unit_of(const Axis& axis) {
  return axis.quantity == Quantity::kSensor ? axis.unit : unit_of(axis.quantity);
}

std::optional<Quantity> parse_quantity(std::string_view name) {
  for (size_t index = 0; index < kQuantities.size(); ++index) {
    if (kQuantities[index].name == name) return static_cast<Quantity>(index);
  }
  return std::nullopt;
}

std::vector<std::string_view> quantity_names() {
  std::vector<std::string_view> names(kQuantities.size());
  std::ranges::transform(kQuantities, names.begin(), &QuantityText::name);
  return names;
}

bool has_axis(const HistogramSpec& spec, Quantity quantity) {
  return std::ranges::count(spec.axes(), quantity, &Axis::quantity) > 0;
}

bool goes_by(const HistogramSpec& spec, Quantity quantity) {
  return std::ranges::count(spec.axes_and_cuts(), quantity, &Axis::quantity) > 0;
}

bool may_have_vector(Quantity quantity) {
  return quantity >= Quantity::kQLabX && quantity <= Quantity::kL;
}

std::string with_vector(std::string_view name, const std::vector<double>& vector) {
  if (vector.empty()) return std::string(name);
  return fmt::format("{} along [{}]", name, fmt::join(vector, " "));
}

std::string cut_in_words(const Axis& cut) {
  const std::string_view unit = unit_of(cut);
  return fmt::format("{} from {} to {}{}{}{}", with_vector(axis_name(cut), cut.vector), cut.low,
                     cut.high, unit.empty() ? "" : " ", unit, cut.gravity ? " with gravity" : "");
}

bool may_have_gravity(Quantity quantity) {
  return quantity == Quantity::kQ || (quantity >= Quantity::kTwoTheta && quantity <= Quantity::kL);
}

bool has_gravity_by_default(Quantity quantity) {
  return quantity >= Quantity::kQx && quantity <= Quantity::kQz;
}

std::optional<double> first_number_of(Quantity quantity) {
  if (quantity == Quantity::kPeriod || is_of_picture(quantity)) return 0;
  if (quantity == Quantity::kGroup) return 1;
  return std::nullopt;
}

double value_of(Quantity quantity, double flight_ns, double flight_path_m, double difc) {
  const double tof_us = flight_ns / 1000.0;
  switch (quantity) {
    case Quantity::kWavelength:
      return kWavelengthFactor * tof_us / flight_path_m;
    case Quantity::kDSpacing:
      return tof_us / difc;
    case Quantity::kQ:
      return 2 * std::numbers::pi / (tof_us / difc);
    case Quantity::kEnergy:
      return kEnergyFactor * ((flight_path_m / tof_us) * (flight_path_m / tof_us));
    default:
      return tof_us;
  }
}

}  // namespace halvard
