#pragma once

#include <map>

#include "blobs/shelf.hpp"

namespace halvard::blobs {

/// The disk shelf's twin, for the simulator, which may lose or change `blobs` as a disk might.
class MemoryShelf : public Shelf {
 public:
  bool put(const std::string& name, const Blob& blob) override;
  std::optional<Blob> get(const std::string& name, uint64_t at_most) override;

  std::map<std::string, std::map<uint64_t, Bytes>> blobs;
};

}  // namespace halvard::blobs
