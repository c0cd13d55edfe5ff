#pragma once

// Saved events are replayed under an instrument's description, so whatever in it decides their bins
// is fixed, and is the same on every host.

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

namespace halvard::cluster {

/// Keeps each instrument of a facility file in a data directory. Throws `Error` if one contradicts
/// what is already kept there.
void keep_descriptions(const toml::table& facility, const std::filesystem::path& data);

/// Whether a data directory keeps this instrument with the same banks. Nothing if it does not keep
/// the instrument at all.
std::optional<bool> keeps_same_banks(const toml::table& instrument,
                                     const std::filesystem::path& data);

/// A digest of an instrument's fixed part. Its pixel files must have been kept.
uint64_t description_digest(const toml::table& instrument);
/// That of each instrument, by name.
std::map<std::string, uint64_t> description_digests(const toml::table& facility);

}  // namespace halvard::cluster
