#pragma once

// A host's data directory, and each process's directory in it, has a file `identity` with one line
// that says whose it is.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace halvard::cluster {

inline constexpr const char* kLabelFile = "identity";

struct Label {
  uint64_t cluster = 0;
  /// A host's name, or a process's.
  std::string owner;
  /// For a host, how often its processes' places have changed. For a process, a random number that
  /// is drawn at each start.
  uint64_t serial = 0;
  bool operator==(const Label&) const = default;
};

/// Nothing if the directory has none, or a damaged one.
std::optional<Label> read_label(const std::filesystem::path& directory);
/// Throws `Error`.
void write_label(const std::filesystem::path& directory, const Label& label);

}  // namespace halvard::cluster
