#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/ids.hpp"
#include "storage/store/file_system.hpp"
#include "storage/store/store.hpp"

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

/// What a feed knows of entries that are in the log node's files.
struct Leads {
  Origins read;
  /// Where the log node says that others lie, in its `directory`.
  std::map<Offset, store::Whereabouts> unread;
  store::Path directory;

  /// Gives those of the entries in `range`, and forgets all before its end.
  Leads take(store::OffsetRange range);
};

/// The body of the record at `where`, and its origin, if it has that checksum. `bytes` are of the
/// file `path`, from `start` on.
std::optional<std::pair<Bytes, Origin>> find_body(const store::Path& path, const Bytes& bytes,
                                                  uint64_t start, const store::Whereabouts& where,
                                                  uint64_t hash);

/// Reads the unread ones, and leaves out those whose files do not have the entry's body intact.
/// Blocks.
Origins origins_of(std::span<const log::Entry> entries, Leads leads, store::FileSystem& files);

}  // namespace halvard::archive
