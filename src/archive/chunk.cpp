#include "archive/chunk.hpp"

#include <algorithm>
#include <charconv>
#include <system_error>

namespace halvard::archive {
namespace {

using Mode = FileSystem::Mode;

std::string data_name(const Chunk& chunk) {
  if (chunk.number == 0) return fmt::format("{:015}.entries", chunk.offsets.begin);
  return fmt::format("{:015}-{}.entries", chunk.offsets.begin, chunk.number);
}

std::string table_name(const Chunk& chunk) {
  const std::string stem = fmt::format("{:015}-{}-{}-{}", chunk.offsets.begin, chunk.offsets.end,
                                       chunk.reach.value, chunk.bytes);
  if (chunk.number == 0) return stem + ".table";
  return fmt::format("{}-{}-{}.table", stem, chunk.number, chunk.last_reach.value);
}

/// Takes as many numbers as a name has. The caller checks them by making the name again.
void parse_numbers(std::string_view name, std::initializer_list<uint64_t*> numbers) {
  const char* next = name.data();
  const char* const end = next + name.size();
  for (uint64_t* number : numbers) {
    next = std::from_chars(next, end, *number).ptr;
    if (next != end) ++next;
  }
}

Row row_of(const log::Entry& entry, uint64_t position, const Rope& payload) {
  return {store::place_of(entry, position, payload), entry.deleted};
}

std::vector<store::Place> places_of(std::span<const Row> rows) {
  return {rows.begin(), rows.end()};
}

void describe(Chunk& chunk, const Table& table) {
  chunk.offsets.end = table.back().end();
  chunk.reach = table.front().reach;
  chunk.last_reach = table.back().reach;
}

}  // namespace

std::span<const Row> select_rows(std::span<const Row> table, OffsetRange range, size_t max_bytes) {
  const auto first = std::ranges::upper_bound(table, range.begin, {}, &Row::end);
  auto last = first;
  for (size_t bytes = 0;
       last != table.end() && last->offset <= range.begin && range.begin < range.end;
       range.begin = last++->end()) {
    bytes += last->length;
    if (last != first && bytes > max_bytes) break;
  }
  return {first, last};
}

Path ChunkFiles::data_path(const Chunk& chunk) const {
  return directory_ / data_name(chunk);
}

/// A chunk that is copied to another stream's directory, or renamed, fails its checksums.
uint64_t ChunkFiles::salt_of(const Chunk& chunk) const {
  const Path name = directory_.parent_path().filename() / directory_.filename() / data_name(chunk);
  return checksum(Bytes::copy_of(name.string()).span());
}

ChunkFiles::Listing ChunkFiles::list() const {
  std::vector<Chunk> all;
  std::multimap<Chunk::Key, Chunk> tables;
  for (const std::string& name : files_->list(directory_)) {
    Chunk data;
    parse_numbers(name, {&data.offsets.begin.value, &data.number});
    if (name == data_name(data)) all.push_back(data);
    Chunk told;
    parse_numbers(name, {&told.offsets.begin.value, &told.offsets.end.value, &told.reach.value,
                         &told.bytes, &told.number, &told.last_reach.value});
    if (name == table_name(told)) tables.emplace(told.key(), told);
  }
  Listing listing;
  for (const Chunk& chunk : all) {
    if (tables.count(chunk.key()) == 1) {
      listing.finished.push_back(tables.find(chunk.key())->second);
    } else {
      listing.unfinished.push_back(chunk);
    }
  }
  return listing;
}

Table ChunkFiles::scan(Chunk& chunk) const {
  Table table;
  const std::unique_ptr<store::File> file = files_->open(data_path(chunk), Mode::kRead);
  const Bytes bytes = file->read(0, file->size());
  store::scan_records(bytes, salt_of(chunk), [&](uint64_t position, const Bytes& payload) {
    if (const std::optional<log::Entry> entry = decode<log::Entry>(payload)) {
      table.push_back(row_of(*entry, position, {payload}));
    }
  });
  chunk.bytes = bytes.size();
  if (!table.empty()) describe(chunk, table);
  return table;
}

std::optional<Table> ChunkFiles::load_table(const Chunk& chunk) const {
  return store::load_value<Table>(*files_, directory_ / table_name(chunk));
}

std::vector<log::Entry> ChunkFiles::read(const Chunk& chunk, std::span<const Row> rows) const {
  std::vector<log::Entry> entries;
  store::read_records(*files_->open(data_path(chunk), Mode::kRead), salt_of(chunk), places_of(rows),
                      [&](const store::Place& place, const Bytes& payload) {
                        std::optional<log::Entry> entry = decode<log::Entry>(payload);
                        if (!entry || entry->offset != place.offset) return false;
                        entries.push_back(std::move(*entry));
                        return true;
                      });
  return entries;
}

Draft ChunkFiles::begin(const log::Entry& first, uint64_t number) const {
  const Chunk chunk{.offsets = {first.offset, first.offset}, .number = number};
  files_->make_directory(directory_);
  Draft draft{files_->open(data_path(chunk), Mode::kWrite), chunk};
  files_->sync_directory(directory_);
  return draft;
}

void ChunkFiles::append(Draft& draft, std::span<const log::Entry>& entries, size_t max_bytes,
                        size_t max_rows) const {
  thread_local store::Batch batch;
  batch.start(salt_of(draft.chunk), draft.chunk.bytes);
  do {
    const Rope payload = encode_rope(entries.front());
    draft.table.push_back(row_of(entries.front(), batch.add(payload), payload));
    entries = entries.subspan(1);
  } while (!entries.empty() && entries.front().offset == draft.table.back().end() &&
           batch.end() - draft.chunk.bytes < max_bytes && draft.table.size() < max_rows);
  batch.write_to(*draft.file);
  draft.chunk.bytes = batch.end();
  describe(draft.chunk, draft.table);
}

void ChunkFiles::verify(Draft& draft, size_t batch_bytes) const {
  draft.file->sync();
  // By its name, which shows that the file is still there.
  const std::unique_ptr<store::File> file = files_->open(data_path(draft.chunk), Mode::kRead);
  while (draft.secured < draft.table.size()) {
    const std::span<const Row> rows =
        select_rows(draft.table, {draft.table[draft.secured].offset, Offset::max()}, batch_bytes);
    const size_t goal = draft.secured + rows.size();
    store::read_records(*file, salt_of(draft.chunk), places_of(rows),
                        [&](const store::Place&, const Bytes&) { return ++draft.secured > 0; });
    if (draft.secured != goal) {
      throw std::system_error(
          std::make_error_code(std::errc::io_error),
          data_path(draft.chunk).string() + " does not read back as it was written");
    }
  }
}

void ChunkFiles::sync(const Chunk& chunk) const {
  files_->open(data_path(chunk), Mode::kWrite)->sync();
  files_->sync_directory(directory_);
}

void ChunkFiles::save_table(const Chunk& chunk, const Table& table) const {
  store::save_record(*files_, directory_ / table_name(chunk), encode_rope(table));
}

void ChunkFiles::remove(const Chunk& chunk) const {
  files_->remove(directory_ / table_name(chunk));
  files_->remove(data_path(chunk));
}

void ChunkFiles::move(const Chunk& chunk, const Path& directory) const {
  files_->make_directory(directory);
  files_->remove(directory_ / table_name(chunk));
  files_->rename(data_path(chunk), directory / data_name(chunk));
  files_->sync_directory(directory);
  files_->sync_directory(directory_);
}

}  // namespace halvard::archive
