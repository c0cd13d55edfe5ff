#pragma once

#include <optional>

#include "base/codec.hpp"
#include "storage/store/file_system.hpp"

namespace halvard::archive {

/// Where an entry's body lies in a `TakenFile`.
struct BodyPlace {
  uint32_t position = 0;
  /// 0 if the entry's own record has its body.
  uint32_t length = 0;
  uint64_t hash = 0;
  MSGPACK_DEFINE(position, length, hash)

  uint64_t end() const { return uint64_t{position} + length; }
};

/// The stretches of whole blocks that hold these bodies, in order, each by its beginning and end.
std::vector<std::pair<uint64_t, uint64_t>> blocks_of(std::vector<BodyPlace> bodies);

/// A file of pieces that a chunk has taken over from the log node on its disk. The two share it
/// until the log node gives up its own name for it. Till then that appends to it, and nobody
/// changes what is in it. Every method blocks, and throws `std::system_error`.
class TakenFile {
 public:
  TakenFile(store::FileSystem& files, store::Path path) : files_(files), path_(std::move(path)) {}

  /// Gives the log node's file this name too. It returns false if that file is gone or on another
  /// file system, or has a third name: no two archives may count the same bytes as their copies.
  [[nodiscard]] bool take(const store::Path& logs_file) const;
  /// Stops before the first that is missing or damaged.
  std::vector<Bytes> read(std::span<const BodyPlace> bodies) const;
  /// Nothing if it cannot be opened.
  std::optional<uint64_t> size() const;
  /// Makes a synced file with only these bodies, in the same places, and reads them back.
  void copy_to(const store::Path& path, std::span<const BodyPlace> bodies) const;
  /// Cuts off what lies past `end`. It returns false, and does nothing, while the file is shared.
  [[nodiscard]] bool cut_at(uint64_t end) const;

 private:
  store::FileSystem& files_;
  store::Path path_;
};

}  // namespace halvard::archive
