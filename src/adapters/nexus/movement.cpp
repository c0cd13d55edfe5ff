#include "adapters/nexus/movement.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "adapters/nexus/chains.hpp"
#include "adapters/nexus/layout.hpp"

namespace halvard::nexus {
namespace {

constexpr std::array kOffsetNames{"x_pixel_offset", "y_pixel_offset", "z_pixel_offset"};
/// How far a detector is taken to reach, if it does not say.
constexpr double kUsualReachM = 0.3;

/// Those of the box that holds a detector's pixels. No pixel moves further than one of them.
std::vector<Position> corners_of(const Node& detector) {
  std::array<Position, 2> ends{};
  try {
    if (!detector.find(kOffsetNames[0])) ends[1] = {kUsualReachM, kUsualReachM, 0};
    for (size_t axis = 0; axis < kOffsetNames.size(); ++axis) {
      const std::optional<Node> offsets = detector.find(kOffsetNames[axis]);
      if (!offsets) continue;
      const auto [least, most] = std::ranges::minmax(read_measures(*offsets));
      ends[0][axis] = least;
      ends[1][axis] = most;
    }
  } catch (const Error&) {
    ends[1] = {kUsualReachM, kUsualReachM, 0};
  }
  std::vector<Position> corners;
  for (size_t at = 0; at < 8; ++at)
    corners.push_back({ends[at % 2][0], ends[at / 2 % 2][1], ends[at / 4][2]});
  return corners;
}

/// The periods of an export in which the description was not that of the one before.
std::vector<Node> redescriptions(const Node& entry) {
  const std::optional<Node> history = is_export(entry) ? entry.find(kHistory) : std::nullopt;
  std::vector<Node> periods;
  for (const std::string& name : history ? history->names() : std::vector<std::string>()) {
    if (history->find(name + "/banks")) periods.push_back(history->child(name));
  }
  return periods;
}

std::optional<Node> named_child(const Node& parent, const std::string& name) {
  for (const std::string& own : parent.names()) {
    if (name_of(parent.child(own)) == name) return parent.child(own);
  }
  return std::nullopt;
}

/// Two banks of an export. In those of earlier versions, one that has no places cannot show that it
/// stood still.
bool have_same_places(const Node& one, const Node& other) {
  const std::optional<double> distance_m = one.attribute_number(kOnlyDistance);
  const std::optional<double> other_m = other.attribute_number(kOnlyDistance);
  if (distance_m && other_m) return std::abs(*distance_m - *other_m) <= kStillM;
  return std::ranges::all_of(kOffsetNames, [&](const char* name) {
    return one.find(name) && other.find(name) &&
           std::ranges::equal(one.child(name).read<double>(), other.child(name).read<double>(),
                              [](double a, double b) { return std::abs(a - b) <= kStillM; });
  });
}

/// 0 if it is absent.
double length_at(const std::optional<Node>& group, const std::string& path) {
  const std::optional<Node> field = group ? group->find(path) : std::nullopt;
  return field ? std::abs(read_measures(*field).front()) : 0;
}

}  // namespace

std::optional<std::string> find_movement(const Recording& recording, const Node& detector) {
  for (const Node& period : redescriptions(recording.contents.entry)) {
    const std::optional<Node> bank = named_child(period.child("banks"), name_of(detector));
    if (bank && !have_same_places(*bank, detector)) {
      return fmt::format("{}: it moves during the run, by {}, and places are fixed for a run",
                         detector.path(), period.path());
    }
  }
  return find_moving_step(recording, detector, corners_of(detector));
}

void note_corrections(const Recording& recording, const Note& note) {
  for (const Node& period : redescriptions(recording.contents.entry)) {
    if (period.child("banks").names().empty()) continue;
    return note(fmt::format("{} changed the run's geometry or calibration, and is not applied",
                            period.path()));
  }
}

std::optional<MonitorPlace> exported_monitor_place(const Recording& recording,
                                                   const std::string& monitor) {
  const Node& entry = recording.contents.entry;
  const std::optional<Node> group = is_export(entry) ? named_child(entry, monitor) : std::nullopt;
  const std::optional<Node> place = group ? group->find("transformations/position") : std::nullopt;
  if (!place) return std::nullopt;
  const double beyond_m = read_measures(*place).front();
  return MonitorPlace{length_at(recording.contents.source, "transformations/position") + beyond_m,
                      beyond_m};
}

std::optional<std::string> find_monitor_movement(const Recording& recording,
                                                 const std::string& monitor) {
  const Node& entry = recording.contents.entry;
  const std::optional<MonitorPlace> first = exported_monitor_place(recording, monitor);
  if (!first) return std::nullopt;
  for (const Node& period : redescriptions(entry)) {
    const double later_m = length_at(named_child(period.child("monitors"), monitor), "flight_path");
    if (std::abs(later_m - first->flight_path_m) > kStillM) {
      return fmt::format("{}: it moves during the run, by {}, and places are fixed for a run",
                         named_child(entry, monitor).value().path(), period.path());
    }
  }
  return std::nullopt;
}

}  // namespace halvard::nexus
