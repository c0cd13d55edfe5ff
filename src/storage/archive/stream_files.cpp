#include "storage/archive/stream_files.hpp"

#include <algorithm>
#include <ranges>
#include <system_error>

#include "base/check.hpp"
#include "formats/summary_stream.hpp"
#include "storage/archive/terms.hpp"

namespace halvard::archive {
namespace {

constexpr size_t kKeptTables = 16;
/// Of an archiver's older tables. Its scrubber would otherwise fill them all, in every stream.
constexpr size_t kKeptRows = 8192;
/// One for new entries, and the others for filling holes.
constexpr size_t kMaxDrafts = 3;
/// One write or read-back is about this large at most, so that a log node on the same disk never
/// waits long.
constexpr size_t kBatchBytes = size_t{2} << 20;
/// On a crowded disk each request waits about as long whatever its size, so a backlog takes these.
constexpr size_t kHurriedBatchBytes = size_t{12} << 20;
/// A log node's file is not taken over for a body that lies further in, since all before is waste.
constexpr uint32_t kMaxSkippedBytes = uint32_t{4} << 20;
/// A chunk is compacted if it has so many batches, and they are so small on average.
constexpr size_t kLeastLooseBatches = 32;
constexpr uint64_t kMaxLooseBatchBytes = 8 * store::kBlockBytes;
/// Such a chunk ends after so many, which is five minutes. Only then can it shrink or expire.
constexpr size_t kMostLooseBatches = 300;

bool is_loose(const Draft& draft) {
  return draft.chunk.taken_end == 0 && draft.batches >= kLeastLooseBatches &&
         draft.chunk.bytes <= draft.batches * kMaxLooseBatchBytes;
}

}  // namespace

std::vector<std::string> streams_of(const Instrument& instrument) {
  std::vector<std::string> streams;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    streams.push_back(instrument.stream_of(source));
  }
  streams.push_back(instrument.frame_stream());
  streams.push_back(instrument.catalogue_stream());
  streams.push_back(summary_stream(instrument));
  return streams;
}

StreamFiles::StreamFiles(std::shared_ptr<FileSystem> files, Path directory, FileSystem::Mode mode,
                         Limits limits)
    : files_(std::move(files), std::move(directory)),
      writable_(mode == FileSystem::Mode::kWrite),
      limits_(limits),
      last_number_(limits.numbers_after) {
  // A reader finds a short chunk out by reading it, but an archiver vouches for it unread.
  const ChunkFiles::Listing listing = files_.list(writable_);
  if (writable_) files_.remove_leftovers();
  for (const Chunk& told : listing.misfits) files_.remove_table(told);
  with_tails_ = listing.with_tails;
  for (const Chunk& chunk : listing.finished) hold(chunk, chunk.offsets);
  for (const Chunk& chunk : listing.unfinished) recover(chunk);
  std::ranges::sort(unreadable_, {}, &Chunk::key);
}

std::unique_ptr<StreamFiles> StreamFiles::reader() const {
  std::unique_ptr<StreamFiles> copy(new StreamFiles(files_));
  const std::lock_guard lock(mutex_);
  copy->index_ = index_;
  copy->tables_ = tables_;
  return copy;
}

/// A chunk with damage inside gets no table, whose name would claim all of it.
void StreamFiles::recover(Chunk chunk) {
  last_number_ = std::max(last_number_, chunk.number);
  SharedTable table;
  try {
    table = std::make_shared<const Table>(files_.scan(chunk));
  } catch (const std::system_error&) {
    // It is unreadable, or an archiver has just removed it. Either way it leaves a hole.
    if (writable_) unreadable_.push_back(chunk);
    return;
  }
  if (table->empty()) return writable_ ? files_.remove(chunk) : void();
  log::Ranges intact;
  for (const Row& row : *table) {
    if (intact.empty() || intact.back().end != row.offset) intact.push_back({row.offset});
    intact.back().end = row.end();
  }
  if (writable_) files_.sync(chunk);
  with_tails_.push_back(chunk.key());
  remember(chunk, table);
  for (const OffsetRange& offsets : intact) hold(chunk, offsets);
  if (!writable_ || intact.front() != chunk.offsets || !index_.chunks().contains(chunk.key()))
    return;
  try {
    files_.save_table(chunk, *table);
  } catch (const std::system_error&) {
    // The disk is full, and the archiver must start to delete anything.
    return;
  }
}

void StreamFiles::hold(const Chunk& chunk, OffsetRange offsets) {
  last_number_ = std::max(last_number_, chunk.number);
  std::unique_lock lock(mutex_);
  const std::vector<Chunk> unused = index_.add(chunk, offsets);
  unsecured_ = log::without(unsecured_, {offsets});
  lock.unlock();
  for (const Chunk& old : unused) {
    // An open one is noted again when it is next secured.
    const auto is_it = [&](const Draft& draft) { return draft.chunk.key() == old.key(); };
    if (writable_ && std::ranges::none_of(drafts_, is_it)) files_.remove(old);
  }
}

log::Ranges StreamFiles::held() const {
  const std::lock_guard lock(mutex_);
  return index_.held();
}

log::Ranges StreamFiles::written() const {
  const std::lock_guard lock(mutex_);
  return log::in_either(index_.held(), unsecured_);
}

Offset StreamFiles::end() const {
  const std::lock_guard lock(mutex_);
  return index_.held().empty() ? Offset{} : index_.held().back().end;
}

uint64_t StreamFiles::bytes() const {
  const std::lock_guard lock(mutex_);
  return index_.bytes();
}

uint64_t StreamFiles::bytes_in(OffsetRange offsets) const {
  const std::lock_guard lock(mutex_);
  const std::map<Chunk::Key, Chunk>& chunks = index_.chunks();
  uint64_t sum = 0;
  for (auto chunk = chunks.lower_bound({offsets.begin, 0});
       chunk != chunks.end() && chunk->first.first < offsets.end; ++chunk) {
    sum += chunk->second.all_bytes();
  }
  return sum;
}

uint64_t StreamFiles::damaged() const {
  const std::lock_guard lock(mutex_);
  return damaged_;
}

std::optional<Offset> StreamFiles::last_unreadable() const {
  const std::lock_guard lock(mutex_);
  return unreadable_.empty() ? std::nullopt : std::optional(unreadable_.back().offsets.begin);
}

void StreamFiles::remove_unreadable(Offset begin) {
  std::unique_lock lock(mutex_);
  if (unreadable_.empty() || unreadable_.back().offsets.begin != begin) return;
  const Chunk chunk = unreadable_.back();
  unreadable_.pop_back();
  lock.unlock();
  files_.remove(chunk);
}

std::optional<Extent> StreamFiles::extent_from(Offset offset) const {
  const std::lock_guard lock(mutex_);
  return index_.extent_from(offset);
}

std::optional<Chunk> StreamFiles::chunk_for(Pulse pulse) const {
  const std::lock_guard lock(mutex_);
  return index_.chunk_for(pulse);
}

bool StreamFiles::is_overlapped(const Chunk& chunk) const {
  const std::lock_guard lock(mutex_);
  return index_.is_overlapped(chunk);
}

std::optional<uint64_t> StreamFiles::bytes_of(Chunk::Key chunk) const {
  const std::lock_guard lock(mutex_);
  const auto found = index_.chunks().find(chunk);
  return found == index_.chunks().end() ? std::nullopt : std::optional(found->second.bytes);
}

std::pair<Pulse, Pulse> StreamFiles::reach_around(OffsetRange offsets) const {
  const std::lock_guard lock(mutex_);
  const std::map<Chunk::Key, Chunk>& chunks = index_.chunks();
  const auto after = chunks.lower_bound({offsets.end, 0});
  std::pair reach{Pulse{}, after == chunks.end() ? Pulse::max() : after->second.reach};
  const auto next = chunks.lower_bound({offsets.begin + 1, 0});
  if (next == chunks.begin()) return reach;
  const Chunk& before = std::prev(next)->second;
  const bool past = before.offsets.end <= offsets.begin && before.last_reach != Pulse::max();
  reach.first = past ? before.last_reach : before.reach;
  if (before.offsets.end >= offsets.end) reach.second = std::min(reach.second, before.last_reach);
  return reach;
}

StreamFiles::SharedTable StreamFiles::table_in_memory(const Chunk& chunk) const {
  const std::lock_guard lock(mutex_);
  const auto kept = std::ranges::find(tables_, chunk.key(), &decltype(tables_)::value_type::first);
  return kept == tables_.end() ? nullptr : kept->second;
}

void StreamFiles::remember(const Chunk& chunk, SharedTable table) {
  const std::lock_guard lock(mutex_);
  std::erase_if(tables_, [&](const auto& kept) { return kept.first == chunk.key(); });
  tables_.emplace_front(chunk.key(), std::move(table));
  if (tables_.size() > kKeptTables) tables_.pop_back();
  if (!writable_) return;
  // The newest chunk may be open, and then its table is on no disk.
  const Chunk::Key newest = std::ranges::max(tables_ | std::views::keys);
  size_t rows = 0;
  std::erase_if(tables_, [&](const auto& kept) {
    return kept.first != newest && (rows += kept.second->size()) > kKeptRows &&
           kept.first != chunk.key();
  });
}

StreamFiles::SharedTable StreamFiles::table_of(const Chunk& chunk) {
  if (SharedTable kept = table_in_memory(chunk)) return kept;
  std::optional<Table> loaded = files_.load_table(chunk);
  Chunk scanned = chunk;
  auto table = std::make_shared<const Table>(loaded ? std::move(*loaded) : files_.scan(scanned));
  remember(chunk, table);
  return table;
}

/// A reader's table may be of another version of the chunk, in a backup or beside an archiver.
std::vector<log::Entry> StreamFiles::read_rewritten(Chunk chunk, OffsetRange offsets,
                                                    size_t max_bytes) {
  if (files_.size_of(chunk) == chunk.bytes) return {};
  const auto table = std::make_shared<const Table>(files_.scan(chunk));
  remember(chunk, table);
  return files_.read(chunk, select_rows(*table, offsets, max_bytes));
}

void StreamFiles::give_up(const Chunk& chunk, OffsetRange offsets) {
  if (!writable_) return;
  std::unique_lock lock(mutex_);
  index_.drop(offsets);
  ++damaged_;
  lock.unlock();
  try {
    // So that the next process scans the chunk, and does not claim all of it again.
    files_.remove_table(chunk);
  } catch (const std::system_error&) {
    // That process will have to meet the damage itself.
    return;
  }
}

/// Files seldom vanish alone, and a loss must be known whole before anyone writes it off.
void StreamFiles::give_up_vanished() {
  for (auto extent = extent_from({}); extent; extent = extent_from(extent->offsets.end)) {
    if (files_.has_files(extent->chunk)) continue;
    const std::optional<Extent> now = extent_from(extent->offsets.begin);
    if (now && now->chunk.key() == extent->chunk.key()) give_up(now->chunk, now->offsets);
  }
}

std::vector<log::Entry> StreamFiles::read(Offset from, size_t max_bytes, Offset end) {
  const std::optional<Extent> extent = extent_from(from);
  if (!extent || from < extent->offsets.begin || from >= end) return {};
  end = std::min(end, extent->offsets.end);
  Offset bad_until = extent->offsets.end;
  bool has_vanished = false;
  try {
    const SharedTable table = table_of(extent->chunk);
    const auto row = std::ranges::upper_bound(*table, from, {}, &Row::end);
    if (row != table->end()) {
      bad_until = std::min(bad_until, row->offset > from ? row->offset : row->end());
    }
    std::vector<log::Entry> entries =
        files_.read(extent->chunk, select_rows(*table, {from, end}, max_bytes));
    if (entries.empty() && !writable_)
      entries = read_rewritten(extent->chunk, {from, end}, max_bytes);
    for (log::Entry& entry : entries) {
      if (entry.deleted == 0) continue;
      const Offset last = std::min(entry.end(), end);
      entry.offset = std::max(entry.offset, from);
      entry.deleted = last - entry.offset;
    }
    if (!entries.empty()) return entries;
  } catch (const std::system_error& error) {
    // A bad sector fails every entry that is read together with it.
    if (max_bytes > 1) return read(from, 1, end);
    if (error.code() != std::errc::io_error) bad_until = extent->offsets.end;
    has_vanished = error.code() == std::errc::no_such_file_or_directory;
  }
  give_up(extent->chunk, {from, bad_until});
  if (has_vanished && writable_) give_up_vanished();
  return {};
}

std::vector<log::Entry> StreamFiles::read_all(OffsetRange offsets) {
  std::vector<log::Entry> entries;
  for (; offsets.begin < offsets.end; offsets.begin = entries.back().end()) {
    std::vector<log::Entry> more = read(offsets.begin, kHurriedBatchBytes, offsets.end);
    if (more.empty()) {
      throw std::system_error(std::make_error_code(std::errc::io_error),
                              fmt::format("entry {} is damaged", offsets.begin));
    }
    std::ranges::move(more, std::back_inserter(entries));
  }
  return entries;
}

std::optional<Offset> StreamFiles::last_within(Pulse pulse) {
  const std::optional<Chunk> chunk = chunk_for(pulse);
  if (!chunk || chunk->reach > pulse) return std::nullopt;
  // This needs no file, which may have been deleted or handed on since a reader listed it.
  if (chunk->last_reach <= pulse) return chunk->offsets.end - 1;
  try {
    const SharedTable table = table_of(*chunk);
    const auto beyond = std::ranges::upper_bound(*table, pulse, {}, &Row::reach);
    return beyond == table->begin() ? chunk->offsets.begin : std::prev(beyond)->end() - 1;
  } catch (const std::system_error&) {
    return chunk->offsets.begin;
  }
}

std::optional<Offset> StreamFiles::seek(Pulse pulse) const {
  const std::optional<Chunk> chunk = chunk_for(pulse);
  if (!chunk) return std::nullopt;
  const auto [begin, end] = chunk->offsets;
  if (chunk->reach > pulse) return begin;
  if (chunk->last_reach <= pulse && !log::contains(held(), end)) return end + 1;
  const SharedTable table = table_in_memory(*chunk);
  if (!table) return begin + 1;
  // It stays within the chunk, so that a reader of a deleted run learns which entry is gone.
  const auto beyond = std::ranges::upper_bound(*table, pulse, {}, &Row::reach);
  // A scanned table has no rows for damaged entries, which another chunk may hold.
  const Offset exact = beyond == table->begin() ? begin : std::prev(beyond)->end();
  if (exact < end && !log::contains(held(), exact)) return exact + 1;
  return std::max(begin + 2, std::min(exact + 1, end)) - 1;
}

size_t StreamFiles::batch_bytes() const {
  return hurried_ ? kHurriedBatchBytes : kBatchBytes;
}

// Nothing is written behind a failure.
void StreamFiles::change_draft(const std::function<void(Draft&)>& work) {
  try {
    work(drafts_.front());
  } catch (const std::system_error&) {
    const Draft failed = std::move(drafts_.front());
    drafts_.pop_front();
    std::unique_lock lock(mutex_);
    unsecured_ = log::without(unsecured_, {failed.chunk.offsets});
    const bool unused = !index_.chunks().contains(failed.chunk.key());
    lock.unlock();
    with_tails_.push_back(failed.chunk.key());
    if (unused) files_.remove(failed.chunk);
    throw;
  }
}

const Path* StreamFiles::new_file_of(const log::Entry& entry, const Origins& origins) const {
  const auto found = origins.find(entry.offset);
  if (found == origins.end() || entry.body.empty()) return nullptr;
  const Origin& origin = found->second;
  const bool is_new =
      origin.position < kMaxSkippedBytes && std::ranges::count(tried_, origin.file) == 0;
  return is_new ? &origin.file : nullptr;
}

void StreamFiles::write(std::span<const log::Entry> entries, const Origins& origins) {
  HALVARD_CHECK(writable_);
  const auto begins_file = [&](const log::Entry& one) {
    return new_file_of(one, origins) != nullptr;
  };
  while (!entries.empty()) {
    Path logs_file;
    if (const Path* const file = new_file_of(entries.front(), origins)) {
      logs_file = tried_.emplace_front(*file);
      if (tried_.size() > kMaxDrafts) tried_.pop_back();
      finish_drafts(
          [&](const Chunk& chunk) { return chunk.offsets.end == entries.front().offset; });
    }
    const auto goes_on = std::ranges::find(drafts_, entries.front().offset,
                                           [](const Draft& one) { return one.chunk.offsets.end; });
    if (goes_on != drafts_.end()) {
      drafts_.splice(drafts_.begin(), drafts_, goes_on);
    } else {
      if (drafts_.size() == kMaxDrafts) {
        const Chunk::Key oldest = drafts_.back().chunk.key();
        finish_drafts([&](const Chunk& chunk) { return chunk.key() == oldest; });
      }
      drafts_.push_front(files_.begin(entries.front(), ++last_number_, logs_file));
    }
    const Offset term_end = Terms(limits_.term_entries).around(entries.front().offset).end;
    const auto begins_chunk = [&](const log::Entry& one) {
      return one.offset >= term_end || begins_file(one);
    };
    change_draft([&](Draft& draft) {
      const Offset before = draft.chunk.offsets.end;
      std::span some(entries.begin(), std::ranges::find_if(entries, begins_chunk));
      files_.append(draft, some, batch_bytes(), limits_.entries, origins);
      entries = entries.subspan(static_cast<size_t>(some.data() - entries.data()));
      const std::lock_guard lock(mutex_);
      unsecured_ = log::in_either(unsecured_, {{before, draft.chunk.offsets.end}});
    });
    const Draft& draft = drafts_.front();
    if (draft.chunk.all_bytes() >= limits_.bytes || draft.table.size() >= limits_.entries ||
        draft.chunk.offsets.end >= term_end ||
        (is_loose(draft) && draft.batches >= kMostLooseBatches)) {
      finish_drafts([key = draft.chunk.key()](const Chunk& chunk) { return chunk.key() == key; });
    }
  }
}

void StreamFiles::secure(Draft& draft) {
  if (draft.secured == draft.table.size()) return;
  const Offset from = draft.table[draft.secured].offset;
  files_.verify(draft, batch_bytes());
  // The log may trim what is held, so that is only what was synced and read back.
  HALVARD_CHECK(draft.secured == draft.table.size());
  remember(draft.chunk, std::make_shared<const Table>(draft.table));
  hold(draft.chunk, {from, draft.chunk.offsets.end});
}

void StreamFiles::secure() {
  for (size_t left = drafts_.size(); left > 0; --left) {
    drafts_.splice(drafts_.begin(), drafts_, std::prev(drafts_.end()));
    change_draft([this](Draft& draft) { secure(draft); });
  }
  // Those whose holes are filled.
  finish_drafts(
      [all = held()](const Chunk& chunk) { return log::contains(all, chunk.offsets.end); });
}

void StreamFiles::cut_tails() {
  // Only this thread changes the index.
  std::erase_if(with_tails_, [this](const Chunk::Key& key) {
    const auto found = index_.chunks().find(key);
    try {
      return found == index_.chunks().end() || found->second.taken_end == 0 ||
             files_.cut_tail(found->second);
    } catch (const std::system_error&) {
      // The scrubber finds out what has become of it.
      return true;
    }
  });
}

void StreamFiles::compact() {
  for (const Chunk& chunk : std::exchange(loose_, {})) {
    const std::optional<Extent> extent = extent_from(chunk.offsets.begin);
    const bool is_unchanged = extent && extent->chunk.key() == chunk.key() &&
                              extent->chunk.bytes == chunk.bytes &&
                              extent->offsets == chunk.offsets;
    try {
      if (is_unchanged) rewrite(*extent, [](log::Entry& /*entry*/) {});
    } catch (const std::system_error&) {
      // Either version has every entry.
      continue;
    }
  }
}

void StreamFiles::finish_drafts(const std::function<bool(const Chunk&)>& chosen) {
  for (auto draft = drafts_.begin(); draft != drafts_.end();) {
    const auto one = draft++;
    if (!chosen(one->chunk)) continue;
    drafts_.splice(drafts_.begin(), drafts_, one);
    change_draft([this](Draft& open) {
      secure(open);
      files_.save_table(open.chunk, open.table);
      with_tails_.push_back(open.chunk.key());
      if (is_loose(open)) loose_.push_back(open.chunk);
    });
    drafts_.pop_front();
  }
}

void StreamFiles::replace(std::span<const log::Entry> entries) {
  // An older draft must not take them, as its number may be too low.
  finish_drafts([&](const Chunk& chunk) {
    return chunk.offsets.end >= entries.front().offset &&
           chunk.offsets.begin < entries.back().end();
  });
  const uint64_t before = last_number_;
  write(entries);
  finish_drafts([&](const Chunk& chunk) { return chunk.number > before; });
}

void StreamFiles::rewrite(Extent extent, const std::function<void(log::Entry&)>& change) {
  HALVARD_CHECK(writable_);
  finish_drafts([&](const Chunk& chunk) { return chunk.key() == extent.chunk.key(); });
  extent = extent_from(extent.offsets.begin).value_or(extent);
  Chunk& chunk = extent.chunk;
  const bool whole = log::gaps(held(), chunk.offsets).empty();
  std::vector<log::Entry> entries = read_all(whole ? chunk.offsets : extent.offsets);
  std::ranges::for_each(entries, change);
  if (!whole) return replace(entries);
  Table intact = *table_of(chunk);
  std::erase_if(intact, [&](const Row& row) {
    return extent_from(row.offset).value().chunk.key() != chunk.key();
  });
  const auto table =
      std::make_shared<const Table>(files_.rewrite(chunk, intact, entries, batch_bytes()));
  remember(chunk, table);
  hold(chunk, {});
  files_.finish_rewriting(chunk);
  files_.save_table(chunk, *table);
}

void StreamFiles::remove(const Extent& extent) {
  HALVARD_CHECK(writable_);
  finish_drafts([&](const Chunk& chunk) { return chunk.key() == extent.chunk.key(); });
  std::unique_lock lock(mutex_);
  index_.drop(extent.offsets);
  const bool unused = index_.forget_if_unused(extent.chunk);
  lock.unlock();
  if (unused) files_.remove(extent.chunk);
}

void StreamFiles::set_aside(Offset from, Pulse reach, const Path& directory) {
  HALVARD_CHECK(writable_);
  finish_drafts([](const Chunk&) { return true; });
  // Only this thread changes the index.
  for (const auto& [key, chunk] : std::map(index_.chunks())) {
    if (chunk.offsets.end <= from) continue;
    for (auto extent = extent_from(chunk.offsets.begin); extent && extent->offsets.begin < from;
         extent = extent_from(extent->offsets.end)) {
      if (extent->chunk.key() != key) continue;
      std::vector<log::Entry> kept =
          read_all({extent->offsets.begin, std::min(from, extent->offsets.end)});
      // What stands for deleted entries has the reach of their end, which is now cut off.
      for (log::Entry& entry : kept) {
        if (entry.deleted > 0) entry.reach = std::min(entry.reach, reach);
      }
      replace(kept);
    }
    files_.move(chunk, directory);
    const std::lock_guard lock(mutex_);
    index_.drop({from, Offset::max()});
    index_.forget_if_unused(chunk);
  }
}

void StreamFiles::ignore_from(Offset from) {
  const std::lock_guard lock(mutex_);
  index_.drop({from, Offset::max()});
  for (const auto& [key, chunk] : std::map(index_.chunks())) {
    if (chunk.offsets.end > from) index_.forget_if_unused(chunk);
  }
}

}  // namespace halvard::archive
