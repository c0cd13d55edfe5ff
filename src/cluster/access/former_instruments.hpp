#pragma once

// An instrument that leaves the facility file loses its processes, but not its streams. Each host
// keeps its description, and the archivers go on with it as with any other. So what the log had of
// it is archived, and lost copies are made again.

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// Those that a data directory keeps, and `facility` lacks.
FormerInstruments read_former_instruments(const std::filesystem::path& data,
                                          const Facility& facility);

/// Notes each instrument that the directory describes and `facility` lacks, with the keepers that
/// `earlier` gave it, if that is not null. Returns a problem for each description that is damaged.
std::vector<std::string> note_former_instruments(const std::filesystem::path& data,
                                                 const Facility* earlier, const Facility& facility);

/// Throws `Error`.
void write_former_keepers(const std::filesystem::path& data, const std::string& instrument,
                          const StreamKeepers& keepers);

/// What another host knows of former instruments beyond this one, merged with what this one knows.
/// Hosts that take each other's news end with the same.
FormerInstruments news_of_former(const Facility& own, const FormerInstruments& other);

}  // namespace halvard::cluster
