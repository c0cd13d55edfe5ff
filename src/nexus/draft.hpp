#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "instrument/instrument.hpp"
#include "nexus/recording.hpp"

namespace halvard::nexus {

/// Writes a facility file with one instrument that can replay the recording, and beside it a table
/// for each bank whose geometry needs one. It overwrites nothing. With no name, it takes the
/// file's.
void draft(const ReadOptions& options, const std::string& name, const std::filesystem::path& output,
           const Note& note);

struct DraftBank {
  std::string name;
  uint32_t width = 0;
  /// By position. The other two are empty if the file does not give them.
  std::vector<uint32_t> ids;
  std::vector<Position> places;
  std::vector<double> difc;
};

/// From the spectrum map if there is one, or else the detectors, or else the events' own ids.
/// Places are measured from `sample`.
std::vector<DraftBank> draft_banks(const Recording& recording, const ReadOptions& options,
                                   const Position& sample, const Note& note);

/// The ids, in their order, as few ranges as they make.
std::vector<PixelRange> ranges_of(const std::vector<uint32_t>& ids);

}  // namespace halvard::nexus
