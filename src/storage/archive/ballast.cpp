#include "storage/archive/ballast.hpp"

#include <algorithm>
#include <system_error>

#include "storage/store/left_to_others.hpp"

namespace halvard::archive {
namespace {

/// It never takes a disk's last blocks.
constexpr uint64_t kLeftFreeBytes = uint64_t{256} << 10;

}  // namespace

store::File& Ballast::file() {
  if (!file_) {
    const store::Path path = directory_ / "ballast";
    std::unique_ptr<store::File> opened = files_->open(path, store::FileSystem::Mode::kWrite);
    files_->remove(path);
    file_ = std::move(opened);
  }
  return *file_;
}

void Ballast::grow(uint64_t bytes) {
  try {
    const uint64_t free = files_->free_bytes(directory_);
    const uint64_t held = file().size();
    const auto leaving = [&](uint64_t left) { return held + free - std::min(free, left); };
    uint64_t most = leaving(store::kLeftToOthersBytes);
    if (released_) {
      const uint64_t left = std::max(released_->free_before, kLeftFreeBytes);
      most = std::max(most, std::min(released_->bytes, leaving(left)));
    }
    if (std::min(bytes, most) > held) file().reserve(std::min(bytes, most));
    if (released_ && bytes > 0 && most >= std::min(bytes, released_->bytes)) released_.reset();
  } catch (const std::system_error&) {
    // If the disk is not just full, `try_write` will say so.
    return;
  }
}

void Ballast::release() {
  const std::unique_ptr<store::File> closing = std::move(file_);
  if (closing && !released_) released_ = {closing->size(), files_->free_bytes(directory_)};
}

void Ballast::try_write() {
  const std::shared_ptr<uint8_t> block = store::allocate_blocks(store::kBlockBytes);
  std::fill_n(block.get(), store::kBlockBytes, 0);
  file().write(0, {block.get(), store::kBlockBytes});
  file().sync();
}

}  // namespace halvard::archive
