#include "archive/keeper.hpp"

#include <spdlog/spdlog.h>

#include "archive/marks.hpp"
#include "base/error.hpp"
#include "frames/commit.hpp"
#include "log/slicing.hpp"

namespace halvard::archive {
namespace {

/// Entries are written when they are secured, or sooner once there are this many bytes.
constexpr size_t kWriteBytes = size_t{2} << 20;
/// With this much waiting for the disk, the reader pauses and the log keeps the rest.
constexpr size_t kMaxWaitingBytes = size_t{16} << 20;
constexpr Duration kStalledAfter = 5s;
constexpr Duration kReleaseEvery = 2s;
/// The log keeps this many barrier intervals, so that a restart from either of the last two
/// snapshots needs no archiver.
constexpr double kKeptBarriers = 2.5;

void mark_finished_runs(const Vault& vault, const std::string& instrument,
                        std::span<const log::Entry> entries) {
  for (const log::Entry& entry : entries) {
    const std::optional<Commit> commit = decode<Commit>(entry.head);
    if (!commit || !commit->finished) continue;
    save_mark(*vault.files, finish_mark(vault.directory, instrument, commit->finished->plan.id),
              encode_rope(entry.offset));
  }
}

}  // namespace

Keeper::Keeper(Context& context, const Instrument& instrument, std::string stream)
    : context_(context),
      instrument_(instrument),
      stream_(std::move(stream)),
      files_(*context.vault->streams.at(stream_)),
      written_(files_.end()) {
  // What is old by its pulses goes at once, so that an archiver that keeps restarting still trims.
  if (const std::optional<Chunk> chunk = files_.last_chunk()) {
    const Pulse last = chunk->reach;
    const auto kept = static_cast<uint64_t>(kKeptBarriers * instrument_.barrier_pulses);
    marks_.push_back(
        {Instant::min(), files_.chunk_for(last - std::min(last.value, kept))->offsets.begin});
    follow(written_);
  }
}

void Keeper::follow(Offset from) {
  waiting_.clear();
  waiting_bytes_ = 0;
  next_ = from;
  reader_ =
      context_.port.follow(stream_, next_, [this](log::Entry entry) { take(std::move(entry)); });
}

void Keeper::take(log::Entry entry) {
  next_ = entry.offset + 1;
  waiting_bytes_ += log::weight(entry);
  waiting_.push_back(std::move(entry));
  if (waiting_bytes_ >= kWriteBytes) write();
  if (waiting_bytes_ >= kMaxWaitingBytes) reader_->set_paused(true);
}

void Keeper::write() {
  if (writing_.waiting()) return;
  std::vector<log::Entry> entries;
  size_t bytes = 0;
  if (!starved()) {
    entries.swap(waiting_);
    bytes = std::exchange(waiting_bytes_, 0);
    reader_->set_paused(false);
  }
  const bool secure = std::exchange(securing_, false);
  if (entries.empty() && (!secure || files_.end() == written_)) return;
  const Offset before = written_;
  if (!entries.empty()) written_ = entries.back().offset + 1;
  context_.room_bytes -= bytes;
  writing_since_ = context_.env.now();
  writing_ = attempt(
      context_.env,
      [vault = context_.vault, &files = files_, entries = std::move(entries), before, secure,
       hurried = bytes >= kMaxWaitingBytes * 3 / 4, instrument = instrument_.name,
       frames = stream_ == instrument_.frame_stream()] {
        try {
          // A deletion also secures, and may have met the failure.
          if (files.written() != before) throw Error("its last writes were not kept");
          if (frames) mark_finished_runs(*vault, instrument, entries);
          files.set_hurried(hurried);
          files.write(entries);
          if (secure) files.secure();
        } catch (const std::runtime_error&) {
          files.forget_unsecured();
          throw;
        }
      },
      [this, bytes](const std::string& failure) {
        context_.written_bytes += bytes;
        on_written(failure);
      });
}

void Keeper::on_written(const std::string& failure) {
  if (failure.empty()) {
    // Only a sync shows that the disk works again.
    if (files_.end() == written_) failure_.clear();
    if (securing_ || waiting_bytes_ >= kWriteBytes) write();
    return;
  }
  if (failure != std::exchange(failure_, failure)) spdlog::error("{}", failure);
  // At its next turn it fetches again all that was not secured.
  reader_.reset();
  waiting_.clear();
  waiting_bytes_ = 0;
  next_ = written_ = files_.end();
}

void Keeper::secure() {
  // A stream that is new here may have a long past on another archiver, which is to stay there.
  if (!trimmed_ && files_.end() == Offset{}) return;
  if (!reader_) follow(std::max(written_, trimmed_.value_or(Offset{})));
  securing_ = true;
  write();
}

void Keeper::release(Instant now) {
  const Offset durable = files_.end();
  if ((marks_.empty() ? released_ : marks_.back().end) < durable) marks_.push_back({now, durable});
  const bool pressed = !marks_.empty() && marks_.front().time <= context_.horizon;
  if (!pressed && now < released_at_ + kReleaseEvery) return;
  const Duration kept(static_cast<int64_t>(1e9 * kKeptBarriers * instrument_.barrier_pulses /
                                           instrument_.pulse_hz));
  Offset end = released_;
  while (!marks_.empty() && marks_.front().time <= std::max(now - kept, context_.horizon)) {
    end = marks_.front().end;
    marks_.pop_front();
  }
  if (end <= released_) return;
  released_ = end;
  released_at_ = now;
  context_.port.release(stream_, end);
}

void Keeper::on_trimmed(Offset offset) {
  const bool first_word = !trimmed_;
  trimmed_ = std::max(trimmed_.value_or(offset), offset);
  if (offset <= next_) {
    if (first_word && !reader_) follow(next_);
    return;
  }
  // Waiting would not bring them back, and would fill the log.
  lost_ = {written_, offset};
  spdlog::warn("entries {} to {} of {} are trimmed from the log, and are not in this archive",
               lost_->begin, lost_->end - 1, stream_);
  follow(offset);
}

void Keeper::add_problems(Offset elsewhere, std::vector<std::string>& problems) const {
  if (!failure_.empty()) {
    problems.push_back(
        fmt::format("Archiving {} fails, and the log keeps it meanwhile: {}.", stream_, failure_));
  }
  if (writing_.waiting() && context_.env.now() - writing_since_ > kStalledAfter) {
    problems.push_back(
        fmt::format("The archive's disk has stalled. The log keeps {} meanwhile.", stream_));
  }
  if (lost_ && lost_->end > elsewhere) {
    problems.push_back(
        fmt::format("Entries {} to {} of {} were archived once, but are not in this archive. "
                    "Restore its directory.",
                    lost_->begin, lost_->end - 1, stream_));
  }
}

}  // namespace halvard::archive
