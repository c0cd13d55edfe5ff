#include "adapters/nexus/places.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "adapters/nexus/movement.hpp"
#include "base/error.hpp"

namespace halvard::nexus {
namespace {

/// Which of a detector's two dimensions a field runs along, if the file says.
std::optional<size_t> stated_dimension(const Node& detector, const std::string& name) {
  const std::optional<Node> field = detector.find(name);
  if (!field) return std::nullopt;
  std::optional<double> stated = detector.attribute_number((name + "_indices").c_str());
  const std::vector<std::string> axes = detector.attribute_texts("axes");
  if (const auto axis = std::ranges::find(axes, name);
      !stated && axes.size() == 2 && axis != axes.end())
    stated = static_cast<double>(axis - axes.begin());
  if (const auto from_one = stated ? std::nullopt : field->attribute_number("axis"))
    stated = *from_one - 1;
  if (stated != 0.0 && stated != 1.0) return std::nullopt;
  return stated == 0.0 ? 0 : 1;
}

/// For a square detector, whose shape does not tell.
size_t dimension_of(const Node& detector, const std::string& name) {
  if (const std::optional<size_t> stated = stated_dimension(detector, name)) return *stated;
  if (name == "x_pixel_offset" || name == "y_pixel_offset") {
    const auto other =
        stated_dimension(detector, name[0] == 'x' ? "y_pixel_offset" : "x_pixel_offset");
    if (other) return 1 - *other;
  }
  detector.fail(
      fmt::format("it is square, and has no {0}_indices to say which way {0} runs", name));
}

/// A value for each pixel, from a field that may have one in all, or one along a dimension.
std::vector<double> per_pixel(const Node& detector, const char* name, const Shape& shape,
                              bool is_angle) {
  const uint64_t count = std::reduce(shape.begin(), shape.end(), uint64_t{1}, std::multiplies());
  const std::optional<Node> field = detector.find(name);
  std::vector<double> values = field ? read_measures(*field, is_angle) : std::vector{0.0};
  const Shape own = field ? field->shape() : Shape();
  if (values.size() == count) {
    if (own.size() == 2 && shape.size() == 2 && own != shape && std::ranges::min(own) > 1)
      detector.fail(fmt::format("{} does not have the shape of its pixels' numbers", name));
    return values;
  }
  if (values.size() == 1) return std::vector(count, values[0]);
  if (shape.size() != 2 || (values.size() != shape[0] && values.size() != shape[1])) {
    detector.fail(fmt::format("{} has {} values for {} pixels", name, values.size(), count));
  }
  const bool by_row = shape[0] != shape[1] ? values.size() == shape[0]
                      : own.size() == 2    ? own[1] == 1
                                           : dimension_of(detector, name) == 0;
  std::vector<double> spread(count);
  for (size_t at = 0; at < count; ++at) spread[at] = values[by_row ? at / shape[1] : at % shape[1]];
  return spread;
}

size_t count_distinct(std::vector<Position> points) {
  std::ranges::sort(points);
  return std::ranges::unique(points).begin() - points.begin();
}

std::vector<Position> places_by_angles(const Node& detector, const Shape& shape) {
  const std::vector<double> distance = per_pixel(detector, "distance", shape, false);
  const std::vector<double> polar = per_pixel(detector, "polar_angle", shape, true);
  const std::vector<double> azimuth = per_pixel(detector, "azimuthal_angle", shape, true);
  std::vector<Position> points;
  for (size_t at = 0; at < distance.size(); ++at) {
    const double radius = distance[at] * std::sin(polar[at]);
    points.push_back({radius * std::cos(azimuth[at]), radius * std::sin(azimuth[at]),
                      distance[at] * std::cos(polar[at])});
  }
  if (detector.child("polar_angle").size() < points.size() && detector.find("x_pixel_offset") &&
      count_distinct(points) < count_distinct(pixel_offsets(detector, shape))) {
    detector.fail(
        "its distance and angles place it as a whole, and no depends_on says which way its pixel "
        "offsets run");
  }
  return points;
}

/// In the file's frame. Nothing if it has no chain.
std::optional<Position> end_of_chain(const Recording& recording, const Node& component) {
  std::vector<Position> origin(1);
  return follow_chain(recording, component, origin) ? std::optional(origin[0]) : std::nullopt;
}

/// Writers that know no geometry fill it in with zeros.
void refuse_placeholder(const Node& detector, const std::vector<Position>& places) {
  const auto at_sample = [](const Position& one) { return distance_between(one, {}) <= kStillM; };
  if (std::ranges::all_of(places, at_sample)) detector.fail("its geometry puts it at the sample");
}

/// Nothing if it has no `distance`, which lies along the beam.
std::optional<Position> by_distance(const Node& component) {
  const std::optional<Node> distance = component.find("distance");
  if (!distance) return std::nullopt;
  return Position{0, 0, read_measures(*distance).front()};
}

}  // namespace

BeamFrame::BeamFrame(const Recording& recording, const Note& note) : recording_(recording) {
  try {
    if (recording.contents.sample_is_in_doubt) throw Error("the file has several samples");
    if (const std::optional<Node>& sample = recording.contents.sample) {
      const std::optional<Position> first = first_place(recording, *sample);
      sample_ = first ? *first : by_distance(*sample).value_or(Position());
    }
  } catch (const Error& error) {
    sample_fault_ = fmt::format("the sample's place is unknown: {}", error.what());
  }
  const std::optional<Node>& source = recording.contents.source;
  const std::optional<Position> place = place_of(source, note);
  const double distance = place ? distance_between(*place, {}) : 0;
  if (distance == 0) return;
  // A bare `distance` lies along the beam, whatever its sign.
  if (source->find("depends_on")) {
    const auto [x, y, z] = *place;
    if (z > kStillM) {
      note(fmt::format("a position is left out: {} lies behind the sample", source->path()));
      return;
    }
    const double across = std::hypot(x, y);
    if (across > 0) axis_ = {-y / across, x / across, 0};
    sine_ = across / distance;
    cosine_ = -z / distance;
  }
  moderator_distance_ = distance;
}

Position BeamFrame::from_file(const Position& point) const {
  if (!sample_fault_.empty()) throw Error("{}", sample_fault_);
  Position from_sample{};
  std::ranges::transform(point, sample_, from_sample.begin(), std::minus());
  return sine_ == 0 ? from_sample : rotated(from_sample, axis_, sine_, cosine_);
}

std::optional<Position> BeamFrame::place_of(const std::optional<Node>& component,
                                            const Note& note) const try {
  if (!component) return std::nullopt;
  if (const std::optional<Position> end = end_of_chain(recording_, *component))
    return from_file(*end);
  std::optional<Position> place = by_distance(*component);
  if (place && !sample_fault_.empty()) throw Error("{}", sample_fault_);
  if (place) (*place)[2] -= sample_[2];
  return place;
} catch (const Error& error) {
  note(fmt::format("a position is left out: {}", error.what()));
  return std::nullopt;
}

std::vector<Position> pixel_offsets(const Node& detector, const Shape& shape) {
  if (!detector.find("x_pixel_offset")) return {};
  const std::vector<double> x = per_pixel(detector, "x_pixel_offset", shape, false);
  const std::vector<double> y = per_pixel(detector, "y_pixel_offset", shape, false);
  const std::vector<double> z = per_pixel(detector, "z_pixel_offset", shape, false);
  std::vector<Position> points;
  points.reserve(x.size());
  for (size_t at = 0; at < x.size(); ++at) points.push_back({x[at], y[at], z[at]});
  return points;
}

std::vector<Position> pixel_places(const Recording& recording, const Node& detector,
                                   const Shape& shape, const BeamFrame& frame) {
  if (const auto movement = find_movement(recording, detector)) throw Error("{}", *movement);
  if (detector.find("x_pixel_offset") && detector.find("depends_on")) {
    std::vector<Position> points = pixel_offsets(detector, shape);
    const bool flat = std::ranges::all_of(points, [](const Position& one) { return one[2] == 0; });
    follow_chain(recording, detector, points);
    // With offsets in three dimensions, its own origin may be anywhere.
    if (flat)
      refuse_placeholder(detector, {frame.from_file(end_of_chain(recording, detector).value())});
    for (Position& point : points) point = frame.from_file(point);
    return points;
  }
  if (!detector.find("distance") || !detector.find("polar_angle")) return {};
  std::vector<Position> points = places_by_angles(detector, shape);
  refuse_placeholder(detector, points);
  return points;
}

}  // namespace halvard::nexus
