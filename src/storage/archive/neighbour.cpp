#include "storage/archive/neighbour.hpp"

#include <system_error>

#include "storage/log/placement.hpp"
#include "storage/store/journal_file.hpp"

namespace halvard::archive {
namespace {

/// Pieces that follow each other share a read of up to this size, which stays in the cache.
constexpr uint64_t kMaxReadBytes = uint64_t{1900} << 10;
constexpr uint64_t kThreadsPerInstrument = 4;

bool follows(const store::Whereabouts& next, const store::Whereabouts& last) {
  return next.salt == last.salt && next.position >= last.end() &&
         next.position < last.end() + store::kBlockBytes;
}

}  // namespace

Pending Neighbour::read(const pieces::Name& name, const store::Whereabouts& where, OnRead done) {
  auto [handle, guarded] = Pending::guard(std::move(done));
  const std::string thread =
      fmt::format("{}-{}", name.stream.substr(0, name.stream.find('/')),
                  log::spread(name.stream, name.stripe) % kThreadsPerInstrument);
  Line& line = lines_[thread];
  line.waiting.push_back({name, where});
  line.callers.push_back(std::move(guarded));
  if (!line.reading.waiting()) line.reading = env_.after({}, [this, thread] { start(thread); });
  return std::move(handle);
}

void Neighbour::start(const std::string& thread) {
  Line& line = lines_.at(thread);
  if (line.waiting.empty()) return;
  const auto reads = std::make_shared<std::vector<Read>>(std::exchange(line.waiting, {}));
  const auto work = [reads, files = files_, directory = log_.directory] {
    read_all(*files, directory, *reads);
  };
  const auto done = [this, thread, reads, callers = std::exchange(line.callers, {})] {
    start(thread);
    for (size_t one = 0; one < callers.size(); ++one) callers[one](std::move((*reads)[one].found));
  };
  line.reading =
      offload_in_ ? offload_in_("pieces/" + thread, work, done) : env_.offload(work, done);
}

void Neighbour::read_all(store::FileSystem& files, const store::Path& directory,
                         std::span<Read> reads) {
  while (!reads.empty()) {
    size_t count = 1;
    while (count < reads.size() && follows(reads[count].where, reads[count - 1].where) &&
           reads[count].where.end() - reads.front().where.position <= kMaxReadBytes) {
      ++count;
    }
    read_together(files, directory, reads.first(count));
    reads = reads.subspan(count);
  }
}

void Neighbour::read_together(store::FileSystem& files, const store::Path& directory,
                              std::span<Read> reads) {
  const store::Whereabouts first = reads.front().where;
  const store::Path path = directory / store::file_of(first).name();
  Bytes bytes;
  try {
    bytes = files.open(path, store::FileSystem::Mode::kRead)
                ->read(first.position, reads.back().where.end() - first.position);
  } catch (const std::system_error&) {
    // They are fetched instead.
    return;
  }
  for (auto& [name, where, found] : reads) {
    auto body = find_body(path, bytes, first.position, where, name.hash);
    if (!body) continue;
    auto& [blocks, origin] = *body;
    found = {blocks, events::index_blocks(blocks.span()).value_or(events::BlockIndex()),
             std::move(origin)};
  }
}

}  // namespace halvard::archive
