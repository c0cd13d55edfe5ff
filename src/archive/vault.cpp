#include "archive/vault.hpp"

#include <system_error>

#include "base/check.hpp"
#include "base/error.hpp"
#include "log/archive_port.hpp"
#include "log/ranges.hpp"

namespace halvard::archive {
namespace {

using store::SegmentId;

class ReadingRoom : public store::Store {
 public:
  ReadingRoom(Env& env, std::shared_ptr<Vault> vault) : env_(env), vault_(std::move(vault)) {}

  Pending read(const SegmentId& segment, Offset from, size_t max_bytes,
               std::function<void(std::vector<log::Entry>)> done) override {
    auto [handle, guarded] = Pending::guard(std::move(done));
    queue_.push_back({segment, from, max_bytes, std::move(guarded), handle.watch()});
    if (!reading_.waiting()) read_next();
    return std::move(handle);
  }

  std::vector<SegmentId> segments() const override {
    std::vector<SegmentId> ids;
    for (const auto& [stream, files] : vault_->streams) ids.push_back(log::archive_segment(stream));
    return ids;
  }

  std::vector<OffsetRange> held(const SegmentId& segment) const override {
    const StreamFiles* const files = find(segment);
    return files != nullptr ? files->held() : std::vector<OffsetRange>();
  }

  /// It may answer with an earlier entry, since only the disk knows the exact one.
  std::optional<Offset> seek(const SegmentId& segment, Pulse pulse) const override {
    const StreamFiles* const files = find(segment);
    const std::optional<Chunk> chunk = files != nullptr ? files->chunk_for(pulse) : std::nullopt;
    if (!chunk) return std::nullopt;
    return chunk->offsets.begin + (chunk->reach <= pulse ? 1 : 0);
  }

  void append(const SegmentId&, log::Entry, std::function<void(store::WriteStatus)>) override {
    refuse();
  }
  void trim(const SegmentId&, Offset) override { refuse(); }
  void set_note(const std::string&, Bytes) override { refuse(); }
  const store::Notes& notes() const override { return notes_; }
  size_t unsynced_bytes() const override { return 0; }
  store::Space space() const override { return store::Space::kFull; }
  uint64_t used_bytes() const override { return vault_->bytes(); }
  uint64_t free_bytes() const override { return 0; }

  void add_to(Report& report) const override {
    for (const auto& [stream, offset] : damaged_) {
      report.problems.push_back(
          fmt::format("Entry {} of {} is damaged in the archive. Restore its file from a backup.",
                      offset, stream));
    }
  }

 private:
  struct Request {
    SegmentId segment;
    Offset from;
    size_t max_bytes = 0;
    std::function<void(std::vector<log::Entry>)> done;
    std::weak_ptr<const void> wanted;
  };

  /// One at a time, so that however many readers there are, archiving waits for only one.
  void read_next() {
    std::erase_if(queue_, [](const Request& request) { return request.wanted.expired(); });
    if (queue_.empty()) return;
    const Request request = std::move(queue_.front());
    queue_.pop_front();
    const auto entries = std::make_shared<std::vector<log::Entry>>();
    reading_ = env_.offload(
        [vault = vault_, files = find(request.segment), from = request.from,
         max_bytes = request.max_bytes, entries] {
          if (files != nullptr) *entries = files->read(from, max_bytes);
        },
        [this, request, entries] {
          if (entries->empty() && log::contains(held(request.segment), request.from)) {
            damaged_[request.segment.stream] = request.from;
          }
          read_next();
          request.done(std::move(*entries));
        });
  }

  static void refuse() { fail_invariant("readers do not change the archive", __FILE__, __LINE__); }

  StreamFiles* find(const SegmentId& segment) const {
    const auto stream = vault_->streams.find(segment.stream);
    return stream == vault_->streams.end() ? nullptr : stream->second.get();
  }

  Env& env_;
  std::shared_ptr<Vault> vault_;
  store::Notes notes_;
  /// At most one for each read that the log's sessions have under way.
  std::deque<Request> queue_;
  Pending reading_;
  /// By stream, the latest entry that a reader wanted and could not have.
  std::map<std::string, Offset> damaged_;
};

}  // namespace

uint64_t Vault::bytes() const {
  uint64_t sum = 0;
  for (const auto& [name, stream] : streams) sum += stream->bytes();
  return sum;
}

std::shared_ptr<Vault> open_vault(std::shared_ptr<FileSystem> files, const Path& directory,
                                  const std::vector<Instrument>& instruments,
                                  StreamFiles::Limits limits) {
  try {
    files->make_directory(directory);
    auto vault = std::make_shared<Vault>(Vault{files, directory, files->lock(directory)});
    for (const Instrument& instrument : instruments) {
      for (const std::string& stream : streams_of(instrument)) {
        vault->streams[stream] = std::make_unique<StreamFiles>(
            files, stream_directory(directory, stream), FileSystem::Mode::kWrite, limits);
      }
    }
    return vault;
  } catch (const std::system_error& error) {
    throw Error("{}", error.what());
  }
}

std::unique_ptr<store::Store> make_reading_room(Env& env, std::shared_ptr<Vault> vault) {
  return std::make_unique<ReadingRoom>(env, std::move(vault));
}

Pending attempt(Env& env, std::function<void()> work,
                std::function<void(const std::string&)> done) {
  const auto failure = std::make_shared<std::string>();
  return env.offload(
      [work = std::move(work), failure] {
        try {
          work();
        } catch (const std::runtime_error& error) {
          *failure = error.what();
        }
      },
      [done = std::move(done), failure] { done(*failure); });
}

}  // namespace halvard::archive
