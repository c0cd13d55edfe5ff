#pragma once

#include <memory>
#include <optional>
#include <string>

#include "storage/blobs/client.hpp"
#include "storage/store/file_system.hpp"

namespace halvard::blobs {

/// A blob store keeps the highest versions of each name, and this many.
inline constexpr size_t kKeptVersions = 4;
/// A blob store with this many names refuses new ones.
inline constexpr size_t kMaxNames = 65536;

/// Where a log node keeps blobs. Calls block, and come from one thread at a time.
class BlobStore {
 public:
  virtual ~BlobStore() = default;

  /// Returns whether it now holds that version.
  [[nodiscard]] virtual bool put(const std::string& name, const Blob& blob) = 0;
  /// The highest intact version up to `at_most`.
  virtual std::optional<Blob> get(const std::string& name, uint64_t at_most) = 0;
  /// The highest version, whose data it need not read or give.
  virtual std::optional<Blob> newest(const std::string& name) { return get(name, UINT64_MAX); }
};

/// A power cut may lose the last few seconds' blobs. Throws `Error` if it cannot make `directory`.
std::shared_ptr<BlobStore> open_disk_blob_store(
    const store::Path& directory,
    std::shared_ptr<store::FileSystem> file_system = store::local_file_system());

}  // namespace halvard::blobs
