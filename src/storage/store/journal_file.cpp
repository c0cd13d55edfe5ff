#include "storage/store/journal_file.hpp"

#include <charconv>
#include <system_error>

namespace halvard::store {
namespace {

/// Reading through a gap of this size costs about as much as another request.
constexpr uint64_t kMaxGapBytes = 64 << 10;

std::optional<JournalFile> parse_name(std::string_view name) {
  JournalFile file{.of_one_stripe = name.size() > JournalFile().name().size()};
  if (name.size() != file.name().size()) return std::nullopt;
  const char* const end = name.data() + name.size();
  const char* const dash = std::from_chars(name.data(), end, file.number).ptr;
  if (dash != end) std::from_chars(dash + 1, end, file.salt, 16);
  if (file.name() != name) return std::nullopt;
  return file;
}

uint64_t end_of(const Place& place) {
  return uint64_t{place.position} + place.length;
}

}  // namespace

std::vector<JournalFile> list_journal(FileSystem& files, const Path& directory) {
  std::vector<JournalFile> journal;
  for (const std::string& name : files.list(directory)) {
    if (const std::optional<JournalFile> file = parse_name(name)) journal.push_back(*file);
  }
  return journal;
}

JournalScan survey_file(FileSystem& files, const Path& directory, const JournalFile& file) {
  if (std::optional<Contents> table = load_value<Contents>(files, directory / file.table_name())) {
    return {std::move(*table)};
  }
  JournalScan survey;
  const std::unique_ptr<File> data = files.open(directory / file.name(), FileSystem::Mode::kRead);
  survey.scan = scan_records(
      data->read(0, data->size()), file.salt, [&](uint64_t position, const Bytes& payload) {
        if (const std::optional<StoredEntry> stored = decode<StoredEntry>(payload)) {
          survey.contents[stored->segment].push_back(place_of(stored->entry, position, {payload}));
        }
      });
  return survey;
}

void read_records(File& file, uint64_t salt, std::span<const Place> places,
                  const std::function<bool(const Place&, const Bytes&)>& visit) {
  while (!places.empty()) {
    size_t count = 1;
    while (count < places.size() && places[count].position >= end_of(places[count - 1]) &&
           places[count].position <= end_of(places[count - 1]) + kMaxGapBytes) {
      ++count;
    }
    const uint64_t start = places.front().position;
    const Bytes bytes = file.read(start, end_of(places[count - 1]) - start);
    // Whoever keeps a few small records must not keep all that lay between them.
    size_t wanted = 0;
    for (const Place& place : places.first(count)) wanted += place.length;
    const bool sparse = wanted < bytes.size() / 2;
    for (const Place& place : places.first(count)) {
      if (end_of(place) - start > bytes.size()) return;
      const std::optional<Bytes> payload =
          parse_record(bytes.slice(place.position - start, place.length), salt, place.position);
      if (!payload || !visit(place, sparse ? Bytes::copy_of(payload->span()) : *payload)) return;
    }
    places = places.subspan(count);
  }
}

std::vector<log::Entry> read_entries(FileSystem& files, const Path& directory,
                                     const JournalFile& file, const SegmentId& segment,
                                     std::span<const Place> places) {
  std::vector<log::Entry> entries;
  try {
    read_records(*files.open(directory / file.name(), FileSystem::Mode::kRead), file.salt, places,
                 [&](const Place& place, const Bytes& payload) {
                   std::optional<StoredEntry> stored = decode<StoredEntry>(payload);
                   if (!stored || stored->segment != segment) return false;
                   if (stored->entry.offset != place.offset) return false;
                   entries.push_back(std::move(stored->entry));
                   return true;
                 });
  } catch (const std::system_error&) {
    return entries;
  }
  return entries;
}

}  // namespace halvard::store
