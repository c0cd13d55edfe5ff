// Plays the reference instrument's traffic into three disk stores on one disk, and reports how long
// appends wait for their sync, the CPU used, and the time to open a store again.

#include <unistd.h>

#include <CLI/CLI.hpp>

#include <algorithm>
#include <future>
#include <list>
#include <random>
#include <thread>

#include "storage/blobs/blob_store.hpp"
#include "storage/store/wrapped_file_system.hpp"
#include "store/mailbox.hpp"

namespace halvard::store {
namespace {

constexpr int kNodes = 3;
constexpr int kStreams = 8;
constexpr int kPulseHz = 60;
constexpr size_t kBlobBytes = 300000;

struct Options {
  std::string directory = std::filesystem::temp_directory_path();
  double megabytes_per_second = 190;
  int seconds = 8;
  /// With 0, nothing is trimmed and every file is new.
  int kept_seconds = 2;
  bool page_cache = false;
  bool delete_files = false;
  int blobs_per_second = 0;
  /// For each stream, readers that go over what is kept again and again, with nothing cached.
  int replays = 0;
};

/// Deletes a trimmed file, and leaves an empty one as the spare.
class Deleting : public WrappedFileSystem {
 public:
  using WrappedFileSystem::WrappedFileSystem;

  void rename(const Path& from, const Path& to) override {
    if (to.extension() != ".spare") return WrappedFileSystem::rename(from, to);
    remove(from);
    open(to, Mode::kWrite);
  }
};

Instant now() {
  return std::chrono::steady_clock::now();
}

double cpu_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

Bytes noise(size_t size) {
  std::vector<uint8_t> bytes(size);
  std::ranges::generate(bytes, std::minstd_rand());
  return Bytes(std::move(bytes));
}

void put_blobs(const std::stop_token& stop, const Path& directory, int per_second) {
  const std::shared_ptr<blobs::BlobStore> blob_store = blobs::open_disk_blob_store(directory);
  const Bytes data = noise(kBlobBytes);
  const Instant start = now();
  for (int count = 0; per_second > 0 && !stop.stop_requested(); ++count) {
    std::this_thread::sleep_until(start + count * Duration(1s) / per_second);
    if (!blob_store->put(std::to_string(count % per_second), {static_cast<uint64_t>(count), data}))
      return;
  }
}

class Replay {
 public:
  Replay(Store& store, SegmentId segment) : store_(store), segment_(std::move(segment)) {}

  void go_on() {
    const std::vector<OffsetRange> held = store_.held(segment_);
    if (reading_.waiting() || held.empty()) return;
    if (next_ < held.front().begin || next_ >= held.front().end) next_ = held.front().begin;
    reading_ =
        store_.read(segment_, next_, 4 << 20, [this](const std::vector<log::Entry>& entries) {
          next_ = next_ + entries.size();
          for (const log::Entry& entry : entries) replayed_bytes += entry.body.size();
          go_on();
        });
  }

  static inline std::atomic<uint64_t> replayed_bytes = 0;

 private:
  Store& store_;
  SegmentId segment_;
  Offset next_;
  Pending reading_;
};

/// The wait of each append after the first trims, in milliseconds.
std::vector<double> play(const Options& options, const DiskOptions& disk, Instant start) {
  Mailbox mailbox;
  const std::unique_ptr<Store> store = open_disk_store(disk, mailbox.post());
  const std::jthread blobs(put_blobs, disk.directory / "blobs", options.blobs_per_second);
  const Bytes body =
      noise(static_cast<size_t>(options.megabytes_per_second * 1e6 / kPulseHz / kStreams));
  std::vector<double> waits;
  std::list<Replay> replays;
  for (int reader = 0; reader < options.replays * kStreams; ++reader) {
    replays.emplace_back(*store, SegmentId{std::to_string(reader % kStreams)});
  }
  for (int pulse = 0; pulse < options.seconds * kPulseHz; ++pulse) {
    mailbox.run_until([] { return false; }, start + pulse * Duration(1s) / kPulseHz - now());
    for (Replay& replay : replays) replay.go_on();
    const int old = pulse - options.kept_seconds * kPulseHz;
    for (int stream = 0; stream < kStreams; ++stream) {
      const SegmentId segment{std::to_string(stream)};
      store->append(segment, {.offset = Offset{static_cast<uint64_t>(pulse)}, .body = body},
                    [&waits, sent = now(), counts = old > kPulseHz](WriteStatus status) {
                      if (status != WriteStatus::kSynced)
                        throw std::runtime_error("a write failed");
                      if (counts) waits.push_back(1e3 * to_seconds(now() - sent));
                    });
      if (options.kept_seconds > 0 && old > 0)
        store->trim(segment, Offset{static_cast<uint64_t>(old)});
    }
  }
  mailbox.run_until([&] { return store->unsynced_bytes() == 0; });
  return waits;
}

void measure(const Options& options, const Path& directory) {
  DiskOptions disk{.file_system = local_file_system(!options.page_cache)};
  if (options.delete_files) disk.file_system = std::make_shared<Deleting>(disk.file_system);
  if (options.replays > 0) disk.cache_bytes = 0;
  const double cpu_before = cpu_seconds();
  const Instant start = now() + 200ms;
  std::vector<std::future<std::vector<double>>> nodes;
  for (int node = 0; node < kNodes; ++node) {
    disk.directory = directory / std::to_string(node);
    nodes.push_back(std::async(std::launch::async, play, options, disk, start));
  }
  std::vector<double> waits;
  for (auto& node : nodes) std::ranges::copy(node.get(), std::back_inserter(waits));
  const double cores = (cpu_seconds() - cpu_before) / options.seconds;

  if (options.replays > 0) {
    fmt::print("replayed {:.0f} MB/s, ",
               static_cast<double>(Replay::replayed_bytes) / 1e6 / options.seconds);
  }
  Mailbox mailbox;
  const Instant opening = now();
  const std::unique_ptr<Store> store = open_disk_store(disk, mailbox.post());
  std::ranges::sort(waits);
  fmt::print(
      "p50 {:.2f} ms, p99 {:.2f} ms, max {:.1f} ms, {:.3f} cores; opens {:.1f} GB in {:.0f} ms\n",
      waits.at(waits.size() / 2), waits.at(waits.size() * 99 / 100), waits.back(), cores,
      static_cast<double>(store->used_bytes()) / 1e9, 1e3 * to_seconds(now() - opening));
}

}  // namespace
}  // namespace halvard::store

int main(int count, char** arguments) {
  using namespace halvard::store;
  Options options;
  CLI::App app("Measures three log nodes' disk stores on one disk");
  app.add_option("--directory", options.directory);
  app.add_option("--megabytes-per-second", options.megabytes_per_second, "For each node");
  app.add_option("--seconds", options.seconds);
  app.add_option("--kept-seconds", options.kept_seconds, "0: never trim");
  app.add_option("--blobs-per-second", options.blobs_per_second, "Of 300 KB, for each node");
  app.add_option("--replays", options.replays, "Readers of each stream that need the disk");
  app.add_flag("--page-cache", options.page_cache, "Instead of direct I/O");
  app.add_flag("--delete-files", options.delete_files, "Instead of reusing them");
  CLI11_PARSE(app, count, arguments);
  const Path directory = Path(options.directory) / fmt::format("halvard-bench-{}", ::getpid());
  const std::shared_ptr<void> cleanup(nullptr, [&](void*) { remove_all(directory); });
  measure(options, directory);
}
