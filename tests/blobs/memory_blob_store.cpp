#include "blobs/memory_blob_store.hpp"

namespace halvard::blobs {

bool MemoryBlobStore::put(const std::string& name, const Blob& blob) {
  if (blobs.size() >= kMaxNames && !blobs.contains(name)) return false;
  auto& versions = blobs[name];
  versions[blob.version] = blob.data;
  if (versions.size() > kKeptVersions) versions.erase(versions.begin());
  return versions.contains(blob.version);
}

std::optional<Blob> MemoryBlobStore::get(const std::string& name, uint64_t at_most) {
  const auto versions = blobs.find(name);
  if (versions == blobs.end()) return std::nullopt;
  auto above = versions->second.upper_bound(at_most);
  if (above == versions->second.begin()) return std::nullopt;
  --above;
  return Blob{above->first, above->second};
}

}  // namespace halvard::blobs
