#include "platform/warm_heap.hpp"

#include <unistd.h>

#include <memory>
#include <vector>

#include "platform/process_setup.hpp"

namespace halvard::shell {
namespace {

constexpr size_t kBlockBytes = size_t{4} << 20;

}  // namespace

std::jthread warm_heap(size_t bytes) {
  retain_freed_memory(bytes + kUsualFreedMemory);
  // All are taken first, so that each can be used as soon as it has been touched.
  // NOLINTBEGIN(*-avoid-c-arrays)
  std::vector<std::unique_ptr<char[]>> blocks(bytes / kBlockBytes);
  for (auto& block : blocks) block = std::make_unique_for_overwrite<char[]>(kBlockBytes);
  // NOLINTEND(*-avoid-c-arrays)
  return std::jthread([blocks = std::move(blocks)](const std::stop_token& stop) mutable {
    const auto page_bytes = static_cast<size_t>(::sysconf(_SC_PAGESIZE));
    for (auto& block : blocks) {
      if (stop.stop_requested()) return;
      volatile char* const start = block.get();
      for (size_t at = 0; at < kBlockBytes; at += page_bytes) start[at] = 0;
      block.reset();
    }
  });
}

}  // namespace halvard::shell
