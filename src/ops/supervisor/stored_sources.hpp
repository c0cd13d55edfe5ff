#pragma once

#include <map>
#include <string>

#include "base/ids.hpp"
#include "cluster/access/cluster.hpp"

namespace halvard::cluster {

/// What the last entry of a copy of a source's stream says.
struct StoredSource {
  Epoch epoch{};
  Offset offset;
  /// The other two are false if it is not.
  bool is_readable = false;
  /// Whether the source has signed off, or has never joined.
  bool holds_nothing = false;
  /// Entries have been dated for as long as sources have spoken `source::kProtocol`.
  bool is_dated = false;

  /// Whether this is the one to go by.
  bool supersedes(const StoredSource& other) const {
    return std::tie(epoch, offset, is_readable) >
           std::tie(other.epoch, other.offset, other.is_readable);
  }
  MSGPACK_DEFINE(epoch, offset, is_readable, holds_nothing, is_dated)
};

/// By "SOURCE of INSTRUMENT".
using StoredSources = std::map<std::string, StoredSource>;

/// The newest that a stopped host's log nodes hold. Other hosts may have later ones. This changes
/// no file.
StoredSources stored_sources(const Cluster& cluster);

}  // namespace halvard::cluster
