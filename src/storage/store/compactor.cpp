#include "storage/store/compactor.hpp"

#include <algorithm>

namespace halvard::store {
namespace {

/// A file is thin once less than this part of it is still held.
constexpr double kThinPart = 1.0 / 32;
/// A thin file is usually about to be trimmed away. Its entries are moved if it lasts this long.
constexpr Duration kThinPatience = 2s;
constexpr size_t kStepBytes = size_t{1} << 20;

}  // namespace

std::optional<JournalFile> Compactor::choose_file(bool short_of_room) {
  if (catalog_.unused_bytes() > most_unused_bytes_) return catalog_.oldest_file_under(0.5, false);
  const Instant now = std::chrono::steady_clock::now();
  if (!short_of_room && now < next_look_) return std::nullopt;
  const std::optional<JournalFile> file = catalog_.oldest_file_under(kThinPart, short_of_room);
  if (file && (short_of_room || file->number <= seen_thin_)) return file;
  seen_thin_ = file ? file->number : 0;
  next_look_ = now + kThinPatience;
  return std::nullopt;
}

void Compactor::advance(bool short_of_room) {
  while (under_way_ == 0) {
    if (unread_.empty()) {
      const std::optional<JournalFile> file = choose_file(short_of_room);
      if (!file) return;
      file_ = *file;
      unread_ = catalog_.contents_of(file_);
      if (unread_.empty()) return;
    }
    const SegmentId segment = unread_.begin()->first;
    std::vector<Place>& rest = unread_.begin()->second;
    std::erase_if(rest, [&](const Place& place) {
      return !catalog_.lies_at(segment, place.offset, slot_of(file_, place));
    });
    const auto end = std::ranges::find_if(rest, [bytes = size_t{0}](const Place& place) mutable {
      return std::exchange(bytes, bytes + place.length) >= kStepBytes;
    });
    const std::vector<Place> places(rest.begin(), end);
    rest.erase(rest.begin(), end);
    if (rest.empty()) unread_.erase(segment);
    if (places.empty()) continue;
    under_way_ = 1;
    reader_.load(segment, places, [this, segment, places](std::vector<log::Entry> entries) {
      under_way_ = entries.size();
      for (size_t entry = 0; entry < entries.size(); ++entry) {
        rewrite_({segment, std::move(entries[entry])}, slot_of(file_, places[entry]));
      }
    });
  }
}

}  // namespace halvard::store
