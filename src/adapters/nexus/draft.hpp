#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "adapters/nexus/places.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::nexus {

/// Writes a facility file with one instrument that can replay the recording, and beside it a table
/// for each bank whose geometry needs one. It overwrites nothing. With no name, it takes the
/// file's.
void draft(const ReadOptions& options, const std::string& name, const std::filesystem::path& output,
           const Note& note);

struct DraftBank {
  std::string name;
  uint32_t width = 0;
  /// Row after row. The other two are empty if the file does not give them.
  std::vector<uint32_t> ids;
  std::vector<Position> places;
  std::vector<double> difc;
  /// The further columns of an export's table, by their headings.
  std::map<std::string, std::vector<double>> columns;
};

/// From the spectrum map if there is one, or else the detectors, or else the events' own ids.
std::vector<DraftBank> draft_banks(const Recording& recording, const BeamFrame& frame,
                                   const Note& note);

/// Orders a bank's pixels as they are seen from the sample: the bottom row first, each from the
/// left. `seen` has a place for each pixel. With `has_rows`, the bank's width is the file's own.
DraftBank as_seen_from_sample(DraftBank bank, const std::vector<Position>& seen, bool has_rows);
/// For a bank with no places: turns or mirrors it so that ids rise along its rows.
DraftBank with_rising_rows(DraftBank bank);

}  // namespace halvard::nexus
