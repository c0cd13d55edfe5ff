#include <fmt/ranges.h>

#include <fstream>

#include "adapters/nexus/mantid_calibration.hpp"
#include "base/error.hpp"
#include "cluster/access/facility_file.hpp"
#include "ops/cli/command.hpp"

namespace halvard::cli {
namespace {

struct CalibrationOptions {
  std::filesystem::path file;
  std::filesystem::path facility;
  std::string instrument;
  std::filesystem::path output;
};

int convert_calibration(const CalibrationOptions& options) {
  const cluster::Facility facility = cluster::load_facility(options.facility);
  const Instrument& instrument = facility.instrument(options.instrument);
  const std::string output = options.output.string();
  if (std::filesystem::exists(output))
    throw Error("{} exists already; choose another --output", output);
  nexus::CalibrationTable table;
  try {
    table = nexus::tabulate(nexus::read_mantid_calibration(options.file), instrument);
  } catch (const Error& error) {
    throw Error("{}: {}", options.file.string(), error.what());
  }
  if (!(std::ofstream(output) << table.text << std::flush)) throw Error("cannot write {}", output);
  fmt::print("wrote {}, for the difc_file and group_file of {}\n", output,
             fmt::join(table.banks, ", "));
  if (table.mask.empty()) return 0;
  std::vector<std::string> ranges;
  ranges.reserve(table.mask.size());
  for (const auto& [first, last] : table.mask)
    ranges.push_back(first == last ? std::to_string(first) : fmt::format("[{}, {}]", first, last));
  fmt::print(
      "The calibration does not use these pixels, so they are in no group. Mask them too:\nmask = "
      "[{}]\n",
      fmt::join(ranges, ", "));
  return 0;
}

Action define_calibration(CLI::App& command) {
  const auto options = std::make_shared<CalibrationOptions>();
  command.add_option("file", options->file, "Mantid's .h5 or .cal file")
      ->required()
      ->type_name("FILE");
  command.add_option("--facility", options->facility, "The facility file")
      ->required()
      ->type_name("FILE");
  command.add_option("--instrument", options->instrument, "The instrument that it calibrates")
      ->required();
  command.add_option("--output", options->output, "The table to write")
      ->required()
      ->type_name("FILE");
  return [options] { return convert_calibration(*options); };
}

const Subcommand kCalibration("calibration", "Turn a calibration of Mantid's into a table",
                              define_calibration);

}  // namespace
}  // namespace halvard::cli
