#include "pieces/disk_blocks.hpp"

#include <ranges>

#include "compute/events/blocks.hpp"
#include "formats/log_slicing.hpp"
#include "storage/archive/directory.hpp"

namespace halvard::pieces {
namespace {

void add_blocks(std::set<uint64_t>& blocks, const log::Entry& entry) {
  if (entry.block_ends.empty()) return;
  for (const uint64_t block : checksums_of(entry.body)) blocks.insert(block);
}

}  // namespace

std::vector<uint64_t> checksums_of(const Bytes& blocks) {
  std::vector<uint64_t> checksums;
  const std::vector<uint32_t> ends = events::index_blocks(blocks.span()).value().ends;
  for (uint32_t block = 0; block < ends.size(); ++block) {
    checksums.push_back(checksum(log::blocks_between(blocks, ends, block, block + 1).span()));
  }
  return checksums;
}

std::set<uint64_t> blocks_in_log(const sim::Disk& disk) {
  std::set<uint64_t> blocks;
  for (const auto& [segment, entries] : disk.contents.entries) {
    for (const auto& [offset, entry] : entries) {
      if (disk.holds(segment, offset)) add_blocks(blocks, entry);
    }
  }
  return blocks;
}

std::set<uint64_t> blocks_in_archive(sim::MemoryFileSystem& disk, const log::Roster& roster) {
  std::set<uint64_t> blocks;
  const auto streams = std::views::keys(roster.keepers);
  const auto directory = archive::open_directory(disk.after_power_cut(0), "archive",
                                                 {streams.begin(), streams.end()}, {});
  for (const auto& [name, files] : directory->streams.now()) {
    for (const store::OffsetRange& range : files->held()) {
      for (Offset next = range.begin; next < range.end;) {
        const std::vector<log::Entry> entries = files->read(next, size_t{1} << 20);
        for (const log::Entry& entry : entries) add_blocks(blocks, entry);
        next = entries.empty() ? next + 1 : entries.back().end();
      }
    }
  }
  return blocks;
}

}  // namespace halvard::pieces
