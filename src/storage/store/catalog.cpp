#include "storage/store/catalog.hpp"

namespace halvard::store {
namespace {

Place place_of(Offset offset, const Slot& slot) {
  return {offset, slot.reach, slot.position, slot.length};
}

std::string series_of(const SegmentId& segment, const JournalFile& file) {
  return file.of_one_stripe ? segment.stream : "";
}

}  // namespace

void Catalog::hold(const SegmentId& segment, const JournalFile& file, const Place& place) {
  if (!files_.contains(file.number)) {
    const std::string series = series_of(segment, file);
    finish_file(series, file.of_one_stripe ? 0 : file_bytes_);
    unfinished_[series] = file.number;
  }
  FileUse& use = files_.try_emplace(file.number, FileUse{file}).first->second;
  grow(use, round_up(uint64_t{place.position} + place.length, kBlockBytes));
  use.live_bytes += place.length;
  if (!use.name.of_one_stripe) unused_bytes_ -= place.length;
  ++entries_;
  const Slot slot = slot_of(file, place);
  if (const std::optional<Slot> old = segments_[segment].put(place.offset, slot)) release(*old);
}

void Catalog::hold_all(const JournalFile& file, const Contents& contents, uint64_t bytes) {
  for (const auto& [segment, places] : contents) {
    for (const Place& place : places) hold(segment, file, place);
  }
  if (!contents.empty()) finish_file(series_of(contents.begin()->first, file), bytes);
}

void Catalog::finish_file(const std::string& series, uint64_t bytes) {
  const auto open = unfinished_.extract(series);
  if (!open) return;
  FileUse& use = files_.at(open.mapped());
  use.finished = true;
  grow(use, bytes);
  drop_if_empty(open.mapped());
}

bool Catalog::finish_if_within(const std::string& stripe, uint64_t bytes) {
  const auto open = unfinished_.find(stripe);
  if (open == unfinished_.end() || files_.at(open->second).live_bytes > bytes) return false;
  finish_file(stripe, 0);
  return true;
}

void Catalog::trim(const SegmentId& segment, Offset end) {
  const auto index = segments_.find(segment);
  if (index == segments_.end()) return;
  index->second.trim(end, [this](const Slot& slot) { release(slot); });
  if (index->second.empty()) segments_.erase(index);
}

void Catalog::erase(const SegmentId& segment, Offset offset) {
  SegmentIndex& index = segments_.at(segment);
  release(index.erase(offset));
  if (index.empty()) segments_.erase(segment);
}

const Slot* Catalog::find(const SegmentId& segment, Offset offset) const {
  const auto index = segments_.find(segment);
  return index == segments_.end() ? nullptr : index->second.find(offset);
}

std::vector<Place> Catalog::places(const SegmentId& segment, Offset from, size_t max_bytes) const {
  std::vector<Place> places;
  const Slot* const first = find(segment, from);
  size_t bytes = 0;
  for (const Slot* slot = first; slot != nullptr && slot->file == first->file;
       slot = find(segment, from + places.size())) {
    bytes += slot->length;
    if (slot != first && (bytes > max_bytes || places.size() == kMaxReadEntries)) break;
    places.push_back(place_of(from + places.size(), *slot));
  }
  return places;
}

std::optional<JournalFile> Catalog::oldest_file_under(double part, bool with_stripes) const {
  for (const auto& [number, use] : files_) {
    if (use.finished && (with_stripes || !use.name.of_one_stripe) &&
        static_cast<double>(use.live_bytes) < part * static_cast<double>(use.size))
      return use.name;
  }
  return std::nullopt;
}

Contents Catalog::contents_of(const JournalFile& file) const {
  Contents contents;
  for (const auto& segment : segments_) {
    segment.second.for_each([&](Offset offset, const Slot& slot) {
      if (slot.file == file.number) contents[segment.first].push_back(place_of(offset, slot));
    });
  }
  return contents;
}

void Catalog::grow(FileUse& use, uint64_t size) {
  if (size <= use.size) return;
  if (!use.name.of_one_stripe) unused_bytes_ += size - use.size;
  used_bytes_ += size - std::exchange(use.size, size);
}

void Catalog::release(const Slot& slot) {
  --entries_;
  FileUse& use = files_.at(slot.file);
  use.live_bytes -= slot.length;
  if (!use.name.of_one_stripe) unused_bytes_ += slot.length;
  if (use.finished) drop_if_empty(slot.file);
}

void Catalog::drop_if_empty(uint32_t number) {
  const FileUse use = files_.at(number);
  if (use.live_bytes > 0) return;
  used_bytes_ -= use.size;
  if (!use.name.of_one_stripe) unused_bytes_ -= use.size;
  files_.erase(number);
  on_empty_(use.name);
}

}  // namespace halvard::store
