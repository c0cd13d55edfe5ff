#pragma once

// NeXus's `depends_on` chains, in metres in the file's own frame.

#include <optional>
#include <string>
#include <vector>

#include "adapters/nexus/recording.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::nexus {

/// A motor's reading may wander this far while it stands still.
inline constexpr double kStillM = 1e-3;

double distance_between(const Position& one, const Position& other);
/// `axis` has a length of 1.
Position rotated(const Position& point, const Position& axis, double sine, double cosine);
/// In metres or radians. A length with no unit is in metres, and an angle in degrees.
std::vector<double> read_measures(const Node& field, bool is_angle = false);

/// Moves points of a component to where they were when the run began. Returns false if it has no
/// chain. Throws `Error` if the chain cannot be used, or moves them during the run.
bool follow_chain(const Recording& recording, const Node& component, std::vector<Position>& points);
/// Where a component stood when the run began, however it moved later. Nothing if it has no chain.
/// Throws `Error` if the chain cannot be used.
std::optional<Position> first_place(const Recording& recording, const Node& component);
/// Says which step moves any of the points during the run, if one does. Other faults of the chain
/// are passed over.
std::optional<std::string> find_moving_step(const Recording& recording, const Node& component,
                                            std::vector<Position> points);

}  // namespace halvard::nexus
