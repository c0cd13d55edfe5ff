#include "model/instrument/pixel_file.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/error.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/load_banks.hpp"
#include "model/instrument/pixels.hpp"

namespace halvard {
namespace {

/// Few pixels are further from their sample, and most would seem to be in any smaller unit.
constexpr double kLikelyDistanceM = 50;

NumberTable::Names id_headings() {
  return {"id", "pixel", "pixelid", "detid", "detectorid", "detectornumber"};
}

NumberTable::Names calibration_headings() {
  return {"difc", "difa", "tzero", "t0", "zero", "tofzero", "timezero"};
}

/// Releases took these columns in any unit, as long as they held only 0.
void check_term_units(NumberTable& table) {
  if (!table.is_after_version2()) table.fail("DIFA and TZERO must be 0: d is tof / DIFC");
  table.column({"difa"}, {{"us/angstrom^2", "usangstrom2", "usa2", "usa\u00B2"}});
  for (const std::string_view name : {"tzero", "t0", "zero", "tofzero", "timezero"})
    table.column({name}, {{"microseconds", "microsecond", "us", "usec"},
                          {"ns", "ms", "nanoseconds", "milliseconds"}});
}

/// A column that version 1 did not look for.
std::optional<size_t> later_column(NumberTable& table, const NumberTable::Names& names,
                                   const NumberTable::Unit& unit = {}) {
  return table.is_version1() ? std::nullopt : table.column(names, unit);
}

template <class Value, class ReadRow>
std::vector<Value> read_rows(NumberTable& table, const std::string& path,
                             const Instrument& instrument, uint32_t bank, ReadRow read_row) {
  const PixelMap pixels(instrument);
  const size_t id_column = table.column(id_headings()).value_or(0);
  const std::optional<size_t> used = later_column(
      table, {"use", "used", "select", "selected", "enabled", "active", "good", "valid"});
  table.ignore({"index",    "number",         "name",  "comment", "comments", "date",     "bank",
                "module",   "panel",          "tube",  "row",     "column",   "col",      "group",
                "spectrum", "spectrumnumber", "dasid", "chi2",    "error",    "difcerror"});
  if (table.is_after_version2()) {
    table.ignore(
        {"by", "author", "operator", "label", "serial", "serialnumber", "timestamp", "bankname"});
    table.ignore_remarks({"comment", "comments", "description", "remark", "remarks"});
  }
  std::vector<Value> values(instrument.banks[bank].pixels());
  std::vector<bool> seen(values.size());
  while (table.next_row()) {
    const double id = table.key(id_column);
    if (id != std::floor(id)) table.fail(fmt::format("{} is not a pixel id", id));
    // Calibration tables list monitors under negative ids.
    if (id < 0 || id > std::numeric_limits<uint32_t>::max()) continue;
    const std::optional<PixelPlace> place = pixels.find(static_cast<uint32_t>(id));
    if (!place || place->bank != bank) continue;
    if (seen[place->position]) table.fail(fmt::format("pixel {} has a second row", id));
    seen[place->position] = true;
    if (used && table.truth(*used) != true) {
      table.fail(
          fmt::format("pixel {} is not marked as in use; put it in the instrument's 'mask', and "
                      "remove the column",
                      id));
    }
    if (!table.is_version1()) table.refuse_unknown_values();
    values[place->position] = read_row();
  }
  const auto missing = std::find(seen.begin(), seen.end(), false);
  if (missing != seen.end()) {
    const auto position = static_cast<uint32_t>(missing - seen.begin());
    throw Error("{}: there is no row for pixel {} of bank '{}' ({} of its pixels have none)", path,
                pixels.id_of(pixels.first_bin_of(bank) + position), instrument.banks[bank].name,
                std::count(missing, seen.end(), false));
  }
  return values;
}

}  // namespace

std::vector<double> read_difc_file(const Instrument& instrument, uint32_t bank, TableRules rules) {
  const std::string& path = instrument.banks[bank].calibration.table.path;
  NumberTable table(path, id_headings(), rules, {"difc"});
  NumberTable::Unit unit{{"us/angstrom", "usangstrom", "usangstr\u00F6m", "usa", "us"},
                         {"ns", "ms", "nsec", "msec", "nanosecond", "nanoseconds", "millisecond",
                          "milliseconds", "nm"}};
  // Earlier rules saw only the ASCII letters of "µs/Å".
  if (!table.is_after_version2()) unit.names.insert(unit.names.end(), {"s", "sa"});
  const auto difc = table.column({"difc"}, unit);
  if (!difc) table.fail("these headings lack 'difc'");
  const std::array other_terms{table.column({"difa"}), table.column({"tzero", "t0"}),
                               later_column(table, {"zero", "tofzero", "timezero"})};
  // A calibrated DIFC replaces the one that the place gives.
  table.ignore({"x", "y", "z", "l1", "l2", "distance", "twotheta", "2theta", "azimuth", "phi"});
  using Terms = std::array<double, 3>;
  bool has_three = false;
  const std::vector<Terms> rows = read_rows<Terms>(table, path, instrument, bank, [&] {
    Terms others{};
    std::ranges::transform(other_terms, others.begin(), [&](std::optional<size_t> term) {
      return term ? table.number(*term) : 0;
    });
    if (others != Terms{} && !std::exchange(has_three, true)) check_term_units(table);
    if (others[1] != 0 && others[2] != 0) table.fail("two columns give TZERO");
    const double value = table.number(*difc, /*is_large=*/true);
    if (value < 0) table.fail("DIFC cannot be negative");
    return Terms{value, others[0], others[1] + others[2]};
  });
  std::vector<double> values;
  for (const Terms& row : rows)
    values.insert(values.end(), row.begin(), row.begin() + (has_three ? 3 : 1));
  return values;
}

std::vector<double> read_group_file(const Instrument& instrument, uint32_t bank, TableRules rules) {
  const std::string& path = instrument.banks[bank].groups.path;
  NumberTable table(path, id_headings(), rules, {"group"});
  const auto group = table.column({"group"});
  if (!group) table.fail("these headings lack 'group'");
  if (!table.is_after_version2()) table.fail("no earlier release read groups");
  table.ignore({"x", "y", "z", "l1", "l2", "distance", "twotheta", "2theta", "azimuth", "phi"});
  table.ignore(calibration_headings());
  return read_rows<double>(table, path, instrument, bank, [&] {
    const double value = table.number(*group);
    if (value != std::floor(value)) table.fail(fmt::format("{} is not a group's number", value));
    return std::max(0.0, value);
  });
}

std::vector<Position> read_position_file(const Instrument& instrument, uint32_t bank,
                                         TableRules rules) {
  const std::string& path = instrument.banks[bank].placement.positions.path;
  NumberTable table(path, id_headings(), rules,
                    {"x", "y", "z", "l2", "distance", "twotheta", "2theta"});
  const NumberTable::Unit metres{{"m", "metre", "metres", "meter", "meters"}, {"mm",
                                                                               "cm",
                                                                               "um",
                                                                               "millimetres",
                                                                               "millimeters",
                                                                               "millimetre",
                                                                               "millimeter",
                                                                               "centimetres",
                                                                               "centimeters",
                                                                               "centimetre",
                                                                               "centimeter",
                                                                               "micron",
                                                                               "microns",
                                                                               "micrometre",
                                                                               "micrometres",
                                                                               "micrometer",
                                                                               "micrometers",
                                                                               "dm",
                                                                               "cms",
                                                                               "zentimeter",
                                                                               "zentimetern",
                                                                               "millimetern",
                                                                               "millim\u00E8tres",
                                                                               "centim\u00E8tres",
                                                                               "inch",
                                                                               "inches",
                                                                               "ft",
                                                                               "feet",
                                                                               "\u043C\u043C",
                                                                               "\u0441\u043C"}};
  const auto length = [&table](size_t column) {
    const double value = table.number(column);
    if (std::abs(value) > kMaxDistanceM && table.is_after_version2())
      table.fail(fmt::format("{} is over {} m; lengths must be in metres", value, kMaxDistanceM));
    if (std::abs(value) > kLikelyDistanceM && table.is_after_version2() &&
        !table.states_unit(column)) {
      table.fail(
          fmt::format("{} is over {} m; lengths must be in metres, and if these are, put "
                      "'(m)' after their headings",
                      value, kLikelyDistanceM));
    }
    return value;
  };
  const Calibration& calibration = instrument.banks[bank].calibration;
  if (calibration.ramp || calibration.table) table.ignore({"difc"});
  if (calibration.table) table.ignore(calibration_headings());
  const auto x = table.column({"x"}, metres);
  const auto y = table.column({"y"}, metres);
  const auto z = table.column({"z"}, metres);
  if (x && y && z) {
    table.ignore({"l2", "distance", "twotheta", "2theta", "azimuth", "phi"});
    return read_rows<Position>(table, path, instrument, bank, [&] {
      return Position{length(*x), length(*y), length(*z)};
    });
  }
  const auto l2 = table.column({"l2", "distance"}, metres);
  const NumberTable::Unit in_degrees{{"degrees", "degree", "deg"},
                                     {"rad", "rads", "radian", "radians", "mrad", "milliradians"}};
  const auto angle = table.column({"twotheta", "2theta"}, in_degrees);
  const auto azimuth = later_column(table, {"azimuth", "phi", "azimuthalangle"}, in_degrees);
  if ((x || y || z) && !table.is_version1())
    table.fail("these headings have some of 'x', 'y' and 'z', but not all");
  if (!l2 || !angle) table.fail("these headings need 'x', 'y' and 'z', or 'l2' and 'two_theta'");
  return read_rows<Position>(table, path, instrument, bank, [&] {
    const double distance_m = length(*l2);
    const double degrees = table.number(*angle);
    if (distance_m <= 0) table.fail("l2 must be more than 0");
    if (std::abs(degrees) > 180) table.fail("two_theta must be from -180 to 180 degrees");
    const Position level = position_at(distance_m, degrees);
    if (!azimuth) return level;
    const Position turn = position_at(level[0], std::remainder(table.number(*azimuth), 360));
    return Position{turn[2], turn[0], level[2]};
  });
}

}  // namespace halvard
