#include "pipeline/root/open_frames.hpp"

#include <ranges>

#include "runtime/durations.hpp"

namespace halvard::root {
namespace {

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

void OpenFrames::read(Pulse begin) {
  if (reader_) return;
  const std::optional<OpenWindows::Stretch> stretch = frame_state_.open.shelved_from(begin);
  if (!stretch) return;
  forget_passed();
  reading_ = {begin, stretch->outline.window.end};
  reader_ = context_.log->read(
      {.stream = context_.instrument.frame_stream(),
       .from = stretch->first,
       .on_gone = [this](const std::string& cause) { trouble_ = cause; }},
      [this, last = stretch->last](const log::Delivery& entry) { take(entry, last); });
}

// What some share is to correct next stays, so sources that are far apart all get on.
void OpenFrames::forget_passed() {
  std::erase_if(at_hand_, [this](PulseRange pulses) {
    const auto is_within = [&](Pulse next) { return pulses.contains(next); };
    return !is_within(frame_state_.complete_before()) &&
           std::ranges::none_of(frame_state_.frontier | std::views::join, is_within);
  });
  std::erase_if(frames_, [this](const auto& one) { return !any_contains(at_hand_, one.first); });
}

void OpenFrames::note(const Frame& frame) {
  const Pulse begin = frame.window.begin;
  if (!reading_.contains(begin) && !any_contains(at_hand_, begin)) return;
  Frame& known = frames_[begin];
  if (known.seq < frame.seq) known = frame;
}

void OpenFrames::take(const log::Delivery& entry, Offset last) {
  const std::optional<Commit> commit = decode<Commit>(entry.head);
  if (!commit) {
    trouble_ = fmt::format("Entry {} of the frames is malformed.", entry.offset);
    return reader_->set_paused(true);
  }
  trouble_.clear();
  if (commit->frame && !commit->provisional) note(*commit->frame);
  if (entry.offset < last) return;
  at_hand_.push_back(std::exchange(reading_, {}));
  read_at_ = context_.env.now();
  const std::unique_ptr<log::Reader> finished = std::move(reader_);
  on_read_();
}

bool OpenFrames::holds_back() const {
  return reader_ || (read_at_ && context_.env.now() < *read_at_ + kLongestWait);
}

void OpenFrames::add_to(Report& report) const {
  if (trouble_.empty()) return;
  report.problems.push_back(fmt::format(
      "the windows from pulse {} cannot be corrected until the archive gives their frames: {}",
      id_of(reading_.begin), trouble_));
}

}  // namespace halvard::root
