#include "storage/archive/taken_file.hpp"

#include <algorithm>
#include <system_error>

#include "base/planted.hpp"

namespace halvard::archive {
namespace {

using store::kBlockBytes;

/// Bodies that are no further apart share a read.
constexpr uint64_t kMaxGapBytes = uint64_t{64} << 10;
constexpr uint64_t kCopyBytes = uint64_t{2} << 20;

}  // namespace

std::vector<std::pair<uint64_t, uint64_t>> blocks_of(std::vector<BodyPlace> bodies) {
  std::ranges::sort(bodies, {}, &BodyPlace::position);
  std::vector<std::pair<uint64_t, uint64_t>> stretches;
  for (const BodyPlace& body : bodies) {
    const uint64_t begin = body.position / kBlockBytes * kBlockBytes;
    if (stretches.empty() || stretches.back().second < begin) stretches.emplace_back(begin, begin);
    stretches.back().second = store::round_up(body.end(), kBlockBytes);
  }
  return stretches;
}

bool TakenFile::take(const store::Path& logs_file) const {
  bool taken = false;
  try {
    files_.link(logs_file, path_);
    // By the log node's name, which shows that this is the other of the two.
    taken = files_.count_names(logs_file) == 2 || planted(Bug::kTakenOverTwice);
  } catch (const std::system_error&) {
    taken = false;
  }
  if (!taken) files_.remove(path_);
  return taken;
}

std::vector<Bytes> TakenFile::read(std::span<const BodyPlace> bodies) const {
  std::vector<Bytes> found;
  if (bodies.empty()) return found;
  const auto file = files_.open(path_, store::FileSystem::Mode::kRead);
  const auto apart = [](const BodyPlace& one, const BodyPlace& next) {
    return next.position < one.end() || next.position > one.end() + kMaxGapBytes;
  };
  for (auto first = bodies.begin(); first != bodies.end();) {
    const auto last = std::min(std::adjacent_find(first, bodies.end(), apart), bodies.end() - 1);
    const uint64_t start = first->position;
    const Bytes bytes = file->read(start, last->end() - start);
    for (; first <= last; ++first) {
      if (first->end() - start > bytes.size()) return found;
      Bytes body = bytes.slice(first->position - start, first->length);
      if (checksum(body.span()) != first->hash) return found;
      found.push_back(std::move(body));
    }
  }
  return found;
}

std::optional<uint64_t> TakenFile::size() const {
  try {
    return files_.open(path_, store::FileSystem::Mode::kRead)->size();
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

void TakenFile::copy_to(const store::Path& path, std::span<const BodyPlace> bodies) const {
  const auto from = files_.open(path_, store::FileSystem::Mode::kRead);
  const auto to = files_.open(path, store::FileSystem::Mode::kWrite);
  to->truncate(0);
  const std::shared_ptr<uint8_t> buffer = store::allocate_blocks(kCopyBytes);
  for (auto [position, end] : blocks_of({bodies.begin(), bodies.end()})) {
    for (; position < end; position += kCopyBytes) {
      const std::span blocks(buffer.get(), std::min(end - position, kCopyBytes));
      const Bytes bytes = from->read(position, blocks.size());
      std::fill(std::ranges::copy(bytes.span(), blocks.begin()).out, blocks.end(), 0);
      to->write(position, blocks);
    }
  }
  to->sync();
  if (TakenFile(files_, path).read(bodies).size() != bodies.size()) {
    throw std::system_error(std::make_error_code(std::errc::io_error),
                            path.string() + " does not read back as it was written");
  }
}

bool TakenFile::cut_at(uint64_t end) const {
  if (files_.count_names(path_) > 1) return false;
  if (size() > end) files_.open(path_, store::FileSystem::Mode::kWrite)->truncate(end);
  return true;
}

}  // namespace halvard::archive
