#include "storage/archive/repair.hpp"

#include <algorithm>

#include "formats/log_slicing.hpp"

namespace halvard::archive {
namespace {

/// The scrubber reads this much at a time, and rests this long at most: 0.9 TB a day or more.
constexpr size_t kScrubBytes = size_t{1} << 20;
constexpr Duration kScrubRest = 100ms;
/// A larger archive is read faster, so that a pass takes this long.
constexpr Duration kScrubPass = std::chrono::days(7);
constexpr uint64_t kStepsPerMeasure = 64;
constexpr Duration kPassRest = 5s;
/// What a read costs the disk, however little it brings.
constexpr size_t kLeastReadBytes = size_t{64} << 10;
constexpr Duration kScrubStalledAfter = 10s;
/// A hole may go without a write, as by a deletion. While it stays, the fault recurs.
constexpr Duration kFaultKeptFor = 30s;

}  // namespace

void Repair::advance() {
  if (work_.waiting() || std::exchange(requested_, true)) return;
  step_.reset();
  const bool urgent = std::ranges::any_of(
      keepers_, [](const auto& keeper) { return keeper.second.inherits_last_copies(); });
  step_ = (urgent ? urgent_credit_ : credit_).request([this] {
    requested_ = false;
    if (!start_any()) step_.reset();
  });
}

void Repair::forget(const std::string& stream) {
  if (stream == last_stream_) work_.cancel();
}

std::string Repair::fault() const {
  return env_.now() < written_at_ + kFaultKeptFor ? fault_ : "";
}

bool Repair::start_any() {
  auto next = keepers_.upper_bound(last_stream_);
  for (size_t left = keepers_.size(); left > 0; --left, ++next) {
    if (next == keepers_.end()) next = keepers_.begin();
    if (start(next->second)) return true;
  }
  return false;
}

bool Repair::start(StreamKeeper& keeper) {
  Stream& stream = keeper.stream();
  Offset& cursor = cursors_[stream.name];
  const log::Ranges holes = log::without(keeper.repairable(), {{Offset{}, cursor}});
  cursor = {};
  if (holes.empty()) return false;
  last_stream_ = stream.name;
  cursor = holes.front().end;
  stream.fetch(holes.front(), work_, [this, &stream, &cursor](auto entries) {
    if (!entries || entries->empty() || !stream.admit(*entries)) return;
    stream.context.idleness.end();
    cursor = entries->back().end();
    const uint64_t count = cursor - entries->front().offset;
    work_ = stream.write(std::move(*entries), false, [this, count](const std::string& failure) {
      fault_ = is_disk_fault(failure) ? failure : "";
      written_at_ = env_.now();
      if (!failure.empty()) return;
      repaired_entries_ += count;
      advance();
    });
  });
  return true;
}

Duration scrub_rest(uint64_t archive_bytes, uint64_t read_bytes, Duration took) {
  const double part = static_cast<double>(read_bytes) / static_cast<double>(archive_bytes + 1);
  const auto turn = std::chrono::duration_cast<Duration>(kScrubPass * std::min(part, 1.0));
  return std::min(std::max(turn - took, took), kScrubRest);
}

struct Scrubber::Cursor {
  std::shared_ptr<Directory> directory;
  /// Those of this pass.
  const StreamMap* streams = &directory->streams.now();
  StreamMap::const_iterator stream;
  Offset offset;
  /// What the last step has got past.
  uint64_t read_bytes = 0;
  /// As it was a few steps ago.
  uint64_t archive_bytes = 0;
  uint64_t steps = 0;

  void read_some() {
    if (steps++ % kStepsPerMeasure == 0) archive_bytes = directory->bytes();
    read_bytes = 0;
    for (size_t bytes = 0; bytes < kScrubBytes && stream != streams->end();) {
      StreamFiles& files = *stream->second;
      const std::optional<Extent> extent = files.extent_from(offset);
      if (!extent) {
        ++stream;
        offset = {};
        continue;
      }
      const std::vector<log::Entry> entries =
          files.read(offset = std::max(offset, extent->offsets.begin), kScrubBytes);
      offset = entries.empty() ? offset + 1 : entries.back().end();
      size_t found = 0;
      for (const log::Entry& entry : entries) found += log::weight(entry);
      bytes += kLeastReadBytes + found;
      read_bytes += found;
    }
  }
};

// It starts anywhere, so that restarts leave no part unread for ever.
Scrubber::Scrubber(Env& env, std::shared_ptr<Directory> directory)
    : env_(env), cursor_(std::make_shared<Cursor>(Cursor{std::move(directory)})) {
  const StreamMap& streams = *cursor_->streams;
  cursor_->stream = streams.end();
  uint64_t seen = 0;
  for (auto stream = streams.begin(); stream != streams.end(); ++stream) {
    if (stream->second->bytes() == 0 || env.random() % ++seen != 0) continue;
    cursor_->stream = stream;
    cursor_->offset = Offset{env.random() % (stream->second->end().value + 1)};
  }
  step_ = env_.after(kScrubRest, [this] { step(); });
}

bool Scrubber::stalled() const {
  return reading_since_ && env_.now() - *reading_since_ > kScrubStalledAfter;
}

void Scrubber::step() {
  reading_since_ = env_.now();
  step_ = attempt(
      env_, [cursor = cursor_] { cursor->read_some(); },
      [this](const std::string& /*failure*/) {
        const Duration took = env_.now() - std::exchange(reading_since_, {}).value();
        const Duration rest = scrub_rest(cursor_->archive_bytes, cursor_->read_bytes, took);
        const bool passed = cursor_->stream == cursor_->streams->end();
        if (passed) {
          cursor_->streams = &cursor_->directory->streams.now();
          cursor_->stream = cursor_->streams->begin();
        }
        laps_ += passed ? 1 : 0;
        step_ = env_.after(passed ? kPassRest : rest, [this] { step(); });
      });
}

}  // namespace halvard::archive
