#include "adapters/nexus/chains.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "adapters/nexus/series.hpp"
#include "adapters/nexus/units.hpp"
#include "base/error.hpp"

namespace halvard::nexus {
namespace {

constexpr size_t kMaxChain = 100;
/// A unit vector may be written with two digits.
constexpr double kUnitTolerance = 0.01;

class Moved : public Error {
 public:
  using Error::Error;
};

double unit_size(const Node& field, const std::string& unit, bool is_angle) {
  const std::optional<double> size =
      is_angle ? radians_in(unit.empty() ? "deg" : unit) : metres_in(unit.empty() ? "m" : unit);
  if (!size) field.fail(fmt::format("{:?} is no unit of {}", unit, is_angle ? "angle" : "length"));
  return *size;
}

Position vector_attribute(const Node& node, const char* name) {
  const std::vector<double> values = node.attribute_numbers(name);
  if (values.size() != 3) node.fail(fmt::format("its '{}' must be three numbers", name));
  return {values[0], values[1], values[2]};
}

/// Moves the points by one step of a chain, of `amount` metres or radians.
void apply(const Node& step, const std::string& kind, const std::string& amount_unit, double amount,
           std::span<Position> points) {
  Position axis = vector_attribute(step, "vector");
  const double length = std::hypot(axis[0], axis[1], axis[2]);
  if (kind == "translation" && amount != 0 && length > 0 && std::abs(length - 1) > kUnitTolerance) {
    step.fail(
        fmt::format("its vector has the length {:.4g}, which may or may not scale it", length));
  }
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

/// Of a log whose times or marks cannot be read, every value may be one of the run.
Series series_of(const Recording& recording, const Node& step) {
  if (!step.is_group()) return {step.attribute("units"), read_scaled(step)};
  try {
    return read_series(step, recording.clock);
  } catch (const Error&) {
    const Node values = step.child("value");
    const std::string unit = values.attribute("units");
    return {unit.empty() ? step.attribute("units") : unit, read_scaled(values)};
  }
}

/// A step that is a log is taken at its value when the run began. Throws `Moved` if it later shifts
/// a point, or may, unless it `may_move`.
void transform(const Recording& recording, const Node& step, std::vector<Position>& points,
               bool may_move = false) {
  const Series series = series_of(recording, step);
  std::vector<double> values =
      series.during(recording.pulses.front().time_ns, recording.pulses.back().time_ns);
  const bool idle = values.empty();
  if (idle && step.attribute("transformation_type") != "rotation") step.fail("it has no value");
  // No angle matters to points on the axis, and half a turn shifts all others furthest.
  if (idle) values = {0, std::numbers::pi / unit_size(step, series.unit, true)};
  if (!std::isfinite(values.front())) step.fail("it holds a value that is not a number");
  const auto place = [&](double value, std::span<Position> moved) {
    const std::string kind = step.attribute("transformation_type");
    if (kind != "rotation" && kind != "translation")
      step.fail("it is neither a rotation nor a translation");
    apply(step, kind, series.unit, value * unit_size(step, series.unit, kind == "rotation"), moved);
  };
  const auto shifts = [&](double value) {
    std::vector<Position> first = points;
    std::vector<Position> later = points;
    try {
      place(values.front(), first);
      place(value, later);
    } catch (const Error&) {
      return true;
    }
    return !std::ranges::equal(first, later, [](const Position& one, const Position& other) {
      return distance_between(one, other) <= kStillM;
    });
  };
  for (const double extreme : {std::ranges::min(values), std::ranges::max(values)}) {
    if (extreme == values.front() || !shifts(extreme)) continue;
    if (idle) step.fail("it has no value");
    if (may_move) break;
    throw Moved("{}: it moves during the run, from {:g} to {:g} {}, and places are fixed for a run",
                step.path(), values.front(), extreme, series.unit);
  }
  place(values.front(), points);
}

/// Calls `take(step)` for each. Returns false if the component has no chain.
template <class Take>
bool walk_chain(const Node& component, Take take) {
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
    take(*step);
    from = *step;
    next = from.attribute("depends_on");
  }
  return true;
}

}  // namespace

double distance_between(const Position& one, const Position& other) {
  return std::hypot(one[0] - other[0], one[1] - other[1], one[2] - other[2]);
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

std::vector<double> read_measures(const Node& field, bool is_angle) {
  const double size = unit_size(field, field.attribute("units"), is_angle);
  std::vector<double> values = read_scaled(field);
  if (values.empty()) field.fail("it has no value");
  for (double& value : values) {
    if (!std::isfinite(value)) field.fail("it holds a value that is not a number");
    value *= size;
  }
  return values;
}

bool follow_chain(const Recording& recording, const Node& component,
                  std::vector<Position>& points) {
  return walk_chain(component, [&](const Node& step) { transform(recording, step, points); });
}

std::optional<Position> first_place(const Recording& recording, const Node& component) {
  std::vector<Position> origin(1);
  const auto take = [&](const Node& step) { transform(recording, step, origin, true); };
  return walk_chain(component, take) ? std::optional(origin[0]) : std::nullopt;
}

std::optional<std::string> find_moving_step(const Recording& recording, const Node& component,
                                            std::vector<Position> points) {
  std::optional<std::string> movement;
  // A replay takes its places from the instrument, so the file need not have usable ones.
  const auto attempt = [&](const auto& action) {
    try {
      action();
    } catch (const Error& error) {
      if (!movement && dynamic_cast<const Moved*>(&error) != nullptr) movement = error.what();
    }
  };
  attempt([&] {
    walk_chain(component,
               [&](const Node& step) { attempt([&] { transform(recording, step, points); }); });
  });
  return movement;
}

}  // namespace halvard::nexus
