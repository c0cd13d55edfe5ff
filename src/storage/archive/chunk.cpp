#include "storage/archive/chunk.hpp"

#include <algorithm>
#include <array>
#include <charconv>
#include <system_error>

namespace halvard::archive {
namespace {

using Mode = FileSystem::Mode;

/// Packed events do not compress, so only entries with hardly any are compressed.
constexpr size_t kMaxCompressedEventBytes = 256;
/// Reading one entry decompresses its whole record, and damage costs all of it.
constexpr size_t kMaxRecordPlainBytes = size_t{256} << 10;
constexpr size_t kMaxRestingRecordPlainBytes = size_t{1} << 20;
constexpr size_t kMaxCompressedEntryBytes = kMaxRecordPlainBytes / 16;

constexpr std::string_view kRewriting = ".rewriting";
constexpr std::string_view kTaken = ".pieces";

/// The record of an entry whose body is in the chunk's `TakenFile`. It decodes as nothing else.
struct Reference {
  log::Entry entry;
  BodyPlace body;
  MSGPACK_DEFINE(entry, body)
};

std::string data_name(const Chunk& chunk) {
  if (chunk.number == 0) return fmt::format("{:015}.entries", chunk.offsets.begin);
  return fmt::format("{:015}-{}.entries", chunk.offsets.begin, chunk.number);
}

std::string table_name(const Chunk& chunk) {
  const std::string stem = fmt::format("{:015}-{}-{}-{}", chunk.offsets.begin, chunk.offsets.end,
                                       chunk.reach.value, chunk.bytes);
  if (chunk.number == 0) return stem + ".table";
  const std::string taken =
      chunk.taken_end == 0 ? "" : fmt::format("-{}-{}", chunk.taken_bytes, chunk.taken_end);
  return fmt::format("{}-{}-{}{}.table", stem, chunk.number, chunk.last_reach.value, taken);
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

bool compresses(const log::Entry& entry) {
  const size_t bytes = entry.head.size() + entry.state.size() + entry.body.size();
  return bytes <= kMaxCompressedEntryBytes &&
         (entry.block_ends.empty() || entry.body.size() <= kMaxCompressedEventBytes);
}

/// The encodings of the first few of `entries` that can share a record.
std::vector<Bytes> compressible_run(std::span<const log::Entry> entries, const Origins& origins,
                                    Effort effort) {
  const size_t max_bytes =
      effort == Effort::kQuick ? kMaxRecordPlainBytes : kMaxRestingRecordPlainBytes;
  std::vector<Bytes> run;
  Offset next = entries.front().offset;
  for (size_t bytes = 0; const log::Entry& entry : entries) {
    if (entry.offset != next || !compresses(entry) || bytes >= max_bytes) break;
    if (origins.contains(entry.offset)) break;
    bytes += run.emplace_back(encode(entry)).size();
    next = entry.end();
  }
  return run;
}

/// `run` is what `payload` was compressed from, if it was.
void add_rows(Table& table, std::span<const log::Entry> entries, std::span<const Bytes> run,
              uint64_t position, const Rope& payload) {
  for (size_t index = 0; index < entries.size(); ++index) {
    table.push_back({store::place_of(entries[index], position, payload), entries[index].deleted,
                     static_cast<uint32_t>(run.empty() ? 0 : run[index].size())});
  }
}

/// Stops before the first that is not a `T`.
template <class T>
std::vector<T> decode_each(std::span<const Bytes> encodings) {
  std::vector<T> values;
  for (const Bytes& encoding : encodings) {
    std::optional<T> value = decode<T>(encoding);
    if (!value) break;
    values.push_back(std::move(*value));
  }
  return values;
}

struct RecordContents {
  std::vector<log::Entry> entries;
  /// Their encodings, if they were compressed.
  std::vector<Bytes> run;
  BodyPlace body;
};

RecordContents contents_of(const Bytes& payload, bool may_refer) {
  if (auto reference = may_refer ? decode<Reference>(payload) : std::nullopt) {
    return {{std::move(reference->entry)}, {}, reference->body};
  }
  if (std::optional<log::Entry> entry = decode<log::Entry>(payload)) return {{std::move(*entry)}};
  std::vector<Bytes> run = decompress(payload).value_or(std::vector<Bytes>());
  return {decode_each<log::Entry>(run), std::move(run)};
}

std::vector<store::Place> records_of(std::span<const Row> rows) {
  std::vector<store::Place> places;
  for (const Row& row : rows) {
    if (places.empty() || places.back().position != row.position) places.push_back(row);
  }
  return places;
}

std::vector<BodyPlace> bodies_of(std::span<const Row> rows) {
  std::vector<BodyPlace> bodies;
  for (const Row& row : rows) {
    if (row.body.length > 0) bodies.push_back(row.body);
  }
  return bodies;
}

/// Nothing unless the draft has taken over a file with the entry's body.
std::optional<BodyPlace> taken_body(const Draft& draft, const log::Entry& entry,
                                    const Origins& origins) {
  const auto origin = origins.find(entry.offset);
  if (origin == origins.end() || entry.body.empty() || origin->second.file != draft.taken)
    return std::nullopt;
  return BodyPlace{origin->second.position, static_cast<uint32_t>(entry.body.size()),
                   origin->second.hash};
}

void describe(Chunk& chunk, const Table& table) {
  chunk.taken_bytes = chunk.taken_end = 0;
  for (const auto& [begin, end] : blocks_of(bodies_of(table))) {
    chunk.taken_bytes += end - begin;
    chunk.taken_end = end;
  }
  chunk.offsets.end = table.back().end();
  chunk.reach = table.front().reach;
  chunk.last_reach = table.back().reach;
}

/// A file with more than this is taken for unreadable as a whole, since each may take seconds.
constexpr size_t kMaxBadBlocks = 256;

/// It gives zeros for each block that the disk cannot read, and counts it.
// NOLINTNEXTLINE(misc-no-recursion): each call halves the stretch
Bytes read_around_bad_blocks(store::File& file, uint64_t position, size_t size,
                             size_t& bad_blocks) {
  try {
    return file.read(position, size);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::io_error || bad_blocks == kMaxBadBlocks) throw;
  }
  if (size <= store::kBlockBytes) {
    ++bad_blocks;
    return Bytes(std::vector<uint8_t>(size));
  }
  const size_t half = store::round_up(size / 2, store::kBlockBytes);
  return Bytes::join(
      std::array{read_around_bad_blocks(file, position, half, bad_blocks),
                 read_around_bad_blocks(file, position + half, size - half, bad_blocks)});
}

/// A chunk's versions are told apart by their sizes. So each goes one byte further past its last
/// block than the one before, which takes no room.
uint64_t size_after_rewriting(const Chunk& old, uint64_t needed) {
  return needed + (old.bytes + 1) % store::kBlockBytes;
}

}  // namespace

std::span<const Row> select_rows(std::span<const Row> table, OffsetRange range, size_t max_bytes) {
  const auto first = std::ranges::upper_bound(table, range.begin, {}, &Row::end);
  auto last = first;
  for (size_t bytes = 0;
       last != table.end() && last->offset <= range.begin && range.begin < range.end;
       range.begin = last++->end()) {
    bytes += last->plain_length > 0 ? last->plain_length : size_t{last->length} + last->body.length;
    if (last != first && bytes > max_bytes) break;
  }
  return {first, last};
}

Path ChunkFiles::data_path(const Chunk& chunk) const {
  return directory_ / data_name(chunk);
}

Path ChunkFiles::taken_path(const Chunk& chunk) const {
  return data_path(chunk).replace_extension(kTaken);
}

/// A chunk that is copied to another stream's directory, or renamed, fails its checksums.
uint64_t ChunkFiles::salt_of(const Chunk& chunk) const {
  const Path name = directory_.parent_path().filename() / directory_.filename() / data_name(chunk);
  return checksum(Bytes::copy_of(name.string()).span());
}

std::optional<uint64_t> ChunkFiles::size_of(const Chunk& chunk) const {
  try {
    return files_->open(data_path(chunk), Mode::kRead)->size();
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

ChunkFiles::Listing ChunkFiles::list(bool measure) const {
  std::vector<Chunk> all;
  std::multimap<Chunk::Key, Chunk> tables;
  for (const std::string& name : files_->list(directory_)) {
    Chunk data;
    parse_numbers(name, {&data.offsets.begin.value, &data.number});
    if (name == data_name(data)) all.push_back(data);
    Chunk told;
    parse_numbers(
        name, {&told.offsets.begin.value, &told.offsets.end.value, &told.reach.value, &told.bytes,
               &told.number, &told.last_reach.value, &told.taken_bytes, &told.taken_end});
    if (name == table_name(told)) tables.emplace(told.key(), told);
  }
  Listing listing;
  for (const Chunk& chunk : all) {
    const std::optional<uint64_t> bytes = measure ? size_of(chunk) : std::nullopt;
    std::vector<Chunk> fitting;
    for (auto [told, end] = tables.equal_range(chunk.key()); told != end; ++told) {
      const Chunk& said = told->second;
      const uint64_t taken =
          measure && said.taken_end > 0 ? taken_file(chunk).size().value_or(0) : 0;
      const bool fits = !measure || (bytes == said.bytes && taken >= said.taken_end);
      (fits ? fitting : listing.misfits).push_back(said);
      if (taken > said.taken_end) listing.with_tails.push_back(chunk.key());
    }
    fitting.size() == 1 ? listing.finished.push_back(fitting.front())
                        : listing.unfinished.push_back(chunk);
  }
  return listing;
}

Table ChunkFiles::scan(Chunk& chunk) const {
  Table table;
  const std::unique_ptr<store::File> file = files_->open(data_path(chunk), Mode::kRead);
  size_t bad_blocks = 0;
  const Bytes bytes = read_around_bad_blocks(*file, 0, file->size(), bad_blocks);
  store::scan_records(bytes, salt_of(chunk), [&](uint64_t position, const Bytes& payload) {
    const auto [entries, run, body] = contents_of(payload, true);
    add_rows(table, entries, run, position, {payload});
    if (body.length > 0) table.back().body = body;
  });
  drop_rows_without_bodies(chunk, table, bad_blocks);
  // It must not pass for a chunk that never had anything, which is removed.
  if (table.empty() && bad_blocks > 0)
    throw std::system_error(std::make_error_code(std::errc::io_error), data_path(chunk).string());
  chunk.bytes = bytes.size();
  if (!table.empty()) describe(chunk, table);
  return table;
}

void ChunkFiles::drop_rows_without_bodies(const Chunk& chunk, Table& table,
                                          size_t& bad_blocks) const {
  std::erase_if(table, [&bad_blocks, taken = taken_file(chunk)](const Row& row) {
    try {
      return row.body.length > 0 && taken.read({&row.body, 1}).empty();
    } catch (const std::system_error& error) {
      if (error.code() == std::errc::no_such_file_or_directory) return true;
      if (error.code() != std::errc::io_error || bad_blocks == kMaxBadBlocks) throw;
      ++bad_blocks;
      return true;
    }
  });
}

std::optional<Table> ChunkFiles::load_table(const Chunk& chunk) const {
  const std::optional<Bytes> payload = store::load_record(*files_, directory_ / table_name(chunk));
  if (!payload) return std::nullopt;
  const std::optional<std::vector<Bytes>> rows = decompress(*payload);
  return rows ? decode_each<Row>(*rows) : decode<Table>(*payload);
}

std::vector<log::Entry> ChunkFiles::read(const Chunk& chunk, std::span<const Row> rows) const {
  std::vector<log::Entry> entries = read(data_path(chunk), chunk, rows);
  std::vector<Bytes> bodies = taken_file(chunk).read(bodies_of(rows.first(entries.size())));
  auto body = bodies.begin();
  for (size_t index = 0; index < entries.size(); ++index) {
    if (rows[index].body.length == 0) continue;
    if (body == bodies.end()) {
      entries.resize(index);
    } else {
      entries[index].body = std::move(*body++);
    }
  }
  return entries;
}

std::vector<log::Entry> ChunkFiles::read(const Path& path, const Chunk& chunk,
                                         std::span<const Row> rows) const {
  std::vector<log::Entry> entries;
  const auto take = [&](const store::Place& place, const Bytes& payload) {
    const bool refers = rows[entries.size()].body.length > 0;
    for (log::Entry& entry : contents_of(payload, refers).entries) {
      if (entries.size() < rows.size() && entry.offset == rows[entries.size()].offset) {
        entries.push_back(std::move(entry));
      }
    }
    return entries.size() < rows.size() && rows[entries.size()].position != place.position;
  };
  store::read_records(*files_->open(path, Mode::kRead), salt_of(chunk), records_of(rows), take);
  return entries;
}

Draft ChunkFiles::begin(const log::Entry& first, uint64_t number, const Path& logs_file) const {
  const Chunk chunk{.offsets = {first.offset, first.offset}, .number = number};
  files_->make_directory(directory_);
  Draft draft{files_->open(data_path(chunk), Mode::kWrite), chunk};
  if (!logs_file.empty() && taken_file(chunk).take(logs_file)) draft.taken = logs_file;
  files_->sync_directory(directory_);
  return draft;
}

void ChunkFiles::append(Draft& draft, std::span<const log::Entry>& entries, size_t max_bytes,
                        size_t max_rows, const Origins& origins) const {
  thread_local store::Batch batch;
  batch.start(salt_of(draft.chunk), draft.chunk.bytes);
  do {
    if (const std::optional<BodyPlace> body = taken_body(draft, entries.front(), origins)) {
      Reference reference{entries.front(), *body};
      reference.entry.body = {};
      const Rope payload = encode_rope(reference);
      add_rows(draft.table, entries.first(1), {}, batch.add(payload), payload);
      draft.table.back().body = *body;
      entries = entries.subspan(1);
      continue;
    }
    std::vector<Bytes> run =
        compressible_run(entries.first(std::min(entries.size(), max_rows - draft.table.size())),
                         origins, draft.effort);
    if (run.size() == 1) run.clear();
    const Rope payload = run.empty() ? encode_rope(entries.front()) : compress(run, draft.effort);
    const size_t count = std::max<size_t>(run.size(), 1);
    add_rows(draft.table, entries.first(count), run, batch.add(payload), payload);
    entries = entries.subspan(count);
  } while (!entries.empty() && entries.front().offset == draft.table.back().end() &&
           batch.end() - draft.chunk.bytes < max_bytes && draft.table.size() < max_rows);
  batch.write_to(*draft.file);
  ++draft.batches;
  draft.chunk.bytes = batch.end();
  describe(draft.chunk, draft.table);
}

void ChunkFiles::verify(Draft& draft, size_t batch_bytes) const {
  verify(data_path(draft.chunk), draft, batch_bytes);
  // The bodies were read under the log node's name for this file, which goes when the log trims.
  if (draft.chunk.taken_end > 0 &&
      taken_file(draft.chunk).size().value_or(0) < draft.chunk.taken_end) {
    throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory),
                            taken_path(draft.chunk).string());
  }
}

void ChunkFiles::verify(const Path& path, Draft& draft, size_t batch_bytes) const {
  draft.file->sync();
  while (draft.secured < draft.table.size()) {
    const std::span<const Row> rows =
        select_rows(draft.table, {draft.table[draft.secured].offset, Offset::max()}, batch_bytes);
    // By its name, which shows that the file is still there.
    if (read(path, draft.chunk, rows).size() != rows.size()) {
      throw std::system_error(std::make_error_code(std::errc::io_error),
                              path.string() + " does not read back as it was written");
    }
    draft.secured += rows.size();
  }
}

Table ChunkFiles::rewrite(Chunk& chunk, const Table& old, std::span<const log::Entry> entries,
                          size_t batch_bytes) const {
  const Path path = data_path(chunk) += kRewriting;
  const Path fewer_bodies = taken_path(chunk) += kRewriting;
  Draft draft{.file = files_->open(path, Mode::kWrite),
              .chunk = chunk,
              .taken = taken_path(chunk),
              .effort = Effort::kThorough};
  draft.chunk.bytes = 0;
  Origins origins;
  for (const Row& row : old) {
    if (row.body.length > 0) origins[row.offset] = {draft.taken, row.body.position, row.body.hash};
  }
  for (const log::Entry& entry : entries) {
    const auto origin = origins.find(entry.offset);
    if (origin != origins.end() && origin->second.hash != checksum(entry.body.span()))
      origins.erase(origin);
  }
  try {
    while (!entries.empty()) append(draft, entries, batch_bytes, SIZE_MAX, origins);
    draft.chunk.bytes = size_after_rewriting(chunk, draft.chunk.bytes);
    draft.file->truncate(draft.chunk.bytes);
    verify(path, draft, batch_bytes);
    if (draft.chunk.taken_end > 0) taken_file(chunk).copy_to(fewer_bodies, bodies_of(draft.table));
    remove_table(chunk);
    files_->rename(path, data_path(chunk));
  } catch (const std::system_error&) {
    files_->remove(path);
    files_->remove(fewer_bodies);
    throw;
  }
  chunk = draft.chunk;
  return std::move(draft.table);
}

void ChunkFiles::finish_rewriting(const Chunk& chunk) const {
  sync(chunk);
  if (chunk.taken_end == 0) return files_->remove(taken_path(chunk));
  files_->rename(taken_path(chunk) += kRewriting, taken_path(chunk));
  files_->sync_directory(directory_);
}

void ChunkFiles::remove_leftovers() const {
  for (const std::string& name : files_->list(directory_)) {
    if (name.ends_with(kRewriting)) files_->remove(directory_ / name);
  }
}

void ChunkFiles::sync(const Chunk& chunk) const {
  files_->open(data_path(chunk), Mode::kWrite)->sync();
  files_->sync_directory(directory_);
}

void ChunkFiles::save_table(const Chunk& chunk, const Table& table) const {
  std::vector<Bytes> rows;
  for (const Row& row : table) rows.push_back(encode(row));
  store::save_record(*files_, directory_ / table_name(chunk), compress(rows));
}

void ChunkFiles::remove_table(const Chunk& chunk) const {
  files_->remove(directory_ / table_name(chunk));
}

void ChunkFiles::remove(const Chunk& chunk) const {
  remove_table(chunk);
  files_->remove(taken_path(chunk));
  files_->remove(data_path(chunk));
}

void ChunkFiles::move(const Chunk& chunk, const Path& directory) const {
  files_->make_directory(directory);
  remove_table(chunk);
  if (taken_file(chunk).size())
    files_->rename(taken_path(chunk), directory / taken_path(chunk).filename());
  files_->rename(data_path(chunk), directory / data_name(chunk));
  files_->sync_directory(directory);
  files_->sync_directory(directory_);
}

}  // namespace halvard::archive
