// Raw bytes rarely pass a checksum, so the input is also written as records and then damaged.

#include <map>

#include "base/check.hpp"
#include "base/error.hpp"
#include "storage/store/catalog.hpp"
#include "store/fuzz_input.hpp"
#include "store/memory_file_system.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halvard;
  using namespace halvard::store;
  scan_records(Bytes::copy_of({data, size}), 0, [](uint64_t, const Bytes&) {});

  sim::FuzzInput input(data, size);
  const auto disk = std::make_shared<sim::MemoryFileSystem>();
  const JournalFile name{1, 77};
  const Path path = Path("log") / name.name();
  const std::unique_ptr<File> file = disk->open(path, FileSystem::Mode::kWrite);
  Batch batch;
  batch.start(name.salt, 0);
  std::map<uint64_t, Bytes> written;
  for (uint64_t left = input.number(1, 8); left > 0; --left) {
    Bytes payload = input.bytes(255);
    if (input.flag()) {
      payload = encode(
          StoredEntry{{"stream"}, {.offset = {input.number(0, UINT64_MAX)}, .body = payload}});
    }
    written[batch.add({payload})] = payload;
    if (left == 1 || input.flag()) batch.write_to(*file);
  }
  const uint64_t flips = input.number(0, 3);
  for (uint64_t flip = 0; flip < flips; ++flip) {
    disk->flip_bit(path, input.number(0, file->size() - 1));
  }

  // A scan finds nothing that was not written, and a flipped bit costs one record at most.
  size_t found = 0;
  scan_records(file->read(0, file->size()), name.salt,
               [&](uint64_t position, const Bytes& payload) {
                 HALVARD_CHECK(written.at(position) == payload);
                 ++found;
               });
  HALVARD_CHECK(found + flips >= written.size());

  // Half the time, some of the input poses as the file's table.
  if (input.flag()) {
    save_record(*disk, Path("log") / name.table_name(), {input.bytes(255)});
  }
  Catalog catalog(0, [](const JournalFile&) {});
  const Contents contents = survey_file(*disk, "log", name).contents;
  catalog.hold_all(name, contents);
  for (const auto& [segment, places] : contents) {
    for (const Place& place : places) {
      read_entries(*disk, "log", name, segment, catalog.places(segment, place.offset, 1 << 20));
    }
  }
  for (const auto& [segment, places] : contents) catalog.trim(segment, Offset::max());
  return 0;
}
