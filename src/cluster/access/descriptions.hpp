#pragma once

// Every host keeps each instrument's first description, and its processes start from that. What
// changes later is in the timing stream, so an edited facility file becomes a command.

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/instrument/settings.hpp"

namespace halvard::cluster {

/// How a facility file describes an instrument that a data directory keeps.
struct Edit {
  std::string instrument;
  /// The first description's parts. Here and in the next two, tables have at most their hashes.
  Parts first;
  /// The file's.
  Parts filed;
  /// Those of the file that this host last knew to be in force.
  Parts applied;
  /// Those of the file that differ from the first description, with their tables.
  Parts unlike_first;

  Parts unapplied() const;
};

/// The parts in which a file differs from the files that have been reloaded anywhere.
struct Differences {
  std::vector<std::string> edited;
  /// The file is older than those in these.
  std::vector<std::string> outdated;
};

Differences compare_with_reloads(const Edit& edit, const Revision& ordered);

bool keeps_description(const std::filesystem::path& data, const std::string& instrument);

/// The instrument's pixel files must have been kept. Throws `Error` if it changes what cannot be.
Edit compare_description(const toml::table& instrument, const std::filesystem::path& data);

/// Keeps each new instrument of a facility file in a data directory, and puts the first description
/// of each edited one in its place in `facility`. Throws `Error` as `compare_description` does.
std::vector<Edit> keep_descriptions(toml::table& facility, const std::filesystem::path& data);

/// What processes get for a facility file's instrument, which that folder keeps.
toml::table description_for_processes(const toml::table& instrument,
                                      const std::filesystem::path& folder);

/// Puts the texts of an instrument's makeups into its kept description, and into `facility`, which
/// is that of a `client.toml`.
void keep_makeups(toml::table& facility, const std::filesystem::path& data,
                  const std::string& instrument, const std::vector<std::string>& texts);

void note_applied(const std::filesystem::path& data, const std::string& instrument,
                  const Parts& filed);
/// Undoes `write_description_files`.
void forget_description(const std::filesystem::path& data, const std::string& instrument);

/// A first description as a folder keeps it.
struct DescriptionFiles {
  std::string toml;
  /// By the file's name.
  std::map<std::string, std::string> pixel_files;
  bool operator==(const DescriptionFiles&) const = default;
  MSGPACK_DEFINE(toml, pixel_files)
};

/// Its pixel files are those of `folder`, wherever that was when it was written.
toml::table first_description(const std::filesystem::path& folder, const std::string& instrument);
DescriptionFiles read_description_files(const std::filesystem::path& folder,
                                        const std::string& instrument);
void write_description_files(const std::filesystem::path& folder, const std::string& instrument,
                             const DescriptionFiles& files);

/// Where an archive keeps its instruments' first descriptions.
inline std::filesystem::path descriptions_in(const std::filesystem::path& archive) {
  return archive / "descriptions";
}
/// Copies one there from a data directory, unless it is there and intact. It only logs a failure.
void archive_description(const std::filesystem::path& data, const std::filesystem::path& archive,
                         const std::string& instrument);

/// Whether a data directory keeps this instrument with the same banks. Nothing if it does not keep
/// the instrument at all.
std::optional<bool> keeps_same_banks(const toml::table& instrument,
                                     const std::filesystem::path& data);

/// A digest of a first description, which no reload changes. Its pixel files must have been kept.
uint64_t description_digest(const toml::table& instrument);
/// That of each instrument, by name.
std::map<std::string, uint64_t> description_digests(const toml::table& facility);

}  // namespace halvard::cluster
