#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/codec.hpp"

namespace halvard::ingest {

/// An order that has suspended the source, and its entry.
struct Suspension {
  uint64_t id = 0;
  std::string by;
  Pulse at;
  Offset entry;
  MSGPACK_DEFINE(id, by, at, entry)
};

/// The part of a stream's state that only a source of sensors has.
struct SensorWatch {
  /// Its readings are judged by this entry of the timing stream, or a later one.
  Offset described;
  /// The description's version at its last batch that had not waited. Later batches were taken no
  /// earlier.
  uint64_t heard = 0;
  /// As in a `Record`.
  bool unwatched = false;
  /// This life follows one that died, does not resume, and has saved no batch yet.
  bool crashed = false;
  /// Windows have gone on without this life, which has not joined again.
  bool suspended = false;
  /// Its own watermark, while a suspension has put the stream's ahead of that. Readings that it
  /// stamps between the two are late.
  std::optional<Pulse> own_watermark;
  /// Those that the history of orders may still lack, oldest first.
  std::vector<Suspension> unnoted;
  MSGPACK_DEFINE(described, heard, unwatched, crashed, suspended, own_watermark, unnoted)
};

}  // namespace halvard::ingest
