#pragma once

// Positions from NeXus geometry, in metres in the file's own frame.

#include <optional>
#include <vector>

#include "instrument/instrument.hpp"
#include "nexus/hdf5.hpp"

namespace halvard::nexus {

/// From a component's `depends_on` chain, or else its `distance` along the beam.
std::optional<Position> place_of(const Node& component);

/// From a detector's pixel offsets and its chain, or else from its distances and angles around
/// `sample`. Empty if it has neither. Throws `Error` if they are there but cannot be used.
std::vector<Position> pixel_places(const Node& detector, const Shape& shape,
                                   const Position& sample);

}  // namespace halvard::nexus
