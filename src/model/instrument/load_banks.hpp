#pragma once

// The parts of the loader that read pixels.

#include <string_view>
#include <vector>

#include "model/instrument/instrument.hpp"
#include "model/instrument/strict_table.hpp"

namespace halvard {

inline constexpr double kMaxDistanceM = 10'000;
inline constexpr const char* kDefaultSensorSource = "sample";

/// 0 if it is not stated.
double load_distance(const StrictTable& table, std::string_view key);
Placement load_placement(const StrictTable& table);
Calibration load_calibration(const StrictTable& table);
double load_pixel_area(const StrictTable& table);
TableSource load_groups(const StrictTable& table);

/// A list whose items are single ids or [first, last] pairs.
std::vector<PixelRange> load_ranges(const StrictTable& table, std::string_view key);

/// Those of a bank's keys that never change.
const std::vector<std::string_view>& lasting_bank_keys();
/// `instrument` has the banks before it.
Bank load_bank(const StrictTable& table, const Instrument& instrument);

/// Adds the `[[instrument.bank]]` tables' banks, and their sources.
void load_banks(const StrictTable& description, Instrument& instrument);

/// Adds a source whose name is in `key` of `table`. Throws if the name is taken.
SourceSpec& add_source(Instrument& instrument, const StrictTable& table, std::string_view key,
                       std::string name, SourceKind kind);

}  // namespace halvard
