#pragma once

#include <map>

#include "storage/blobs/blob_store.hpp"

namespace halvard::blobs {

/// The disk blob store's twin, for the simulator, which may lose or change `blobs` as a disk might.
class MemoryBlobStore : public BlobStore {
 public:
  bool put(const std::string& name, const Blob& blob) override;
  std::optional<Blob> get(const std::string& name, uint64_t at_most) override;

  std::map<std::string, std::map<uint64_t, Bytes>> blobs;
};

}  // namespace halvard::blobs
