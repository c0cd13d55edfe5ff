#include "pipeline/frames/follower.hpp"

#include <spdlog/spdlog.h>

namespace halvard {
namespace {

/// The log nodes may not have answered in time at the start. A replay from the very first commit
/// could take hours, so it looks for a checkpoint again after this many.
constexpr uint64_t kLookAgainAfter = 512;

}  // namespace

Follower::Follower(Env& env, log::Client& log, blobs::Client& blobs, const Instrument& instrument,
                   Events events, bool with_bins)
    : log_(log),
      checkpoints_(env, blobs, instrument),
      instrument_(instrument),
      events_(std::move(events)),
      with_bins_(with_bins) {
  restore();
}

void Follower::restore() {
  const auto wanted = [this](uint64_t version) {
    found_checkpoint_ = true;
    const bool following = reader_ || !reading_;
    return !following || version >= frame_state_.next.value + kLookAgainAfter;
  };
  checkpoints_.load({with_bins_, wanted, [this](std::optional<Checkpoint> saved) {
                       if (!saved) return follow();
                       reader_.reset();
                       totals_ = std::move(saved->totals);
                       frame_state_ = std::move(saved->frame_state);
                       hold_at_most(max_held_);
                       follow();
                       if (events_.on_restored) events_.on_restored();
                     }});
}

void Follower::hold_at_most(size_t frames) {
  max_held_ = frames;
  frame_state_.open.hold_at_most(frames);
}

void Follower::set_reading(bool reading) {
  if (std::exchange(reading_, reading) != reading) reading ? follow() : reader_.reset();
}

void Follower::follow() {
  if (reader_ || !reading_) return;
  reader_ = log_.read({instrument_.frame_stream(), frame_state_.next, {.whole = with_bins_}},
                      [this](const log::Delivery& entry) { apply(entry); });
}

void Follower::apply(const log::Delivery& entry) {
  if (entry.offset != frame_state_.next) return;
  const auto stop = [&] {
    spdlog::error("cannot read entry {} of {}: it is malformed, or from a newer release",
                  entry.offset, instrument_.frame_stream());
    reader_.reset();
  };
  const std::optional<Commit> commit = decode<Commit>(entry.head);
  const std::optional<CommitBody> body =
      with_bins_ ? decode<CommitBody>(Bytes::join(entry.parts)) : CommitBody();
  if (!commit || !body || commit->format > kCommitFormat) return stop();
  if (events_.on_commit) events_.on_commit(*commit, *body);

  RunId run = kNoRun;
  if (commit->frame) run = commit->frame->window.run;
  if (commit->backfilled) run = commit->backfilled->run;
  for (const Counts& counts : body->counts) {
    if (run != kNoRun && !totals_.add(run, counts)) return stop();
  }
  if (commit->retired) totals_.erase(commit->retired->plan.id);
  frame_state_.apply(*commit);
  if (!found_checkpoint_ && frame_state_.next.value % kLookAgainAfter == 0) restore();
  if (events_.on_applied) events_.on_applied(*commit, *body);
}

}  // namespace halvard
