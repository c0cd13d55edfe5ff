#pragma once

// Mantid's calibrations of powder diffractometers: its HDF5 files, and the older `.cal` text.

#include <filesystem>
#include <istream>
#include <map>
#include <optional>

#include "model/instrument/instrument.hpp"

namespace halvard::nexus {

struct MantidPixel {
  /// Without it, DIFC is that of the pixel's place, divided by 1 + `offset`.
  std::optional<double> difc;
  double offset = 0;
  double difa = 0;
  double tzero = 0;
  int64_t group = 1;
  bool used = true;
};

/// By id.
using MantidCalibration = std::map<int64_t, MantidPixel>;

// Each of these throws `Error` with the cause.

MantidCalibration read_cal_text(std::istream& text);
MantidCalibration read_mantid_calibration(const std::filesystem::path& file);

struct CalibrationTable {
  /// It serves as a `difc_file` and as a `group_file`.
  std::string text;
  std::vector<std::string> banks;
  /// The pixels that the calibration does not use.
  std::vector<PixelRange> mask;
};

/// For the banks that have any pixel in the calibration.
CalibrationTable tabulate(const MantidCalibration& calibration, Instrument instrument);

}  // namespace halvard::nexus
