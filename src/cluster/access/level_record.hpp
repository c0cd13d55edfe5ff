#pragma once

// A host's data directory, and each process's directory in it, has a file `format.level` that says
// which level is in force. Levels only rise, so the highest record anywhere in a cluster is right,
// and no agreement is needed, nor etcd.

#include <filesystem>
#include <optional>
#include <string>

#include "base/codec.hpp"
#include "base/levels.hpp"

namespace halvard::cluster {

struct LevelRecord {
  /// 0 if none is recorded.
  Level level = 0;
  /// Who gave the order. Empty for the level at which the cluster was started.
  std::string by;
  int64_t time_ns = 0;
  MSGPACK_DEFINE(level, by, time_ns)

  /// Such as "ann raised the format level to 3 on 2027-03-02 04:11:09 UTC".
  std::string sentence() const;
};

/// Level 0 if the directory has none, or a damaged one.
LevelRecord read_level(const std::filesystem::path& directory);
/// Does nothing unless it is higher than the directory's. Throws `Error`.
void raise_level(const std::filesystem::path& directory, const LevelRecord& record);

/// Why a program with these levels cannot read what is written under that record, if it cannot.
std::optional<std::string> why_too_old(Levels levels, const LevelRecord& record);

}  // namespace halvard::cluster
