#pragma once

#include <nlohmann/json.hpp>

#include "model/instrument/instrument.hpp"
#include "pipeline/catalogue/manifest.hpp"

namespace halvard::catalogue {

/// In the note of a deletion that was found out while the record had no file. After a restore such
/// a run may have one all the same, or have new events.
inline constexpr const char* kBeforeFile = "before_file";

/// A manifest as a run's record shows it.
inline nlohmann::json note_of(const Instrument& instrument, const Manifest& manifest) {
  nlohmann::json note{{"host", manifest.host},
                      {"path", manifest.path},
                      {"bytes", manifest.bytes},
                      {"xxh3", fmt::format("{:016x}", manifest.checksum)}};
  for (const auto& [source, held] : manifest.sources) {
    note["sources"][instrument.sources[source].name] = {{"events", held.events},
                                                        {"late", held.late}};
  }
  if (manifest.doubts > 0) note["doubts"] = manifest.doubts;
  if (manifest.results > 0) note["results"] = manifest.results;
  return note;
}

inline std::string text_of_note(const nlohmann::json& note) {
  return note.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace halvard::catalogue
