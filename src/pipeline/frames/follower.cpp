#include "pipeline/frames/follower.hpp"

#include <spdlog/spdlog.h>

#include "formats/expired_bins.hpp"
#include "model/instrument/makeup.hpp"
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

bool may_come_early(const std::optional<Commit>& commit) {
  return commit && commit->frame && !commit->write_off;
}

}  // namespace

Follower::Follower(Env& env, log::Client& log, blobs::Client& blobs, const Instrument& instrument,
                   Events events, bool with_bins)
    : env_(env),
      log_(log),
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
                       if (!saved ||
                           !knows_makeups(instrument_, saved->frame_state.settings.revision.parts))
                         return follow();
                       stop_reading();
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
  if (std::exchange(reading_, reading) != reading) reading ? follow() : stop_reading();
}

void Follower::follow() {
  if (reader_ || !reading_) return;
  const Offset from = unsaved_.empty() ? frame_state_.next : unsaved_.front().offset;
  reader_ = log_.read({instrument_.frame_stream(), from, {.whole = with_bins_ && !leaves_bins()}},
                      [this](const log::Delivery& entry) { apply(entry); });
}

void Follower::stop_reading() {
  reader_.reset();
  early_in_a_row_ = 0;
  heads_.clear();
  awaiting_early_.cancel();
}

void Follower::read_bins_again() {
  stop_reading();
  follow();
}

void Follower::apply(const log::Delivery& entry) {
  if (!unsaved_.empty() && entry.offset == unsaved_.front().offset) return confirm(entry);
  if (entry.offset != frame_state_.next + heads_.size()) return;
  if (leaves_bins()) {
    heads_.push_back(entry);
    if (heads_.size() == 1) await_early();
    return;
  }
  early_in_a_row_ = 0;
  take(entry, decode<Commit>(entry.head));
}

void Follower::confirm(const log::Delivery& entry) {
  if (entry.head != unsaved_.front().head) return start_afresh();
  unsaved_.pop_front();
  if (++early_in_a_row_ != kEarlyToLeaveBins) return;
  reader_.reset();
  follow();
}

void Follower::await_early() {
  if (heads_.empty()) return awaiting_early_.cancel();
  if (!may_come_early(decode<Commit>(heads_.front().head))) return read_bins_again();
  awaiting_early_ = env_.after(kWaitForEarly, [this] { read_bins_again(); });
}

void Follower::apply_early(const log::Delivery& entry) {
  if (!reader_ || entry.offset != frame_state_.next || unsaved_.size() == kMaxAppliedEarly) return;
  const std::optional<Commit> commit = decode<Commit>(entry.head);
  if (!may_come_early(commit)) return;
  if (heads_.empty()) {
    unsaved_.push_back(entry);
  } else if (heads_.front().head == entry.head) {
    heads_.pop_front();
  } else {
    return read_bins_again();
  }
  take(entry, commit);
  await_early();
}

const log::Delivery* Follower::find_unsaved(Offset offset) const {
  const auto found = std::ranges::find(unsaved_, offset, &log::Delivery::offset);
  return found == unsaved_.end() ? nullptr : &*found;
}

void Follower::start_afresh() {
  stop_reading();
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
    trouble_ = fmt::format("cannot read entry {} of {}: it is malformed, or from a newer release",
                           entry.offset, instrument_.frame_stream());
    spdlog::error("{}", trouble_);
    stop_reading();
  };
  trouble_.clear();
  if (commit && commit->settings && !knows_makeups(instrument_, commit->settings->revision.parts)) {
    spdlog::info("the banks or sources of {} have changed, so this process is soon replaced",
                 instrument_.name);
    return reader_.reset();
  }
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
