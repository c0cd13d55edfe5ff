// Opens a stream's directory after the input has damaged, renamed and removed its files.

#include "base/check.hpp"
#include "storage/archive/stream_files.hpp"
#include "store/fuzz_input.hpp"
#include "store/memory_file_system.hpp"

namespace halvard::archive {
namespace {

log::Entry entry_at(Offset offset) {
  return {.offset = offset, .reach = {offset.value}, .head = encode(offset)};
}

void append(StreamFiles& files, size_t count) {
  std::vector<log::Entry> entries;
  while (entries.size() < count) entries.push_back(entry_at(files.end() + entries.size()));
  files.write(entries);
  files.secure();
}

void damage(sim::MemoryFileSystem& disk, sim::FuzzInput& input) {
  const std::vector<Path> paths = disk.find("");
  if (paths.empty()) return;
  const Path& path = paths[input.number(0, paths.size() - 1)];
  const std::unique_ptr<store::File> file = disk.open(path, FileSystem::Mode::kWrite);
  const auto position = input.number(0, file->size());
  switch (input.number(0, 3)) {
    case 0:
      return disk.remove(path);
    case 1:
      return file->truncate(position);
    case 2:
      return disk.rename(path, "stream/" + std::to_string(input.number(0, 99)));
    default:
      if (position < file->size()) disk.flip_bit(path, position);
  }
}

}  // namespace
}  // namespace halvard::archive

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halvard;
  using namespace halvard::archive;
  sim::FuzzInput input(data, size);
  const auto disk = std::make_shared<sim::MemoryFileSystem>();
  for (int boot = 0; boot < 3; ++boot) {
    StreamFiles files(disk, "stream", FileSystem::Mode::kWrite, {.entries = 6});
    const Offset resumed = files.end();
    for (int write = 0; write < 3; ++write) append(files, input.number(0, 5));
    // Whatever is served is right, and all that was just written is served.
    for (Offset offset; offset < files.end(); ++offset) {
      const std::vector<log::Entry> entries = files.read(offset, 1);
      HALVARD_CHECK(entries.empty() ? offset < resumed : entries[0].head == encode(offset));
    }
    for (uint64_t left = input.number(0, 3); left > 0; --left) damage(*disk, input);
  }
  return 0;
}
