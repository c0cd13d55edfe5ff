#include "storage/archive/neighbour.hpp"

#include <system_error>

#include "base/planted.hpp"
#include "storage/store/journal_file.hpp"

namespace halvard::archive {
namespace {

/// Pieces that follow each other share a read of up to this size, which stays in the cache.
constexpr uint64_t kMaxReadBytes = uint64_t{1900} << 10;

bool follows(const store::Whereabouts& next, const store::Whereabouts& last) {
  return next.salt == last.salt && next.position >= last.end() &&
         next.position < last.end() + store::kBlockBytes;
}

}  // namespace

Pending Neighbour::read(const pieces::Name& name, const store::Whereabouts& where, OnRead done) {
  auto [handle, guarded] = Pending::guard(std::move(done));
  waiting_.push_back({name, where});
  callers_.push_back(std::move(guarded));
  if (!reading_.waiting()) reading_ = env_.after({}, [this] { start(); });
  return std::move(handle);
}

void Neighbour::start() {
  if (waiting_.empty()) return;
  const auto reads = std::make_shared<std::vector<Read>>(std::exchange(waiting_, {}));
  reading_ = env_.offload(
      [reads, files = files_, directory = log_.directory] {
        for (std::span left(*reads); !left.empty();) {
          size_t count = 1;
          while (count < left.size() && follows(left[count].where, left[count - 1].where) &&
                 left[count].where.end() - left.front().where.position <= kMaxReadBytes) {
            ++count;
          }
          read_together(*files, directory, left.first(count));
          left = left.subspan(count);
        }
      },
      [this, reads, callers = std::exchange(callers_, {})] {
        start();
        for (size_t one = 0; one < callers.size(); ++one) callers[one]((*reads)[one].found);
      });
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
    if (where.end() - first.position > bytes.size()) return;
    const std::optional<Bytes> payload = store::unchecked_payload(
        bytes.slice(where.position - first.position, where.length), where.salt, where.position);
    const auto stored = payload ? decode<store::StoredEntry>(*payload) : std::nullopt;
    if (!stored || stored->entry.body.empty()) continue;
    const Bytes& blocks = stored->entry.body;
    if (checksum(blocks.span()) != name.hash && !planted(Bug::kTakenOverUnread)) continue;
    const auto position = static_cast<uint32_t>(first.position + (blocks.data() - bytes.data()));
    found = {blocks, {path, position, name.hash}};
  }
}

}  // namespace halvard::archive
