#include "archive/shredder.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.hpp"
#include "ingest/records.hpp"

namespace halvard::archive {

namespace {

/// A disk that fails is given this long to recover.
constexpr int kMaxTries = 20;
constexpr Duration kRetryDelay = 1s;

}  // namespace

/// Chunks well inside the run are deleted. Those at its edges keep their entries without the run's
/// events, so that a reader of the pulses before or after never meets a gap.
struct Shredder::Job {
  std::shared_ptr<Vault> vault;
  Instrument instrument;
  Deletion order;
  int64_t revision = 0;

  int tries = 0;
  bool marked = false;
  SourceIndex source = 0;
  /// The first offset of the source's next chunk, and the watermark at the start of the one before.
  std::optional<Offset> cursor;
  std::optional<Pulse> closed;

  bool finished() const { return source == instrument.sources.size(); }

  void advance() {
    if (!std::exchange(marked, true)) {
      save_mark(*vault->files, deletion_mark(vault->directory, instrument.name, order.run),
                encode_rope(order));
    }
    const auto stream = vault->streams.find(instrument.stream_of(source));
    if (instrument.sources[source].has_events() && stream != vault->streams.end() &&
        shred_next(*stream->second)) {
      return;
    }
    ++source;
    cursor.reset();
    closed.reset();
  }

  /// Returns whether there may be more.
  bool shred_next(StreamFiles& files) {
    files.secure();
    if (!cursor) cursor = files.chunk_for(order.begin).value_or(Chunk()).offsets.begin;
    const std::optional<Chunk> chunk = files.chunk_from(*cursor);
    if (!chunk || closed >= order.end) return false;
    cursor = chunk->offsets.begin + 1;

    const std::optional<Chunk> next = files.chunk_from(*cursor);
    const bool inside = closed >= order.begin && next && next->reach <= order.end;
    const uint64_t before = files.bytes();
    if (inside) {
      files.remove(*chunk);
    } else {
      if (!next) files.finish_chunk();
      files.rewrite(*chunk, [&](log::Entry& entry) { return strip(entry, *chunk); });
    }
    order.freed_bytes += before - std::min(before, files.bytes());
    return true;
  }

  bool strip(log::Entry& entry, const Chunk& chunk) {
    const std::optional<Record> record = decode<Record>(entry.head);
    if (!record)
      throw Error("entry {} of {} is malformed", entry.offset, instrument.stream_of(source));
    if (entry.offset == chunk.offsets.begin) closed = record->closed;
    if (entry.body.empty() || record->pulse < order.begin || record->pulse >= order.end)
      return false;
    entry.body = {};
    entry.block_ends.clear();
    return true;
  }
};

void Shredder::consider(const MetaValue& order) {
  const std::optional<Deletion> deletion = decode<Deletion>(order.value);
  if (!deletion || deletion->waiting.empty() || deletion->waiting.front() != env_.address() ||
      working_.waiting() || order.revision <= answered_revision_) {
    return;
  }
  spdlog::warn("deleting the raw events of run {} of {}, by order of {}", deletion->run,
               instrument_.name, deletion->by);
  step(std::make_shared<Job>(Job{vault_, instrument_, *deletion, order.revision}));
}

void Shredder::step(const std::shared_ptr<Job>& job) {
  working_ = attempt(
      env_, [job] { job->advance(); },
      [this, job](const std::string& error) {
        if (error.empty() && !job->finished()) return step(job);
        if (error.empty() || job->tries + 1 == kMaxTries) return finish(*job, error);
        *job = {vault_, instrument_, job->order, job->revision, job->tries + 1};
        working_ = env_.after(kRetryDelay, [this, job] { step(job); });
      });
}

void Shredder::finish(Job& job, const std::string& error) {
  std::vector<Address>& waiting = job.order.waiting;
  waiting.erase(waiting.begin(), error.empty() ? waiting.begin() + 1 : waiting.end());
  job.order.error = error;
  working_ = env_.meta().swap(deletion_key(instrument_.name), job.revision, encode(job.order),
                              [this, revision = job.revision](const SwapResult& result) {
                                if (result.outcome != SwapResult::kUnknown)
                                  answered_revision_ = revision;
                              });
}

}  // namespace halvard::archive
