#pragma once

#include <cstdint>
#include <vector>

#include "model/instrument/instrument.hpp"

namespace halvard {

/// Uncalibrated DIFC = this * flight path in metres * sin(theta).
inline constexpr double kDifcFactor = 505.556827;

/// Whatever the description leaves open is NaN.
struct PixelGeometry {
  Position position{};
  /// From the moderator.
  double flight_path_m = 0;
  /// Microseconds of flight for each angstrom of d-spacing.
  double difc = 0;
  /// The flight takes `difa * d * d + difc * d + tzero` microseconds.
  double difa = 0;
  double tzero = 0;
  /// From the sample.
  double l2_m = 0;
  double group = 0;
};

/// The geometry of one bank's pixels. It takes memory only if it has to read a pixel file.
class BankGeometry {
 public:
  /// Throws `Error` if the pixel file is wrong. `instrument` outlives this.
  BankGeometry(const Instrument& instrument, uint32_t bank);

  /// `position` is a place in the bank's list of ids.
  PixelGeometry at(uint32_t position) const;
  /// Whether its calibration has DIFA and TZERO.
  bool has_three_terms() const { return file_difc_.size() > bank_->pixels() * sizeof(double); }
  /// Where a pixel is while the bank's motors are at 0.
  Position position_of(uint32_t position) const;

 private:
  const Bank* bank_;
  double moderator_distance_m_;
  /// An arc's first row.
  std::vector<Position> columns_;
  /// As in a `PixelTable`.
  Bytes file_positions_;
  Bytes file_difc_;
  Bytes file_groups_;
  /// The sine and cosine of each of the arm's angles.
  std::pair<double, double> lift_;
  std::pair<double, double> turn_;
};

/// The values of a bank's table, which are read from its file unless the description has them.
/// They are empty if it has no such table.
Bytes position_table(const Instrument& instrument, uint32_t bank);
Bytes difc_table(const Instrument& instrument, uint32_t bank);
Bytes group_table(const Instrument& instrument, uint32_t bank);

/// Whether the description gives a bank's pixels a place, a flight path, and a DIFC.
bool has_positions(const Placement& placement);
bool has_flight_paths(const Instrument& instrument, const Bank& bank);
bool has_difc(const Instrument& instrument, const Bank& bank);

/// The point `distance_m` from the sample, `degrees` from the beam in the horizontal plane.
Position position_at(double distance_m, double degrees);

/// What turns ki - kf into h, k or l by a dot product, for an instrument that has a UB matrix.
/// It is not finite if that has no inverse.
Position hkl_row(const Instrument& instrument, size_t index);
/// The same for an axis with a vector. Along one of the laboratory it gives 1/angstrom. Along one
/// of the crystal it projects at right angles, and gives multiples of that vector.
Position row_along(const Instrument& instrument, const Axis& axis);

}  // namespace halvard
