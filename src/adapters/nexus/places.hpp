#pragma once

// Positions from NeXus geometry, in metres, as they were when the run began.

#include <optional>
#include <vector>

#include "adapters/nexus/chains.hpp"

namespace halvard::nexus {

/// From a file's own frame to Halvard's, which has the sample at 0 and the beam along z.
class BeamFrame {
 public:
  /// `recording` outlives it. It tells of each position that cannot be used.
  BeamFrame(const Recording& recording, const Note& note);

  /// 0 if the file does not give it.
  double moderator_distance() const { return moderator_distance_; }
  /// Throws `Error` if the file places the sample in a way that cannot be used.
  Position from_file(const Position& point) const;
  /// By a component's `depends_on` chain, or else its `distance` along the beam.
  std::optional<Position> place_of(const std::optional<Node>& component, const Note& note) const;

 private:
  const Recording& recording_;
  Position sample_{};
  std::string sample_fault_;
  double moderator_distance_ = 0;
  /// The least turn that brings the beam onto z.
  Position axis_{};
  double sine_ = 0;
  double cosine_ = 1;
};

/// In the detector's own frame. Empty if it has none.
std::vector<Position> pixel_offsets(const Node& detector, const Shape& shape);

/// In Halvard's frame: from a detector's pixel offsets and its chain, or else from its distances
/// and angles. Empty if it has neither. Throws `Error` if they are there but cannot be used, have
/// two readings, or move.
std::vector<Position> pixel_places(const Recording& recording, const Node& detector,
                                   const Shape& shape, const BeamFrame& frame);

}  // namespace halvard::nexus
