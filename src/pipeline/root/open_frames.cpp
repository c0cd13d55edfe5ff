#include "pipeline/root/open_frames.hpp"

#include <ranges>

#include "runtime/durations.hpp"

namespace halvard::root {
namespace {

/// A copy of lost frames may be restored.
constexpr Duration kLostFramesRetry = 2s;

void keep_later(std::map<Pulse, Frame>& frames, const Frame& frame) {
  Frame& known = frames[frame.window.begin];
  if (known.seq < frame.seq) known = frame;
}

bool any_contains(const std::vector<PulseRange>& ranges, Pulse pulse) {
  return std::ranges::any_of(ranges, [pulse](PulseRange one) { return one.contains(pulse); });
}

}  // namespace

const Frame* OpenFrames::find(Pulse begin) const {
  if (const Frame* held = frame_state_.open.find(begin)) return held;
  const auto found = frames_.find(begin);
  const bool known = found != frames_.end() && any_contains(at_hand_, begin);
  return known && !found->second.is_last() ? &found->second : nullptr;
}

PulseRange OpenFrames::lost_from(Pulse begin) const {
  const OpenWindows::Stretch* stretch = frame_state_.open.stretch_of(begin);
  const auto read = std::ranges::find_if(at_hand_, [&](auto one) { return one.contains(begin); });
  if (stretch == nullptr || read == at_hand_.end()) return {};
  const auto known = frames_.lower_bound(begin);
  return {begin, std::min({stretch->outline.window.end, read->end,
                           known == frames_.end() ? Pulse::max() : known->first})};
}

void OpenFrames::read(Pulse begin) {
  if (!lost_from(begin).empty()) return retry_later(begin);
  if (reader_) return;
  const std::optional<OpenWindows::Stretch> stretch = frame_state_.open.shelved_from(begin);
  if (!stretch) return;
  forget_passed();
  reading_ = {begin, stretch->outline.window.end};
  read_entries(stretch->first, stretch->last);
}

void OpenFrames::retry_later(Pulse begin) {
  lost_.insert(begin);
  if (retrying_.waiting()) return;
  retrying_ = context_.env.after(kLostFramesRetry, [this] {
    for (const Pulse lost : lost_)
      std::erase_if(at_hand_, [lost](PulseRange one) { return one.contains(lost); });
    forget_passed();
    on_read_();
  });
}

void OpenFrames::read_entries(Offset first, Offset last) {
  next_ = first;
  reader_ =
      context_.log->read({.stream = context_.instrument.frame_stream(),
                          .from = first,
                          .on_gap = [this, last](const log::Gap& gap) { skip_gap(gap.end, last); }},
                         [this, last](const log::Delivery& entry) { take(entry, last); });
}

// What some share is to correct next stays, so sources that are far apart all get on.
void OpenFrames::forget_passed() {
  std::erase_if(at_hand_, [this](PulseRange pulses) { return !is_next(pulses); });
  std::erase_if(frames_, [this](const auto& one) { return !is_wanted(one.first); });
  std::erase_if(lost_, [this](Pulse begin) { return !is_next({begin, begin + 1}); });
}

bool OpenFrames::is_next(PulseRange pulses) const {
  const auto is_within = [&](Pulse next) { return pulses.contains(next); };
  return is_within(frame_state_.complete_before()) ||
         std::ranges::any_of(frame_state_.frontier | std::views::join, is_within);
}

bool OpenFrames::is_wanted(Pulse begin) const {
  return reading_.contains(begin) || any_contains(at_hand_, begin);
}

void OpenFrames::note(const Frame& frame) {
  lost_.erase(frame.window.begin);
  if (is_wanted(frame.window.begin)) keep_later(frames_, frame);
}

void OpenFrames::take(const log::Delivery& entry, Offset last) {
  const std::optional<Commit> commit = decode<Commit>(entry.head);
  if (!commit) {
    malformed_ = entry.offset;
    return reader_->set_paused(true);
  }
  next_ = entry.offset + 1;
  if (commit->frame && !commit->provisional && reading_.contains(commit->frame->window.begin))
    keep_later(found_, *commit->frame);
  if (entry.offset >= last) finish();
}

void OpenFrames::skip_gap(Offset end, Offset last) {
  // The gap may have had later frames of these windows.
  std::erase_if(found_, [this](const auto& one) {
    const OpenWindows::Stretch* stretch = frame_state_.open.stretch_of(one.first);
    return stretch == nullptr || stretch->last >= next_;
  });
  const Offset after = std::max(end, next_ + 1);
  after > last ? finish() : read_entries(after, last);
}

void OpenFrames::finish() {
  for (const auto& [begin, frame] : std::exchange(found_, {})) keep_later(frames_, frame);
  at_hand_.push_back(std::exchange(reading_, {}));
  read_at_ = context_.env.now();
  const std::unique_ptr<log::Reader> finished = std::move(reader_);
  on_read_();
}

bool OpenFrames::holds_back() const {
  return reader_ || retrying_.waiting() ||
         (read_at_ && context_.env.now() < *read_at_ + kLongestWait);
}

void OpenFrames::add_to(Report& report) const {
  const auto add = [&report](Pulse begin, const std::string& cause) {
    report.problems.push_back(fmt::format(
        "the windows from pulse {} cannot be corrected until the archive gives their frames: {}",
        id_of(begin), cause));
  };
  if (malformed_) add(reading_.begin, fmt::format("Entry {} is malformed.", *malformed_));
  for (const Pulse begin : lost_) {
    if (!is_next({begin, begin + 1})) continue;
    add(begin, "They are lost. Restore a copy, or use `halvard archive write-off`.");
  }
}

}  // namespace halvard::root
