#include "storage/archive/served_store.hpp"

#include <algorithm>
#include <deque>

#include "base/check.hpp"
#include "formats/log_slicing.hpp"
#include "storage/log/archive_port.hpp"
#include "storage/log/ranges.hpp"
#include "storage/store/read_queue.hpp"

namespace halvard::archive {
namespace {

using store::SegmentId;

/// What has been read stays in memory within these limits, and for about that long.
constexpr size_t kMaxKeptBytes = size_t{512} << 20;
constexpr size_t kMaxKeptReads = 256;
constexpr Duration kKeptFor = 10s;
constexpr Duration kReadStalledAfter = 2s;
/// About a page of runs.
constexpr size_t kSearchReadBytes = size_t{128} << 10;

class ServedDirectory final : public ServedStore {
 public:
  ServedDirectory(Env& env, std::shared_ptr<Directory> directory, ShownEnd shown_end,
                  std::set<std::string> searched)
      : env_(env),
        directory_(std::move(directory)),
        shown_end_(std::move(shown_end)),
        searched_(std::move(searched)) {}

  Pending read(const SegmentId& segment, Offset from, size_t max_bytes,
               std::function<void(std::vector<log::Entry>)> done) override {
    return enqueue({segment, from, max_bytes, std::move(done)});
  }
  Pending read_to_archive(const SegmentId& segment, Offset from, size_t max_bytes,
                          std::function<void(std::vector<log::Entry>)> done) override {
    return enqueue({segment, from, max_bytes, std::move(done), {}, true});
  }
  bool stalled() const override { return reading_.waiting() && !stalling_.waiting(); }
  void note_searched(const std::string& stream) override { searched_.insert(stream); }

  std::vector<SegmentId> segments() const override {
    std::vector<SegmentId> ids;
    for (const auto& [stream, files] : directory_->streams.now())
      ids.push_back(log::archive_segment(stream));
    return ids;
  }

  std::vector<OffsetRange> held(const SegmentId& segment) const override {
    const StreamFiles* const files = find(segment);
    if (files == nullptr) return {};
    return log::without(files->held(), {{shown_end_(segment.stream), Offset::max()}});
  }

  /// It may answer with an earlier entry, if only the disk knows the exact one.
  std::optional<Offset> seek(const SegmentId& segment, Pulse pulse) const override {
    const StreamFiles* const files = find(segment);
    return files != nullptr ? files->seek(pulse) : std::nullopt;
  }

  void append(const SegmentId&, log::Entry, std::function<void(store::WriteStatus)>) override {
    refuse();
  }
  void trim(const SegmentId&, Offset) override { refuse(); }
  void set_note(const std::string&, Bytes) override { refuse(); }
  const store::Notes& notes() const override { return notes_; }
  size_t unsynced_bytes() const override { return 0; }
  store::Space space() const override { return store::Space::kFull; }
  uint64_t used_bytes() const override { return directory_->bytes(); }
  uint64_t free_bytes() const override { return 0; }

 private:
  struct Request {
    SegmentId segment;
    Offset from;
    size_t max_bytes = 0;
    std::function<void(std::vector<log::Entry>)> done;
    std::weak_ptr<const void> wanted;
    bool patient = false;
  };

  struct Kept {
    std::string stream;
    std::vector<log::Entry> entries;
    size_t bytes = 0;
    Instant read_at;
  };

  Pending enqueue(Request request) {
    auto [handle, guarded] = Pending::guard(std::move(request.done));
    request.done = std::move(guarded);
    request.wanted = handle.watch();
    if (searched_.contains(request.segment.stream)) {
      request.max_bytes = std::min(request.max_bytes, kSearchReadBytes);
    }
    arrived_.push_back(std::move(request));
    if (!serving_.waiting()) serving_ = env_.after({}, [this] { serve(); });
    return std::move(handle);
  }

  /// Answers what it can from memory. It goes to the disk for one read at a time, so that however
  /// many readers there are, archiving waits for only one.
  void serve() {
    for (Request& request : std::exchange(arrived_, {})) {
      if (request.wanted.expired()) continue;
      if (std::vector<log::Entry> entries = recall(request); !entries.empty()) {
        request.done(std::move(entries));
      } else {
        queue_.push(std::move(request));
      }
    }
    if (!reading_.waiting()) {
      if (std::optional<Request> next = queue_.take_first()) load(std::move(*next));
    } else if (stalled()) {
      for (const Request& request : queue_.take_if([](const Request& one) { return !one.patient; }))
        request.done({});
    }
  }

  std::vector<log::Entry> recall(const Request& request) const {
    const auto kept = std::ranges::find_if(kept_, [&](const Kept& read) {
      return read.entries.front().offset <= request.from &&
             request.from <= read.entries.back().offset && read.stream == request.segment.stream;
    });
    std::vector<log::Entry> entries;
    if (kept == kept_.end()) return entries;
    size_t bytes = 0;
    for (const log::Entry& entry :
         std::span(kept->entries).subspan(request.from - kept->entries.front().offset)) {
      bytes += log::weight(entry);
      if (!entries.empty() && bytes > request.max_bytes) break;
      entries.push_back(entry);
    }
    return entries;
  }

  /// A reader whose read stalls is sent to another archive. But if the last read was as slow, it
  /// waits, or a disk that is always slow would serve nobody.
  void load(Request request) {
    const auto entries = std::make_shared<std::vector<log::Entry>>();
    const bool waits = request.patient || last_read_stalled_;
    stalling_ = env_.after(kReadStalledAfter, [this, waits, done = request.done] {
      if (!waits) done({});
      serve();
    });
    reading_ = env_.offload(
        [directory = directory_, files = find(request.segment), from = request.from,
         end = shown_end_(request.segment.stream), max_bytes = request.max_bytes, entries] {
          if (files != nullptr) *entries = files->read(from, max_bytes, end);
        },
        [this, request, entries, waits] {
          last_read_stalled_ = !std::exchange(stalling_, {}).waiting();
          if (!entries->empty() && std::ranges::none_of(*entries, &log::Entry::deleted)) {
            keep({.stream = request.segment.stream, .entries = *entries, .read_at = env_.now()});
            const OffsetRange read{entries->front().offset, entries->back().end()};
            std::ranges::move(queue_.take_within(request.segment, read),
                              std::back_inserter(arrived_));
          }
          if (waits || !last_read_stalled_) request.done(std::move(*entries));
          serve();
        });
  }

  void keep(Kept read) {
    for (const log::Entry& entry : read.entries) read.bytes += log::weight(entry);
    kept_bytes_ += kept_.emplace_front(std::move(read)).bytes;
    forget_old();
  }

  void forget_old() {
    const auto is_due = [this] {
      return kept_bytes_ > kMaxKeptBytes || kept_.size() > kMaxKeptReads ||
             env_.now() >= kept_.back().read_at + kKeptFor;
    };
    for (; !kept_.empty() && is_due(); kept_.pop_back()) kept_bytes_ -= kept_.back().bytes;
    if (kept_.empty()) return;
    forgetting_ =
        env_.after(kept_.back().read_at + kKeptFor - env_.now(), [this] { forget_old(); });
  }

  static void refuse() { fail_invariant("readers do not change the archive", __FILE__, __LINE__); }

  StreamFiles* find(const SegmentId& segment) const {
    const auto stream = directory_->streams.now().find(segment.stream);
    return stream == directory_->streams.now().end() ? nullptr : stream->second.get();
  }

  Env& env_;
  std::shared_ptr<Directory> directory_;
  ShownEnd shown_end_;
  std::set<std::string> searched_;
  store::Notes notes_;
  /// Those that have yet to be looked for in memory, and those that were not found there. There is
  /// at most one for each read that the log's sessions have under way.
  std::vector<Request> arrived_;
  store::ReadQueue<Request> queue_;
  Pending serving_;
  Pending reading_;
  Pending stalling_;
  bool last_read_stalled_ = false;
  /// Newest first.
  std::deque<Kept> kept_;
  size_t kept_bytes_ = 0;
  Pending forgetting_;
};

}  // namespace

std::unique_ptr<ServedStore> make_served_store(Env& env, std::shared_ptr<Directory> directory,
                                               ShownEnd shown_end, std::set<std::string> searched) {
  return std::make_unique<ServedDirectory>(env, std::move(directory), std::move(shown_end),
                                           std::move(searched));
}

}  // namespace halvard::archive
