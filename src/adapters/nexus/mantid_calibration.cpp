#include "adapters/nexus/mantid_calibration.hpp"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <sstream>

#include "adapters/nexus/hdf5.hpp"
#include "base/error.hpp"
#include "base/parse_number.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/table_text.hpp"

namespace halvard::nexus {
namespace {

void add_mantid_pixel(MantidCalibration& calibration, int64_t id, const MantidPixel& pixel) {
  // Monitors have negative ids.
  if (id >= 0 && !calibration.emplace(id, pixel).second)
    throw Error("pixel {} is listed twice", id);
}

MantidCalibration read_mantid_hdf5(const Node& group) {
  const std::vector<int64_t> ids = group.child("detid").read<int64_t>();
  const auto column = [&](const std::optional<Node>& dataset, double absent) {
    if (!dataset) return std::vector(ids.size(), absent);
    if (dataset->size() != ids.size())
      dataset->fail(fmt::format("it has {} values for {} pixels", dataset->size(), ids.size()));
    return dataset->read<double>();
  };
  const auto difc = column(group.child("difc"), 0);
  const auto difa = column(group.find("difa"), 0);
  const auto tzero = column(group.find("tzero"), 0);
  const auto groups = column(group.find("group"), 1);
  const auto used = column(group.find("use"), 1);
  MantidCalibration calibration;
  for (size_t at = 0; at < ids.size(); ++at)
    add_mantid_pixel(calibration, ids[at],
                     {difc[at], 0, difa[at], tzero[at], std::llround(groups[at]), used[at] != 0});
  return calibration;
}

}  // namespace

MantidCalibration read_cal_text(std::istream& text) {
  MantidCalibration calibration;
  size_t number = 0;
  for (std::string line; std::getline(text, line);) {
    ++number;
    std::istringstream row(line.substr(0, line.find('#')));
    const std::vector<std::string> cells{std::istream_iterator<std::string>(row), {}};
    if (cells.empty()) continue;
    const auto cell = [&]<class Number>(size_t index, Number& value) {
      const auto parsed = cells.size() == 5 ? parse_number<Number>(cells[index]) : std::nullopt;
      if (!parsed)
        throw Error("line {} is not five numbers: an index, an id, an offset, select and a group",
                    number);
      value = *parsed;
    };
    MantidPixel pixel;
    int64_t id = 0;
    double select = 0;
    cell(1, id);
    cell(2, pixel.offset);
    cell(3, select);
    cell(4, pixel.group);
    pixel.used = select > 0;
    add_mantid_pixel(calibration, id, pixel);
  }
  return calibration;
}

MantidCalibration read_mantid_calibration(const std::filesystem::path& file) {
  if (file.extension() != ".cal" && file.extension() != ".CAL")
    return read_mantid_hdf5(Node::open(file).child("calibration"));
  TableText lines(file, TableRules::kCurrent);
  std::stringstream text;
  for (std::string line; lines.next_line(line);) {
    const std::string last = line.substr(line.find_last_of(" \t") + 1);
    if (!last.empty() && line.find('#') == line.npos) lines.refuse_if_cut(last);
    text << line << '\n';
  }
  return read_cal_text(text);
}

CalibrationTable tabulate(const MantidCalibration& calibration, Instrument instrument) {
  CalibrationTable table{"id,difc,difa,tzero,group\n"};
  for (uint32_t index = 0; index < instrument.banks.size(); ++index) {
    Bank& bank = instrument.banks[index];
    const std::vector<uint32_t> ids = pixel_ids(bank);
    if (std::ranges::none_of(ids, [&](uint32_t id) { return calibration.contains(id); })) continue;
    table.banks.push_back(bank.name);
    // A table of places may hold the old calibration too, which is allowed only while that applies.
    bank.placement.positions.values = position_table(instrument, index);
    bank.calibration = {};
    bank.groups = {};
    const BankGeometry geometry(instrument, index);
    for (uint32_t position = 0; position < ids.size(); ++position) {
      const uint32_t id = ids[position];
      if (!calibration.contains(id))
        throw Error("pixel {} of bank '{}' is not listed", id, bank.name);
      MantidPixel pixel = calibration.at(id);
      if (!pixel.difc && !has_difc(instrument, bank))
        throw Error("offsets need 'moderator_distance' and the place of bank '{}'", bank.name);
      double difc = pixel.difc.value_or(geometry.at(position).difc / (1 + pixel.offset));
      if (!(difc >= 0) || !std::isfinite(difc + pixel.difa + pixel.tzero)) {
        if (pixel.used)
          throw Error("pixel {} is in use, but has a DIFC of {}, a DIFA of {} and a TZERO of {}",
                      id, difc, pixel.difa, pixel.tzero);
        difc = pixel.difa = pixel.tzero = 0;
      }
      if (!pixel.used) table.mask.push_back({id, id});
      // With an exponent, no point can be taken for a mark of thousands.
      table.text += fmt::format("{},{:.16e},{},{},{}\n", id, difc, pixel.difa, pixel.tzero,
                                pixel.used ? pixel.group : 0);
    }
  }
  if (table.banks.empty()) throw Error("no bank of {} has any of its pixels", instrument.name);
  table.mask = normalise(std::move(table.mask));
  return table;
}

}  // namespace halvard::nexus
