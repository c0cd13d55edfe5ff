#include "adapters/nexus/places.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "adapters/nexus/series.hpp"
#include "adapters/nexus/units.hpp"
#include "base/error.hpp"

namespace halvard::nexus {
namespace {

constexpr size_t kMaxChain = 100;
/// A motor's reading may wander this far while it stands still.
constexpr double kStillM = 1e-3;

class Moved : public Error {
 public:
  using Error::Error;
};

/// A length with no unit is in metres, and an angle in degrees.
double unit_size(const Node& field, const std::string& unit, bool is_angle) {
  const std::optional<double> size =
      is_angle ? radians_in(unit.empty() ? "deg" : unit) : metres_in(unit.empty() ? "m" : unit);
  if (!size) field.fail(fmt::format("{:?} is no unit of {}", unit, is_angle ? "angle" : "length"));
  return *size;
}

std::vector<double> read_measures(const Node& field, bool is_angle = false) {
  const double size = unit_size(field, field.attribute("units"), is_angle);
  std::vector<double> values = read_scaled(field);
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

/// Moves the points by one step of a chain, of `amount` metres or radians.
void apply(const Node& step, const std::string& kind, const std::string& amount_unit, double amount,
           std::span<Position> points) {
  Position axis = vector_attribute(step, "vector");
  const double length = std::hypot(axis[0], axis[1], axis[2]);
  for (double& part : axis) part = length > 0 ? part / length : 0;
  Position shift{};
  if (!step.attribute_numbers("offset").empty()) {
    const std::string unit = step.attribute("offset_units");
    const double size =
        unit_size(step, unit.empty() && kind == "translation" ? amount_unit : unit, false);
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

/// A step that is a log is taken at its value when the run began. Throws `Moved` if it later
/// shifts the first or the last point.
void transform(const Recording& recording, const Node& step, std::vector<Position>& points) {
  const std::string kind = step.attribute("transformation_type");
  if (kind != "rotation" && kind != "translation")
    step.fail("it is neither a rotation nor a translation");
  const Series series = step.is_group() ? read_series(step, recording.contents.entry)
                                        : Series{step.attribute("units"), read_scaled(step)};
  const std::vector<double> values =
      series.during(recording.pulses.front().time_ns, recording.pulses.back().time_ns);
  if (values.empty()) step.fail("it has no value");
  const double size = unit_size(step, series.unit, kind == "rotation");
  const std::array before{points.front(), points.back()};
  apply(step, kind, series.unit, values.front() * size, points);
  for (const double extreme : {std::ranges::min(values), std::ranges::max(values)}) {
    std::array ends = before;
    apply(step, kind, series.unit, extreme * size, ends);
    if (std::max(distance_between(ends[0], points.front()),
                 distance_between(ends[1], points.back())) > kStillM) {
      throw Moved(
          "{}: it moves during the run, from {:g} to {:g} {}, and places are fixed for a run",
          step.path(), values.front(), extreme, series.unit);
    }
  }
  if (!std::isfinite(values.front())) step.fail("it holds a value that is not a number");
}

/// Returns false if the component has no chain.
bool follow_chain(const Recording& recording, const Node& component,
                  std::vector<Position>& points) {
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
    transform(recording, *step, points);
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

double distance_between(const Position& one, const Position& other) {
  return std::hypot(one[0] - other[0], one[1] - other[1], one[2] - other[2]);
}

std::optional<std::string> find_movement(const Recording& recording) {
  for (const Node& detector : recording.contents.detectors) {
    try {
      std::vector<Position> corners{{0, 0, 0}, {0.3, 0.3, 0}};
      follow_chain(recording, detector, corners);
    } catch (const Moved& moved) {
      return moved.what();
    } catch (const Error&) {
      // A replay takes its places from the instrument, so the file need not have usable ones.
      continue;
    }
  }
  return std::nullopt;
}

std::optional<Position> place_of(const Recording& recording, const Node& component) {
  std::vector<Position> origin(1);
  if (follow_chain(recording, component, origin)) return origin[0];
  const std::optional<Node> distance = component.find("distance");
  if (!distance) return std::nullopt;
  return Position{0, 0, read_measures(*distance).front()};
}

std::vector<Position> pixel_offsets(const Node& detector, const Shape& shape) {
  if (!detector.find("x_pixel_offset")) return {};
  const std::vector<double> x = per_pixel(detector, "x_pixel_offset", shape, false, 1);
  const std::vector<double> y = per_pixel(detector, "y_pixel_offset", shape, false);
  const std::vector<double> z = per_pixel(detector, "z_pixel_offset", shape, false);
  std::vector<Position> points;
  points.reserve(x.size());
  for (size_t at = 0; at < x.size(); ++at) points.push_back({x[at], y[at], z[at]});
  return points;
}

std::vector<Position> pixel_places(const Recording& recording, const Node& detector,
                                   const Shape& shape, const Position& sample) {
  std::vector<Position> points;
  if (detector.find("x_pixel_offset") && detector.find("depends_on")) {
    points = pixel_offsets(detector, shape);
    follow_chain(recording, detector, points);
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
