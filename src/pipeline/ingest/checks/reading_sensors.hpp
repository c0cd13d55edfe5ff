#pragma once

// Which sensor a reading is of, among all that have had its name. That is settled once, before it
// is saved.

#include <optional>
#include <string>

#include "formats/readings.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::ingest {

/// What is known of when a reading was taken.
struct Taking {
  Era era = 0;
  /// Whether its pulse says so.
  bool stamped = true;
  /// If not, the description had at least this version by then.
  uint64_t least_version = 0;
};

/// Gives a reading its sensor's generation and unit, or says why it is of none. The source has its
/// sensors' starts and its former sensors.
[[nodiscard]] std::optional<std::string> name_sensor(const SourceSpec& source, const Taking& taking,
                                                     Reading& reading);

}  // namespace halvard::ingest
