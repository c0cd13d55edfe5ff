#include "pipeline/frames/follower.hpp"

#include <spdlog/spdlog.h>

#include "formats/expired_bins.hpp"
namespace halvard {
namespace {

constexpr size_t kMaxAppliedEarly = 256;
/// The log nodes may not have answered in time at the start. A replay from the very first commit
/// could take hours, so it looks for a checkpoint again after this many.
constexpr uint64_t kLookAgainAfter = 512;

/// Of the histograms of a run's window, before its commit is applied.
std::vector<const HistogramSpec*> awaiting_sensors(const FrameState& frame_state,
                                                   const Commit& commit, const Window& window) {
  std::vector<const HistogramSpec*> specs;
  if (window.end > frame_state.published) {
    const Settings& settings = commit.settings ? *commit.settings : frame_state.settings;
    for (const HistogramSpec& spec : settings.histograms) specs.push_back(&spec);
  } else if (const auto run = frame_state.runs.find(window.run); run != frame_state.runs.end()) {
    for (const HistogramSpan& span : run->second.histograms) {
      if (span.begin <= window.begin && window.begin < span.end) specs.push_back(&span.spec);
    }
  }
  std::erase_if(specs, [](const HistogramSpec* spec) { return !awaits_sensors(*spec); });
  return specs;
}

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
                       unsaved_.clear();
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
  if (entry.offset == frame_state_.next) return take(entry, decode<Commit>(entry.head));
  if (unsaved_.empty() || entry.offset != unsaved_.front().offset) return;
  entry.head == unsaved_.front().head ? unsaved_.pop_front() : start_afresh();
}

void Follower::apply_early(const log::Delivery& entry) {
  if (!reader_ || entry.offset != frame_state_.next || unsaved_.size() == kMaxAppliedEarly) return;
  const std::optional<Commit> commit = decode<Commit>(entry.head);
  if (!commit || !commit->frame || commit->write_off) return;
  unsaved_.push_back(entry);
  take(entry, commit);
}

const log::Delivery* Follower::find_unsaved(Offset offset) const {
  const auto found = std::ranges::find(unsaved_, offset, &log::Delivery::offset);
  return found == unsaved_.end() ? nullptr : &*found;
}

void Follower::start_afresh() {
  reader_.reset();
  unsaved_.clear();
  totals_ = {};
  frame_state_ = {};
  hold_at_most(max_held_);
  found_checkpoint_ = false;
  restore();
  if (events_.on_restored) events_.on_restored();
}

void Follower::take(const log::Delivery& entry, const std::optional<Commit>& commit) {
  const auto stop = [&] {
    spdlog::error("cannot read entry {} of {}: it is malformed, or from a newer release",
                  entry.offset, instrument_.frame_stream());
    reader_.reset();
  };
  const Bytes bins = Bytes::join(entry.parts);
  if (commit && bins.text() == kExpiredBins) {
    // Every checkpoint has been lost. The frame's run is retired further on, with totals of its
    // own.
    frame_state_.apply(*commit);
    if (!found_checkpoint_ && frame_state_.next.value % kLookAgainAfter == 0) restore();
    if (events_.on_restored) events_.on_restored();
    return;
  }
  const std::optional<CommitBody> body = with_bins_ ? decode<CommitBody>(bins) : CommitBody();
  if (!commit || !body || commit->format > kCommitFormat) return stop();
  if (events_.on_commit) events_.on_commit(*commit, *body);

  if (const std::optional<Frame>& frame = commit->frame;
      frame && !commit->provisional && frame->window.run != kNoRun) {
    const auto sorted = awaiting_sensors(frame_state_, *commit, frame->window);
    if (!totals_.add(instrument_, sorted, *frame, body->counts)) return stop();
  }
  for (const Counts& counts : body->counts) {
    if (commit->backfilled && !totals_.add(commit->backfilled->run, counts)) return stop();
  }
  if (commit->retired) totals_.erase(commit->retired->plan.id);
  frame_state_.apply(*commit);
  if (!found_checkpoint_ && frame_state_.next.value % kLookAgainAfter == 0) restore();
  if (events_.on_applied) events_.on_applied(*commit, *body);
}

}  // namespace halvard
