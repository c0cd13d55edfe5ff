#include "nexus/places.hpp"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "nexus/units.hpp"

namespace halvard::nexus {
namespace {

constexpr size_t kMaxChain = 100;

/// A length with no unit is in metres, and an angle in degrees.
double unit_size(const Node& field, const std::string& unit, bool is_angle) {
  const std::optional<double> size =
      is_angle ? radians_in(unit.empty() ? "deg" : unit) : metres_in(unit.empty() ? "m" : unit);
  if (!size) field.fail(fmt::format("{:?} is no unit of {}", unit, is_angle ? "angle" : "length"));
  return *size;
}

std::vector<double> read_measures(const Node& field, bool is_angle = false) {
  const double size = unit_size(field, field.attribute("units"), is_angle);
  std::vector<double> values = field.read<double>();
  if (values.empty()) field.fail("it has no value");
  for (double& value : values) {
    if (!std::isfinite(value)) field.fail("it holds a value that is not a number");
    value *= size;
  }
  return values;
}

Position vector_attribute(const Node& node, const char* name) {
  const std::vector<double> values = node.attribute_numbers(name);
  if (values.size() != 3) node.fail(fmt::format("its '{}' must be three numbers", name));
  return {values[0], values[1], values[2]};
}

/// Rodrigues' formula.
Position rotated(const Position& point, const Position& axis, double sine, double cosine) {
  const double along = std::inner_product(axis.begin(), axis.end(), point.begin(), 0.0);
  Position result{};
  for (size_t at = 0; at < 3; ++at) {
    const double across =
        axis[(at + 1) % 3] * point[(at + 2) % 3] - axis[(at + 2) % 3] * point[(at + 1) % 3];
    result[at] = point[at] * cosine + across * sine + axis[at] * along * (1 - cosine);
  }
  return result;
}

/// A transformation that is a log is taken at its first value.
void transform(const Node& step, std::vector<Position>& points) {
  const std::string kind = step.attribute("transformation_type");
  if (kind != "rotation" && kind != "translation")
    step.fail("it is neither a rotation nor a translation");
  const Node field = step.is_group() ? step.find("value").value_or(step) : step;
  const double amount = read_measures(field, kind == "rotation").front();
  Position axis = vector_attribute(step, "vector");
  const double length = std::hypot(axis[0], axis[1], axis[2]);
  for (double& part : axis) part = length > 0 ? part / length : 0;
  Position shift{};
  if (!step.attribute_numbers("offset").empty()) {
    const std::string unit = step.attribute("offset_units");
    const double size = unit_size(
        step, unit.empty() && kind == "translation" ? field.attribute("units") : unit, false);
    shift = vector_attribute(step, "offset");
    for (double& part : shift) part *= size;
  }
  const bool turns = kind == "rotation" && length > 0;
  const double sine = std::sin(amount);
  const double cosine = std::cos(amount);
  for (Position& point : points) {
    if (turns) point = rotated(point, axis, sine, cosine);
    for (size_t at = 0; at < 3; ++at) point[at] += shift[at] + (turns ? 0 : axis[at] * amount);
  }
}

/// Returns false if the component has no chain.
bool follow_chain(const Node& component, std::vector<Position>& points) {
  const std::optional<Node> start = component.find("depends_on");
  if (!start) return false;
  Node from = *start;
  std::string next = start->text();
  for (size_t length = 0; !next.empty() && next != "."; ++length) {
    const auto path = (std::filesystem::path(from.parent().path()) / next).lexically_normal();
    std::optional<Node> step = from.parent().find(path);
    if (!step) step = from.parent().find("/" + next);
    if (!step) from.fail(fmt::format("it depends on {:?}, which is absent", next));
    if (length == kMaxChain) from.fail("its depends_on chain is a loop");
    transform(*step, points);
    from = *step;
    next = from.attribute("depends_on");
  }
  return true;
}

/// A value for each pixel, from a field that may have one in all, or one along dimension `along`.
std::vector<double> per_pixel(const Node& detector, const char* name, const Shape& shape,
                              bool is_angle, size_t along = 0) {
  const uint64_t count = std::reduce(shape.begin(), shape.end(), uint64_t{1}, std::multiplies());
  const std::optional<Node> field = detector.find(name);
  std::vector<double> values = field ? read_measures(*field, is_angle) : std::vector{0.0};
  if (values.size() == count) return values;
  if (values.size() == 1) return std::vector(count, values[0]);
  if (shape.size() != 2 || (values.size() != shape[0] && values.size() != shape[1])) {
    detector.fail(fmt::format("{} has {} values for {} pixels", name, values.size(), count));
  }
  const bool by_row = shape[0] == shape[1] ? along == 0 : values.size() == shape[0];
  std::vector<double> spread(count);
  for (size_t at = 0; at < count; ++at) spread[at] = values[by_row ? at / shape[1] : at % shape[1]];
  return spread;
}

}  // namespace

std::optional<Position> place_of(const Node& component) {
  std::vector<Position> origin(1);
  if (follow_chain(component, origin)) return origin[0];
  const std::optional<Node> distance = component.find("distance");
  if (!distance) return std::nullopt;
  return Position{0, 0, read_measures(*distance).front()};
}

std::vector<Position> pixel_places(const Node& detector, const Shape& shape,
                                   const Position& sample) {
  std::vector<Position> points;
  if (detector.find("x_pixel_offset") && detector.find("depends_on")) {
    const std::vector<double> x = per_pixel(detector, "x_pixel_offset", shape, false, 1);
    const std::vector<double> y = per_pixel(detector, "y_pixel_offset", shape, false);
    const std::vector<double> z = per_pixel(detector, "z_pixel_offset", shape, false);
    for (size_t at = 0; at < x.size(); ++at) points.push_back({x[at], y[at], z[at]});
    follow_chain(detector, points);
  } else if (detector.find("distance") && detector.find("polar_angle")) {
    const std::vector<double> distance = per_pixel(detector, "distance", shape, false);
    const std::vector<double> polar = per_pixel(detector, "polar_angle", shape, true);
    const std::vector<double> azimuth = per_pixel(detector, "azimuthal_angle", shape, true);
    for (size_t at = 0; at < distance.size(); ++at) {
      const double radius = distance[at] * std::sin(polar[at]);
      points.push_back({sample[0] + radius * std::cos(azimuth[at]),
                        sample[1] + radius * std::sin(azimuth[at]),
                        sample[2] + distance[at] * std::cos(polar[at])});
    }
  }
  return points;
}

}  // namespace halvard::nexus
