#pragma once

// Upright tubes in packs, as tables of real detectors have them.

#include <cmath>
#include <numbers>

#include "model/instrument/geometry.hpp"

namespace halvard::instrument_testing {

/// Lengths are in metres.
struct TubePacks {
  uint32_t tubes = 48;
  uint32_t pixels_in_tube = 16;
  double pitch = 0.0055;
  double pixel_height = 0.0041;
  double distance = 1.3;
  /// Between packs, beside the pitch.
  double gap = 0;
  /// How far every other tube stands behind.
  double stagger = 0;
  double lean_degrees = 0;
  double rounding = 0;
  /// On a circle around the sample, and not in a plane.
  bool is_curved = false;
  /// Each pack's ids go through its front tubes first.
  bool front_first = false;
  /// Every other tube is read from the top.
  bool alternating = false;
  /// The ids run across the tubes, and not along them.
  bool across = false;
  /// With `front_first`, an even number.
  uint32_t tubes_in_pack = 8;

  uint32_t pixels() const { return tubes * pixels_in_tube; }

  /// Each is in order of id.
  std::vector<Position> places() const {
    std::vector<Position> all;
    for (uint32_t id = 0; id < pixels(); ++id) {
      Position& place = all.emplace_back(place_of(id, 0, 0));
      for (double& value : place)
        value = rounding > 0 ? std::round(value / rounding) * rounding : value;
    }
    return all;
  }
  std::vector<double> solid_angles() const {
    std::vector<double> all;
    for (uint32_t id = 0; id < pixels(); ++id) {
      const auto [a, b, c] =
          std::array{place_of(id, 0, 0), place_of(id, 1e-4, 0), place_of(id, 0, 1e-4)};
      const double volume = a[0] * (b[1] * c[2] - b[2] * c[1]) +
                            a[1] * (b[2] * c[0] - b[0] * c[2]) + a[2] * (b[0] * c[1] - b[1] * c[0]);
      all.push_back(1e8 * std::abs(volume) / std::pow(std::hypot(a[0], a[1], a[2]), 3));
    }
    return all;
  }

 private:
  /// Of a point that lies those parts of a pixel's sides from its centre.
  Position place_of(uint32_t id, double aside, double up) const {
    uint32_t tube = across ? id % tubes : id / pixels_in_tube;
    uint32_t row = across ? id / tubes : id % pixels_in_tube;
    if (alternating && tube % 2 == 1 && !across) row = pixels_in_tube - 1 - row;
    const uint32_t pack = tube / tubes_in_pack;
    if (const uint32_t half = tubes_in_pack / 2; front_first)
      tube = pack * tubes_in_pack + tube % half * 2 + tube % tubes_in_pack / half;
    const double lean = lean_degrees * std::numbers::pi / 180;
    const double height = (row + up - pixels_in_tube / 2.0) * pixel_height;
    const double x = (tube + aside - tubes / 3.0) * pitch + pack * gap + height * std::sin(lean);
    const double z = distance + tube % 2 * stagger;
    const double y = height * std::cos(lean);
    if (!is_curved) return {x, y, z};
    return {z * std::sin(x / distance), y, z * std::cos(x / distance)};
  }
};

}  // namespace halvard::instrument_testing
