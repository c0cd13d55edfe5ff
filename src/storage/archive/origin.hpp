#pragma once

#include <map>
#include <string>

#include "base/ids.hpp"
#include "storage/store/file_system.hpp"

namespace halvard::archive {

/// The log node whose directory is on an archiver's file system.
struct LogBeside {
  std::string address;
  store::Path directory;
};

/// Where an entry's body has been read in a file of that log node, which had synced it.
struct Origin {
  store::Path file;
  uint32_t position = 0;
  /// The body's checksum.
  uint64_t hash = 0;
};

/// By the entry's offset.
using Origins = std::map<Offset, Origin>;

}  // namespace halvard::archive
