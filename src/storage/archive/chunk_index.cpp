#include "storage/archive/chunk_index.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"

namespace halvard::archive {

std::optional<Extent> ChunkIndex::extent_from(Offset offset) const {
  const auto part = parts_.upper_bound(offset);
  if (part == parts_.end()) return std::nullopt;
  return Extent{{part->second.begin, part->first}, chunks_.at(part->second.chunk)};
}

std::vector<Extent> ChunkIndex::extents_in(OffsetRange offsets) const {
  std::vector<Extent> found;
  for (auto extent = extent_from(offsets.begin); extent && extent->offsets.begin < offsets.end;
       extent = extent_from(extent->offsets.end)) {
    found.push_back(*extent);
  }
  return found;
}

std::optional<Chunk> ChunkIndex::chunk_for(Pulse pulse) const {
  if (chunks_.empty()) return std::nullopt;
  auto chunk = std::prev(chunks_.end());
  while (chunk != chunks_.begin() && chunk->second.reach > pulse) --chunk;
  return chunk->second;
}

bool ChunkIndex::is_overlapped(const Chunk& chunk) const {
  return std::any_of(
      chunks_.begin(), chunks_.lower_bound({chunk.offsets.end, 0}), [&](const auto& other) {
        return other.second.offsets.end > chunk.offsets.begin && other.first != chunk.key();
      });
}

void ChunkIndex::cut_out(OffsetRange offsets) {
  for (const Extent& extent : extents_in(offsets)) {
    parts_.erase(extent.offsets.end);
    for (const auto [begin, end] : log::gaps({offsets}, extent.offsets)) {
      parts_[end] = {begin, extent.chunk.key()};
    }
  }
}

std::vector<Chunk> ChunkIndex::add(const Chunk& chunk, OffsetRange offsets) {
  Chunk& known = chunks_[chunk.key()];
  bytes_ += chunk.all_bytes() - known.all_bytes();
  known = chunk;
  if (offsets.begin >= offsets.end) return {};

  std::vector<Chunk> rivals{chunk};
  log::Ranges outranked;
  for (const Extent& extent : extents_in(offsets)) {
    rivals.push_back(extent.chunk);
    if (extent.chunk.number > chunk.number) outranked.push_back(extent.offsets);
  }
  for (auto [begin, end] : log::gaps(outranked, offsets)) {
    cut_out({begin, end});
    const auto before = parts_.find(begin);
    if (before != parts_.end() && before->second.chunk == chunk.key()) {
      begin = parts_.extract(before).mapped().begin;
    }
    parts_[end] = {begin, chunk.key()};
  }
  held_ = log::in_either(held_, {offsets});
  for (const Chunk::Key& key : std::exchange(with_holes_, {})) rivals.push_back(chunks_.at(key));
  // One that is only unreadable may be the last copy, and stays.
  std::erase_if(rivals, [this](const Chunk& rival) {
    if (log::gaps(held_, rival.offsets).empty()) return !forget_if_unused(rival);
    with_holes_.insert(rival.key());
    return true;
  });
  return rivals;
}

void ChunkIndex::drop(OffsetRange offsets) {
  for (const Extent& extent : extents_in(offsets)) with_holes_.insert(extent.chunk.key());
  cut_out(offsets);
  held_ = log::without(held_, {offsets});
}

bool ChunkIndex::forget_if_unused(const Chunk& chunk) {
  const auto known = chunks_.find(chunk.key());
  const auto its_own = [&](const Extent& extent) { return extent.chunk.key() == chunk.key(); };
  if (known == chunks_.end() || std::ranges::any_of(extents_in(known->second.offsets), its_own)) {
    return false;
  }
  bytes_ -= known->second.all_bytes();
  with_holes_.erase(known->first);
  chunks_.erase(known);
  HALVARD_CHECK(!chunks_.empty() || bytes_ == 0);
  return true;
}

}  // namespace halvard::archive
