#pragma once

// Saved events are replayed under an instrument's description, so whatever in it decides their bins
// is fixed, and is the same on every host.

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

namespace halvard::cluster {

/// Keeps each instrument of a facility file in a data directory. Throws `Error` if one contradicts
/// what is already kept there.
void keep_descriptions(const toml::table& facility, const std::filesystem::path& data);

/// For each instrument, a digest of the fixed part. Its pixel files must have been kept.
std::map<std::string, uint64_t> description_digests(const toml::table& facility);

}  // namespace halvard::cluster
