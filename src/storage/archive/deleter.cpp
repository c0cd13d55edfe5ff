#include "storage/archive/deleter.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>

#include "formats/source_record.hpp"

namespace halvard::archive {
namespace {

constexpr Duration kRetryDelay = 1s;

/// One walk over the part of a stream that a deletion concerns.
///
/// Chunks well inside it go, and one entry stands for them. Those at its edges keep their entries
/// without the events, so that a reader of the pulses before or after never meets a gap.
struct Walk {
  StreamFiles* files = nullptr;
  Deletion order;
  /// The first walk only removes, which works on a full disk.
  bool writes = false;

  std::optional<Offset> cursor;
  /// No entry from the cursor on tells about a pulse before this.
  Pulse closed;

  /// Returns whether there may be more.
  bool advance() {
    if (!cursor) {
      if (writes) files->secure();
      const std::optional<Chunk> first = files->chunk_for(order.begin);
      cursor = first && first->reach <= order.begin ? first->offsets.begin : Offset{};
    }
    const std::optional<Extent> extent = files->extent_from(*cursor);
    if (!extent || closed >= order.end) return false;
    const bool hole = *cursor < extent->offsets.begin;
    const OffsetRange offsets =
        hole ? OffsetRange{*cursor, extent->offsets.begin} : extent->offsets;
    cursor = offsets.end;

    // Only what follows can show that a hole is inside, so a chunk is judged by that too.
    const Pulse reach = files->reach_around({offsets.end, offsets.end}).second;
    const bool inside = closed >= order.begin && reach <= order.end && offsets.end < files->end();
    if (inside && !hole) files->remove(*extent);
    if (inside && writes) {
      const log::Entry gap{
          .offset = offsets.begin, .reach = reach, .deleted = offsets.end - offsets.begin};
      files->replace({&gap, 1});
    }
    if (!inside && !hole) visit_edge(*extent);
    return true;
  }

  void visit_edge(const Extent& extent) {
    for (const log::Entry& first : files->read(extent.offsets.begin, 1)) {
      closed = std::max(closed, decode<Record>(first.head).value_or(Record()).closed);
    }
    if (!writes) return;
    std::vector<log::Entry> entries = files->read_all(extent.offsets);
    const Deletions only{{order}};
    // The rest of a chunk that was being replaced before a crash must go too.
    bool changed = extent.offsets != extent.chunk.offsets;
    for (log::Entry& entry : entries) changed = only.strip(entry) || changed;
    if (changed) files->replace(entries);
  }
};

}  // namespace

struct Deleter::Job {
  std::shared_ptr<Directory> directory;
  std::string instrument;
  Deletions deletions;
  std::deque<Walk> walks;
  bool begun = false;
  bool finished = false;
  uint64_t freed_bytes = 0;

  void save() const { save_deletions(*directory->files, directory->path, instrument, deletions); }

  void advance() {
    if (!std::exchange(begun, true)) {
      try {
        save();
      } catch (const std::system_error& error) {
        spdlog::warn("{}; deleting goes on, to make room", error.what());
      }
    } else if (walks.empty()) {
      deletions.pending.clear();
      save();
      finished = true;
    } else {
      const StreamFiles& files = *walks.front().files;
      const uint64_t before = files.bytes();
      if (!walks.front().advance()) walks.pop_front();
      freed_bytes += before - std::min(before, files.bytes());
    }
  }
};

Deleter::Deleter(Env& env, std::shared_ptr<Directory> directory, std::string instrument,
                 std::vector<std::string> streams)
    : env_(env),
      directory_(std::move(directory)),
      instrument_(std::move(instrument)),
      streams_(std::move(streams)),
      deletions_(load_deletions(*directory_->files, directory_->path, instrument_)),
      digest_(deletions_.digest()) {
  if (!deletions_.pending.empty()) start();
}

void Deleter::add(const std::vector<Deletion>& deletions) {
  bool any = false;
  for (const Deletion& one : deletions) any = deletions_.add(one) || any;
  if (any) on_change();
}

void Deleter::forget_after(Pulse pulse) {
  const auto later = [pulse](const Deletion& one) { return one.end > pulse; };
  std::erase_if(deletions_.pending, later);
  if (std::erase_if(deletions_.all, later) > 0) on_change();
}

void Deleter::on_change() {
  digest_ = deletions_.digest();
  if (!busy()) start();
}

void Deleter::start() {
  const auto job = std::make_shared<Job>(Job{directory_, instrument_, deletions_});
  for (const bool writes : {false, true}) {
    for (const Deletion& order : deletions_.pending) {
      if (order.begin == order.end) continue;
      for (const std::string& stream : streams_) {
        job->walks.push_back({directory_->streams.at(stream).get(), order, writes});
      }
    }
  }
  step(job);
}

void Deleter::step(const std::shared_ptr<Job>& job) {
  working_ = attempt(
      env_, [job] { job->advance(); },
      [this, job](const std::string& failure) {
        freed_bytes_ += std::exchange(job->freed_bytes, 0);
        if (!failure.empty()) {
          if (std::exchange(failure_, failure) != failure) spdlog::error("deleting: {}", failure);
          working_ = env_.after(kRetryDelay, [this] { start(); });
          return;
        }
        if (!job->finished) return step(job);
        failure_.clear();
        std::erase_if(deletions_.pending, [&](const Deletion& one) {
          return std::ranges::binary_search(job->deletions.all, one.key(), {}, &Deletion::key);
        });
        if (job->deletions.digest() != digest_) start();
      });
}

}  // namespace halvard::archive
