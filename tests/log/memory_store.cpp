#include "log/memory_store.hpp"

#include <utility>

#include "formats/log_slicing.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::sim {

bool Disk::holds(const store::SegmentId& segment, Offset offset) const {
  const auto found = contents.entries.find(segment);
  return found != contents.entries.end() && found->second.contains(offset) &&
         !contents.damaged.contains({segment, offset});
}

// Half the time it picks a segment's newest entry, where damage does most harm.
bool Disk::damage(uint64_t random) {
  if (contents.entries.empty()) return false;
  const auto pick = [&](auto first, size_t count) {
    return std::next(first, static_cast<ptrdiff_t>(std::exchange(random, random / count) % count));
  };
  const auto& [segment, entries] = *pick(contents.entries.begin(), contents.entries.size());
  const bool newest = std::exchange(random, random / 2) % 2 == 0;
  contents.damaged.emplace(segment, pick(entries.rbegin(), newest ? 1 : entries.size())->first);
  return true;
}

MemoryStore::MemoryStore(Env& env, Disk& disk)
    : env_(env), disk_(disk), notes_(disk.contents.notes) {
  for (const auto& [segment, entries] : disk_.contents.entries) index(segment);
}

MemoryStore::~MemoryStore() {
  if (failed_ || disk_.space == store::Space::kFull) return;
  for (const Write& write : unsynced_) {
    if (env_.random() % 3 == 0) keep(write.segment, write.entry);
  }
}

Duration MemoryStore::delay(Duration least, Duration most) {
  const auto span = static_cast<uint64_t>((most + disk_.slowness - least).count());
  return least + Duration(static_cast<int64_t>(env_.random() % span));
}

void MemoryStore::append(const store::SegmentId& segment, log::Entry entry,
                         std::function<void(store::WriteStatus)> done) {
  unsynced_bytes_ += log::weight(entry);
  unsynced_.push_back({segment, std::move(entry), std::move(done)});
  start_sync();
}

void MemoryStore::start_sync() {
  if (sync_.waiting() || unsynced_.empty()) return;
  sync_ = env_.after(delay(500us, 3ms), [this, writes = unsynced_.size()] { finish_sync(writes); });
}

void MemoryStore::finish_sync(size_t writes) {
  if (std::exchange(disk_.fail_next_sync, false)) {
    failed_ = true;
    ++disk_.failed_syncs;
  }
  store::WriteStatus status = store::WriteStatus::kSynced;
  if (disk_.space == store::Space::kFull) {
    status = store::WriteStatus::kFull;
    ++disk_.refused_writes;
  }
  if (failed_) status = store::WriteStatus::kFailed;

  std::vector<Write> finished;
  for (; writes > 0; --writes) {
    Write& write = finished.emplace_back(std::move(unsynced_.front()));
    unsynced_.pop_front();
    unsynced_bytes_ -= log::weight(write.entry);
    if (status == store::WriteStatus::kSynced) keep(write.segment, write.entry);
  }
  for (const Write& write : finished) write.done(status);
  start_sync();
}

void MemoryStore::keep(const store::SegmentId& segment, const log::Entry& entry) {
  const auto [kept, is_new] = disk_.contents.entries[segment].try_emplace(entry.offset);
  held_bytes_[segment] += log::weight(entry) - (is_new ? 0 : log::weight(kept->second));
  kept->second = entry;
  disk_.contents.damaged.erase({segment, entry.offset});
  log::insert(held_[segment], entry.offset);
}

void MemoryStore::index(const store::SegmentId& segment) {
  held_.erase(segment);
  const auto found = disk_.contents.entries.find(segment);
  held_bytes_.erase(segment);
  for (const auto& [offset, entry] : found->second) {
    log::insert(held_[segment], offset);
    held_bytes_[segment] += log::weight(entry);
  }
}

Pending MemoryStore::read(const store::SegmentId& segment, Offset from, size_t max_bytes,
                          std::function<void(std::vector<log::Entry>)> done) {
  return env_.after(delay(5us, 100us), [this, segment, from, max_bytes, done = std::move(done)] {
    done(read_now(segment, from, max_bytes));
  });
}

std::vector<log::Entry> MemoryStore::read_now(const store::SegmentId& segment, Offset from,
                                              size_t max_bytes) {
  std::vector<log::Entry> read;
  size_t bytes = 0;
  for (Offset offset = from; bytes < max_bytes && disk_.holds(segment, offset); ++offset) {
    bytes += log::weight(read.emplace_back(disk_.contents.entries[segment][offset]));
  }
  if (read.empty() && disk_.contents.damaged.erase({segment, from}) != 0) {
    ++disk_.damaged_reads;
    auto& entries = disk_.contents.entries[segment];
    entries.erase(from);
    index(segment);
    if (entries.empty()) disk_.contents.entries.erase(segment);
  }
  return read;
}

std::optional<store::Whereabouts> MemoryStore::share(const store::SegmentId& segment,
                                                     Offset offset) {
  if (!disk_.shared_files || !log::contains(held(segment), offset)) return std::nullopt;
  const std::shared_ptr<store::FileSystem> files = disk_.shared_files();
  const store::Path directory = Disk::kSharedDirectory;
  if (shared_.empty()) {
    for (const std::string& name : files->list(directory)) files->remove(directory / name);
  }
  std::deque<SharedFile>& own = shared_[segment];
  if (own.empty() || env_.random() % 32 == 0) own.push_back({{0, env_.random(), true}});
  SharedFile& shared = own.back();
  log::Entry entry = disk_.contents.entries[segment][offset];
  if (!disk_.holds(segment, offset)) entry.body = Bytes(std::vector<uint8_t>(entry.body.size()));
  const Rope payload = encode_rope(store::StoredEntry{segment, entry});
  store::Batch batch;
  batch.start(shared.name.salt, shared.bytes);
  const store::Place place = store::place_of(entry, batch.add(payload), payload);
  const auto file = files->open(directory / shared.name.name(), store::FileSystem::Mode::kWrite);
  batch.write_to(*file);
  file->sync();
  if (std::exchange(shared.bytes, batch.end()) == 0) files->sync_directory(directory);
  shared.end = std::max(shared.end, offset + 1);
  return store::Whereabouts{0, shared.name.salt, place.position, place.length};
}

std::vector<store::SegmentId> MemoryStore::segments() const {
  std::vector<store::SegmentId> segments;
  segments.reserve(held_.size());
  for (const auto& [segment, ranges] : held_) segments.push_back(segment);
  return segments;
}

std::vector<store::OffsetRange> MemoryStore::held(const store::SegmentId& segment) const {
  const auto found = held_.find(segment);
  return found == held_.end() ? log::Ranges{} : found->second;
}

std::optional<Offset> MemoryStore::seek(const store::SegmentId& segment, Pulse pulse) const {
  const auto found = disk_.contents.entries.find(segment);
  if (found == disk_.contents.entries.end()) return std::nullopt;
  for (const auto& [offset, entry] : found->second) {
    if (entry.reach > pulse) return offset;
  }
  return std::nullopt;
}

void MemoryStore::trim(const store::SegmentId& segment, Offset end) {
  const auto found = disk_.contents.entries.find(segment);
  if (found == disk_.contents.entries.end() || found->second.begin()->first >= end) return;
  disk_.contents.notes = notes_;
  if (const auto own = shared_.find(segment); own != shared_.end()) {
    for (auto& files = own->second; !files.empty() && files.front().end <= end; files.pop_front()) {
      disk_.shared_files()->remove(Disk::kSharedDirectory / store::Path(files.front().name.name()));
    }
  }
  auto& entries = found->second;
  entries.erase(entries.begin(), entries.lower_bound(end));
  std::erase_if(disk_.contents.damaged,
                [&](const auto& place) { return place.first == segment && place.second < end; });
  index(segment);
  if (entries.empty()) disk_.contents.entries.erase(found);
}

void MemoryStore::set_note(const std::string& key, Bytes value) {
  notes_[key] = std::move(value);
  if (save_notes_.waiting()) return;
  save_notes_ = env_.after(delay(1ms, 50ms), [this] { disk_.contents.notes = notes_; });
}

// One sync for the file, and one for its name.
void MemoryStore::sync_notes(const std::function<void(store::WriteStatus)>& done) {
  std::erase_if(note_syncs_, std::not_fn(&Pending::waiting));
  note_syncs_.push_back(env_.after(delay(500us, 3ms) + delay(500us, 3ms), [this, done] {
    if (failed_) return done(store::WriteStatus::kFailed);
    if (disk_.space == store::Space::kFull) return done(store::WriteStatus::kFull);
    disk_.contents.notes = notes_;
    done(store::WriteStatus::kSynced);
  }));
}

uint64_t MemoryStore::used_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [segment, held] : held_bytes_) bytes += held;
  return bytes;
}

uint64_t MemoryStore::free_bytes() const {
  if (disk_.space != store::Space::kPlenty) return 0;
  return disk_.size_bytes - std::min(disk_.size_bytes, used_bytes());
}

}  // namespace halvard::sim
