#include "archive/stream_files.hpp"

#include <algorithm>
#include <charconv>
#include <set>
#include <system_error>

#include "base/check.hpp"

namespace halvard::archive {
namespace {

using Mode = FileSystem::Mode;
using store::Place;

constexpr size_t kKeptTables = 8;
/// One write or read-back is about this large at most, so that a log node on the same disk never
/// waits long.
constexpr size_t kBatchBytes = size_t{2} << 20;
/// On a crowded disk each request waits about as long whatever its size, so a backlog takes these.
constexpr size_t kHurriedBatchBytes = size_t{12} << 20;

std::string data_name(Offset begin) {
  return fmt::format("{:015}.entries", begin);
}

std::string table_name(const Chunk& chunk) {
  return fmt::format("{:015}-{}-{}-{}.table", chunk.offsets.begin, chunk.offsets.end,
                     chunk.reach.value, chunk.bytes);
}

/// Takes as many numbers as a name has. The caller checks them by making the name again.
Chunk parse_name(std::string_view name) {
  Chunk chunk;
  const char* next = name.data();
  const char* const end = next + name.size();
  for (uint64_t* number :
       {&chunk.offsets.begin.value, &chunk.offsets.end.value, &chunk.reach.value, &chunk.bytes}) {
    next = std::from_chars(next, end, *number).ptr;
    if (next != end) ++next;
  }
  return chunk;
}

/// The places of consecutive entries from `from`, up to about `max_bytes`.
std::span<const Place> select(std::span<const Place> table, Offset from, size_t max_bytes,
                              Offset end = Offset::max()) {
  const auto first = std::ranges::lower_bound(table, from, {}, &Place::offset);
  auto last = first;
  for (size_t bytes = 0; last != table.end() && last->offset == from && from < end;
       ++last, ++from) {
    bytes += last->length;
    if (last != first && bytes > max_bytes) break;
  }
  return {first, last};
}

/// `more` begins no earlier than any of `ranges`.
void extend(std::vector<OffsetRange>& ranges, OffsetRange more) {
  if (ranges.empty() || ranges.back().end < more.begin) ranges.push_back(more);
  ranges.back().end = std::max(ranges.back().end, more.end);
}

}  // namespace

std::vector<std::string> streams_of(const Instrument& instrument) {
  std::vector<std::string> streams;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    streams.push_back(instrument.stream_of(source));
  }
  streams.push_back(instrument.frame_stream());
  streams.push_back(instrument.catalogue_stream());
  return streams;
}

StreamFiles::StreamFiles(std::shared_ptr<FileSystem> files, Path directory, Mode mode,
                         Limits limits)
    : files_(std::move(files)), directory_(std::move(directory)), limits_(limits) {
  if (mode == Mode::kWrite) files_->make_directory(directory_);
  std::set<Offset> begins;
  for (const std::string& name : files_->list(directory_)) {
    const Chunk chunk = parse_name(name);
    if (name == data_name(chunk.offsets.begin)) begins.insert(chunk.offsets.begin);
    if (name == table_name(chunk)) chunks_[chunk.offsets.begin] = chunk;
    if (mode == Mode::kWrite && name.ends_with(".new")) files_->remove(directory_ / name);
  }
  std::erase_if(chunks_, [&](const auto& item) { return !begins.contains(item.first); });
  for (const Offset begin : begins) {
    if (!chunks_.contains(begin)) recover(begin, mode);
  }
  for (const auto& [begin, chunk] : chunks_) bytes_ += chunk.bytes;
}

/// The chunk ends at its first missing entry, so that the archiver fetches the rest again. Entries
/// behind the damage stay in the table, in case the log no longer has them.
void StreamFiles::recover(Offset begin, Mode mode) {
  const auto table = std::make_shared<const Table>(scan(begin));
  if (table->empty()) {
    if (mode == Mode::kWrite) files_->remove(data_path(begin));
    return;
  }
  const std::unique_ptr<store::File> file = files_->open(data_path(begin), mode);
  const Chunk chunk{
      {begin, begin + select(*table, begin, SIZE_MAX).size()}, table->front().reach, file->size()};
  if (mode == Mode::kWrite) {
    file->sync();
    store::save_record(*files_, table_path(chunk), encode_rope(*table));
    files_->sync_directory(directory_);
  }
  chunks_[begin] = chunk;
  if (tables_.size() < kKeptTables) tables_.emplace_back(begin, table);
}

Path StreamFiles::data_path(Offset begin) const {
  return directory_ / data_name(begin);
}

Path StreamFiles::table_path(const Chunk& chunk) const {
  return directory_ / table_name(chunk);
}

/// A chunk that is copied to another stream's directory, or renamed, fails its checksums.
uint64_t StreamFiles::salt_of(Offset begin) const {
  const Path name = directory_.parent_path().filename() / directory_.filename() / data_name(begin);
  return checksum(Bytes::copy_of(name.string()).span());
}

std::optional<Chunk> StreamFiles::chunk_from(Offset offset) const {
  const std::lock_guard lock(mutex_);
  const auto found = chunks_.lower_bound(offset);
  return found == chunks_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<Chunk> StreamFiles::last_chunk() const {
  return chunk_at(Offset::max());
}

std::vector<OffsetRange> StreamFiles::held() const {
  const std::lock_guard lock(mutex_);
  if (!held_) {
    held_.emplace();
    for (const auto& [begin, chunk] : chunks_) extend(*held_, chunk.offsets);
  }
  return *held_;
}

Offset StreamFiles::end() const {
  const std::lock_guard lock(mutex_);
  return chunks_.empty() ? Offset{} : chunks_.rbegin()->second.offsets.end;
}

uint64_t StreamFiles::bytes() const {
  const std::lock_guard lock(mutex_);
  return bytes_;
}

std::optional<Chunk> StreamFiles::chunk_for(Pulse pulse) const {
  const std::lock_guard lock(mutex_);
  if (chunks_.empty()) return std::nullopt;
  auto chunk = std::prev(chunks_.end());
  while (chunk != chunks_.begin() && chunk->second.reach > pulse) --chunk;
  return chunk->second;
}

StreamFiles::Table StreamFiles::scan(Offset begin) const {
  Table table;
  const std::unique_ptr<store::File> file = files_->open(data_path(begin), Mode::kRead);
  store::scan_records(file->read(0, file->size()), salt_of(begin),
                      [&](uint64_t position, const Bytes& payload) {
                        if (const std::optional<log::Entry> entry = decode<log::Entry>(payload)) {
                          table.push_back(store::place_of(*entry, position, {payload}));
                        }
                      });
  return table;
}

std::shared_ptr<const StreamFiles::Table> StreamFiles::table_in_memory(Offset begin) const {
  const std::lock_guard lock(mutex_);
  if (open_table_ && open_table_->front().offset == begin) return open_table_;
  for (const auto& [first, table] : tables_) {
    if (first == begin) return table;
  }
  return nullptr;
}

std::shared_ptr<const StreamFiles::Table> StreamFiles::table_of(const Chunk& chunk) {
  const Offset begin = chunk.offsets.begin;
  if (std::shared_ptr<const Table> kept = table_in_memory(begin)) return kept;
  std::optional<Table> loaded = store::load_value<Table>(*files_, table_path(chunk));
  auto table = std::make_shared<const Table>(loaded ? std::move(*loaded) : scan(begin));
  const std::lock_guard lock(mutex_);
  tables_.emplace_front(begin, table);
  if (tables_.size() > kKeptTables) tables_.pop_back();
  return table;
}

std::optional<Chunk> StreamFiles::chunk_at(Offset offset) const {
  const std::lock_guard lock(mutex_);
  const auto next = chunks_.upper_bound(offset);
  return next == chunks_.begin() ? std::nullopt : std::optional(std::prev(next)->second);
}

std::vector<log::Entry> StreamFiles::read(Offset from, size_t max_bytes, Offset end) {
  const std::optional<Chunk> chunk = chunk_at(from);
  if (!chunk) return {};
  try {
    return read_places(chunk->offsets.begin, select(*table_of(*chunk), from, max_bytes, end));
  } catch (const std::system_error&) {
    return {};
  }
}

std::optional<Offset> StreamFiles::last_within(Pulse pulse) {
  const std::optional<Chunk> chunk = chunk_for(pulse);
  if (!chunk) return std::nullopt;
  const std::shared_ptr<const Table> table = table_of(*chunk);
  const auto beyond = std::ranges::upper_bound(*table, pulse, {}, &Place::reach);
  return beyond == table->begin() ? std::nullopt : std::optional(std::prev(beyond)->offset);
}

std::optional<Offset> StreamFiles::seek(Pulse pulse) const {
  const std::optional<Chunk> chunk = chunk_for(pulse);
  if (!chunk) return std::nullopt;
  const auto [begin, end] = chunk->offsets;
  if (chunk->reach > pulse) return begin;
  const std::shared_ptr<const Table> table = table_in_memory(begin);
  if (!table) return begin + 1;
  // It stays within the chunk, so that a reader of a deleted run learns which entry is gone.
  const auto beyond = std::ranges::upper_bound(*table, pulse, {}, &Place::reach);
  const Offset exact = beyond == table->end() ? end : beyond->offset;
  return std::max(begin + 2, std::min(exact + 1, end)) - 1;
}

std::vector<log::Entry> StreamFiles::read_places(Offset begin,
                                                 std::span<const Place> places) const {
  std::vector<log::Entry> entries;
  store::read_records(*files_->open(data_path(begin), Mode::kRead), salt_of(begin), places,
                      [&](const Place& place, const Bytes& payload) {
                        std::optional<log::Entry> entry = decode<log::Entry>(payload);
                        if (!entry || entry->offset != place.offset) return false;
                        entries.push_back(std::move(*entry));
                        return true;
                      });
  return entries;
}

size_t StreamFiles::batch_bytes() const {
  return hurried_ ? kHurriedBatchBytes : kBatchBytes;
}

/// Writes the first few of `entries`, and takes them off.
void StreamFiles::write_batch(Draft& draft, std::span<const log::Entry>& entries) const {
  thread_local store::Batch batch;
  batch.start(salt_of(draft.chunk.offsets.begin), draft.chunk.bytes);
  do {
    const Rope payload = encode_rope(entries.front());
    draft.table.push_back(store::place_of(entries.front(), batch.add(payload), payload));
    entries = entries.subspan(1);
  } while (!entries.empty() && batch.end() - draft.chunk.bytes < batch_bytes() &&
           draft.table.size() < limits_.entries);
  batch.write_to(*draft.file);
  draft.chunk.bytes = batch.end();
}

void StreamFiles::verify(Draft& draft) const {
  const Offset begin = draft.chunk.offsets.begin;
  draft.file->sync();
  while (draft.secured < draft.table.size()) {
    const std::span<const Place> places =
        select(draft.table, draft.table[draft.secured].offset, batch_bytes());
    const size_t goal = draft.secured + places.size();
    store::read_records(*draft.file, salt_of(begin), places,
                        [&](const Place&, const Bytes&) { return ++draft.secured > 0; });
    if (draft.secured != goal) {
      throw std::system_error(std::make_error_code(std::errc::io_error),
                              data_path(begin).string() + " does not read back as it was written");
    }
  }
}

StreamFiles::Draft StreamFiles::start_chunk(const log::Entry& first) {
  finish_chunk();
  const auto same = chunks_.find(first.offset);
  if (same != chunks_.end()) remove(same->second);
  files_->remove(data_path(first.offset));
  Draft draft{files_->open(data_path(first.offset), Mode::kWrite),
              {{first.offset, first.offset}, first.reach}};
  files_->sync_directory(directory_);
  return draft;
}

void StreamFiles::write(std::span<const log::Entry> entries) {
  while (!entries.empty()) {
    HALVARD_CHECK(entries.front().offset >= written());
    const bool goes_on = draft_.file && entries.front().offset == written();
    Draft draft = goes_on ? std::exchange(draft_, {}) : start_chunk(entries.front());
    write_batch(draft, entries);
    draft.chunk.offsets.end = draft.table.back().offset + 1;
    const bool full = draft.chunk.bytes >= limits_.bytes || draft.table.size() >= limits_.entries;
    draft_ = std::move(draft);
    if (full) finish_chunk();
  }
}

void StreamFiles::secure() {
  if (draft_.secured == draft_.table.size()) return;
  Draft draft = std::exchange(draft_, {});
  verify(draft);
  auto table = std::make_shared<const Table>(draft.table);
  const std::lock_guard lock(mutex_);
  Chunk& held = chunks_[draft.chunk.offsets.begin];
  bytes_ += draft.chunk.bytes - held.bytes;
  held = draft.chunk;
  if (held_) extend(*held_, held.offsets);
  open_table_ = std::move(table);
  draft_ = std::move(draft);
}

Offset StreamFiles::written() const {
  return draft_.file ? draft_.chunk.offsets.end : end();
}

void StreamFiles::finish_chunk() {
  secure();
  draft_ = {};
  if (!open_table_) return;
  store::save_record(*files_, table_path(chunks_.rbegin()->second), encode_rope(*open_table_));
  const std::lock_guard lock(mutex_);
  open_table_.reset();
}

void StreamFiles::remove(const Chunk& chunk) {
  const Offset begin = chunk.offsets.begin;
  files_->remove(table_path(chunk));
  files_->remove(data_path(begin));
  const std::lock_guard lock(mutex_);
  bytes_ -= chunk.bytes;
  chunks_.erase(begin);
  held_.reset();
  forget_table(begin);
}

void StreamFiles::rewrite(const Chunk& chunk, const std::function<bool(log::Entry&)>& edit) {
  const Offset begin = chunk.offsets.begin;
  const std::shared_ptr<const Table> old = table_of(chunk);
  std::vector<log::Entry> entries = read_places(begin, *old);
  if (entries.size() != old->size()) {
    throw std::system_error(std::make_error_code(std::errc::io_error),
                            data_path(begin).string() + " is damaged");
  }
  bool changed = false;
  for (log::Entry& entry : entries) changed = edit(entry) || changed;
  if (!changed) return;

  const Path fresh = data_path(begin) += ".new";
  files_->remove(fresh);
  Draft draft{files_->open(fresh, Mode::kWrite), {chunk.offsets, chunk.reach}};
  for (std::span<const log::Entry> rest = entries; !rest.empty();) write_batch(draft, rest);
  verify(draft);
  const Chunk& edited = draft.chunk;
  // Whichever file a crash leaves, it has no table, or its own.
  files_->remove(table_path(chunk));
  files_->sync_directory(directory_);
  files_->rename(fresh, data_path(begin));
  {
    const std::lock_guard lock(mutex_);
    bytes_ += edited.bytes - chunk.bytes;
    chunks_[begin] = edited;
    forget_table(begin);
  }
  files_->sync_directory(directory_);
  store::save_record(*files_, table_path(edited), encode_rope(draft.table));
}

void StreamFiles::forget_table(Offset begin) {
  std::erase_if(tables_, [begin](const auto& table) { return table.first == begin; });
}

}  // namespace halvard::archive
