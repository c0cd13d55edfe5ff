#pragma once

// Positions from NeXus geometry, in metres in the file's own frame, as they were when the run
// began.

#include <optional>
#include <vector>

#include "adapters/nexus/recording.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::nexus {

double distance_between(const Position& one, const Position& other);

/// Says which detector moves during the run, if one does.
std::optional<std::string> find_movement(const Recording& recording);

/// In the detector's own frame. Empty if it has none.
std::vector<Position> pixel_offsets(const Node& detector, const Shape& shape);

/// From a component's `depends_on` chain, or else its `distance` along the beam.
std::optional<Position> place_of(const Recording& recording, const Node& component);

/// From a detector's pixel offsets and its chain, or else from its distances and angles around
/// `sample`. Empty if it has neither. Throws `Error` if they are there but cannot be used, or move.
std::vector<Position> pixel_places(const Recording& recording, const Node& detector,
                                   const Shape& shape, const Position& sample);

}  // namespace halvard::nexus
