#include "instrument/pixel_file.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/error.hpp"
#include "instrument/geometry.hpp"
#include "instrument/number_table.hpp"
#include "instrument/pixels.hpp"

namespace halvard {
namespace {

NumberTable::Names id_headings() {
  return {"id", "pixel", "pixelid", "detid", "detectorid", "detectornumber"};
}

template <class Value, class ReadRow>
std::vector<Value> read_rows(NumberTable& table, const std::string& path,
                             const Instrument& instrument, uint32_t bank, ReadRow read_row) {
  const PixelMap pixels(instrument);
  const size_t id_column = table.column(id_headings()).value_or(0);
  std::vector<Value> values(instrument.banks[bank].pixels());
  std::vector<bool> seen(values.size());
  while (table.next_row()) {
    const double id = table.number(id_column);
    if (id != std::floor(id)) table.fail(fmt::format("{} is not a pixel id", id));
    // Calibration tables list monitors under negative ids.
    if (id < 0 || id > std::numeric_limits<uint32_t>::max()) continue;
    const std::optional<PixelPlace> place = pixels.find(static_cast<uint32_t>(id));
    if (!place || place->bank != bank) continue;
    if (seen[place->position]) table.fail(fmt::format("pixel {} has a second row", id));
    seen[place->position] = true;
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

std::vector<double> read_difc_file(const Instrument& instrument, uint32_t bank) {
  const std::string& path = instrument.banks[bank].placement.difc_file;
  NumberTable table(path, id_headings());
  // Of a unit such as "µs/Å" only the ASCII letters are compared.
  const auto difc = table.column({"difc"}, {"us/angstrom", "usangstrom", "usa", "us", "s", "sa"});
  if (!difc) table.fail("these headings lack 'difc'");
  const std::array other_terms{table.column({"difa"}), table.column({"tzero", "t0"})};
  return read_rows<double>(table, path, instrument, bank, [&] {
    for (const std::optional<size_t>& term : other_terms) {
      if (term && table.number(*term) != 0) table.fail("DIFA and TZERO must be 0: d is tof / DIFC");
    }
    const double value = table.number(*difc);
    if (value < 0) table.fail("DIFC cannot be negative");
    return value;
  });
}

std::vector<Position> read_position_file(const Instrument& instrument, uint32_t bank) {
  const std::string& path = instrument.banks[bank].placement.position_file;
  NumberTable table(path, id_headings());
  const NumberTable::Names metres{"m", "metre", "metres", "meter", "meters"};
  const auto x = table.column({"x"}, metres);
  const auto y = table.column({"y"}, metres);
  const auto z = table.column({"z"}, metres);
  if (x && y && z) {
    return read_rows<Position>(table, path, instrument, bank, [&] {
      return Position{table.number(*x), table.number(*y), table.number(*z)};
    });
  }
  const auto l2 = table.column({"l2", "distance"}, metres);
  const auto angle = table.column({"twotheta", "2theta"}, {"degrees", "degree", "deg"});
  if (!l2 || !angle) table.fail("these headings need 'x', 'y' and 'z', or 'l2' and 'two_theta'");
  return read_rows<Position>(table, path, instrument, bank, [&] {
    const double distance_m = table.number(*l2);
    const double degrees = table.number(*angle);
    if (distance_m <= 0) table.fail("l2 must be more than 0");
    if (std::abs(degrees) > 180) table.fail("two_theta must be from -180 to 180 degrees");
    return position_at(distance_m, degrees);
  });
}

}  // namespace halvard
