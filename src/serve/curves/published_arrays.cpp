#include "serve/curves/published_arrays.hpp"

#include "serve/api/results.hpp"

#include <cmath>
#include <numbers>

#include "model/instrument/histogram.hpp"

namespace halvard::gateway {
namespace {

/// Edges that differ by less than this part of a cell's width are the same.
constexpr double kEdgeSlack = 1e-6;

std::string bins_in_words(const std::string& name, const std::vector<double>& edges) {
  return fmt::format("{} of {} from {:g} to {:g}", edges.size() - 1, name, edges.front(),
                     edges.back());
}

/// For each of the curve's cells along an axis, the array's. The curve may have only some of them.
std::vector<size_t> cells_along(const Curve& curve, const CurveAxis& own, ResultAxis its,
                                const std::string& whose) {
  const std::string as_published = bins_in_words(its.name, its.places);
  const std::string own_name = with_vector(own.name, own.vector);
  const bool is_turned = curve.angle_degrees && &own == &curve.axes.back() &&
                         its.name == quantity_name(Quantity::kWavelength) &&
                         (its.unit.empty() || its.unit == unit_of(Quantity::kWavelength));
  if (is_turned) {
    const double sine = std::abs(std::sin(*curve.angle_degrees * std::numbers::pi / 180));
    its = {own.name, own.unit, {its.places.rbegin(), its.places.rend()}};
    for (double& edge : its.places) edge = 4 * std::numbers::pi * sine / edge;
  }
  const auto is_edge = [&](double edge, double other) {
    return std::abs(edge - other) <=
           kEdgeSlack * std::min(own.width(0), own.width(own.cells() - 1));
  };
  const auto found = std::ranges::search(its.places, own.edges, is_edge);
  if (found.empty() || its.name != own_name || !(its.unit.empty() || its.unit == own.unit)) {
    throw Error("{} has other bins: {}{}{}, where the curve has {}", whose, as_published,
                its.unit.empty() ? "" : " ", is_turned ? "angstrom" : its.unit,
                bins_in_words(own_name, own.edges));
  }
  std::vector<size_t> cells(own.cells());
  for (size_t cell = 0; cell < cells.size(); ++cell) {
    const size_t at = static_cast<size_t>(found.begin() - its.places.begin()) + cell;
    cells[cell] = is_turned ? its.places.size() - 2 - at : at;
  }
  return cells;
}

/// For each of the curve's cells, the array's. One with a single axis serves every row of a map.
std::vector<size_t> cells_of(const Curve& curve, const PublishedArray& array) {
  const std::string whose = fmt::format("'{}' of run {}", array.name, array.run);
  const std::vector<ResultAxis>& axes = array.values->axes;
  const std::vector<uint32_t>& shape = array.result.shape;
  const auto has_edges = [](const ResultAxis& axis, uint32_t cells) {
    return axis.places.size() == cells + 1;
  };
  if (!std::ranges::equal(axes, shape, has_edges))
    throw Error("{} does not say what its bins are; publish it with the edges of its axes", whose);
  if (axes.size() > curve.axes.size())
    throw Error("{} has other bins: it has {} axes, and the curve {}", whose, axes.size(),
                curve.axes.size());
  const std::vector<size_t> columns = cells_along(curve, curve.axes.back(), axes.back(), whose);
  const std::vector<size_t> rows = axes.size() > 1
                                       ? cells_along(curve, curve.axes[0], axes[0], whose)
                                       : std::vector<size_t>(curve.rows());
  std::vector<size_t> cells;
  for (const size_t row : rows) {
    for (const size_t column : columns) cells.push_back(row * shape.back() + column);
  }
  return cells;
}

void multiply(Curve& curve, const PublishedArray& factor) {
  if (!factor.result.unit.empty())
    throw Error("a factor has no unit, but '{}' is in {}", factor.name, factor.result.unit);
  const ResultColumn& column = factor.values->columns.front();
  for (size_t at = 0; const size_t cell : cells_of(curve, factor)) {
    const double value = curve.values[at] * column.values[cell];
    const double own_error = column.errors.empty() ? 0 : column.errors[cell];
    const double error =
        std::hypot(curve.errors[at] * column.values[cell], curve.values[at] * own_error);
    const bool known = std::isfinite(value) && std::isfinite(error);
    curve.values[at] = known ? value : NAN;
    curve.errors[at++] = known ? error : NAN;
  }
}

void resolve(Curve& curve, const PublishedArray& widths) {
  const CurveAxis& axis = curve.axes.back();
  if (axis.quantity != Quantity::kQ && axis.quantity != Quantity::kQz)
    throw Error("'resolution' needs a last axis of q or qz, or one of wavelength and an 'angle'");
  if (widths.result.unit != axis.unit)
    throw Error("a resolution is in {}; publish '{}' with that unit", axis.unit, widths.name);
  for (size_t at = 0; const size_t cell : cells_of(curve, widths)) {
    const double width = curve.resolution.emplace_back(widths.values->columns.front().values[cell]);
    if (!std::isnan(curve.values[at++]) && !(width >= 0))
      throw Error("'{}' is {} in a cell that has a value", widths.name, width);
  }
}

void name_in(Curve& curve, const std::string& key, const PublishedArray& array) {
  curve.origin["recipe"].update(
      {{key + "_run", array.run}, {key + "_version", array.result.version}});
  for (const StatedUse& use : uses_through(array.run, array.name, array.result))
    curve.origin["used"].push_back(describe(use));
  if (!array.is_out_of_date) return;
  curve.origin["notes"].push_back(fmt::format("The {} '{}' of run {}, version {}, is out of date.",
                                              key, array.name, array.run, array.result.version));
}

}  // namespace

uint64_t PublishedArrays::version() const {
  uint64_t version = 0;
  for (const auto* array : {&factor, &resolution}) {
    if (*array)
      version =
          checksum(encode(std::pair((*array)->result, (*array)->is_out_of_date)).span(), version);
  }
  return version << 1;
}

void PublishedArrays::apply_to(Curve& curve) const {
  if (factor) {
    multiply(curve, *factor);
    name_in(curve, "factor", *factor);
  }
  if (resolution) {
    resolve(curve, *resolution);
    name_in(curve, "resolution", *resolution);
  }
}

}  // namespace halvard::gateway
