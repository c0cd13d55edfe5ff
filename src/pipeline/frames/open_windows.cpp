#include "pipeline/frames/open_windows.hpp"

#include <algorithm>
#include <ranges>

namespace halvard {
namespace {

/// A stretch spans fewer entries of the frame stream than this, which bounds a read of its frames.
constexpr uint64_t kMaxStretchEntries = 4096;
/// Any late worker corrects the newest windows, so up to this many of them are never shelved.
constexpr size_t kNewestHeld = 1024;

using Stretch = OpenWindows::Stretch;

bool lack_the_same(const Frame& one, const Frame& other) {
  const auto traits = [](const Frame& frame) {
    return std::tie(frame.window.run, frame.window.settings_version, frame.missing, frame.unheard,
                    frame.lost);
  };
  return traits(one) == traits(other);
}

/// Returns false, and changes nothing, unless `next` follows and one read can cover both.
bool widen(Stretch& stretch, const Stretch& next) {
  const Offset first = std::min(stretch.first, next.first);
  const Offset last = std::max(stretch.last, next.last);
  if (stretch.outline.window.end != next.outline.window.begin || last - first >= kMaxStretchEntries)
    return false;
  stretch.outline.window.end = next.outline.window.end;
  stretch.first = first;
  stretch.last = last;
  return true;
}

}  // namespace

const Frame& OpenWindows::oldest() const {
  const auto first = shelf_.stretches.begin();
  const bool shelved =
      shelf_.windows > 0 && (frames_.empty() || first->first < begin_of(frames_.front()));
  return shelved ? first->second.outline : *frames_.front();
}

const Frame& OpenWindows::newest() const {
  const auto last = shelf_.stretches.rbegin();
  const bool shelved =
      shelf_.windows > 0 && (frames_.empty() || last->first > begin_of(frames_.back()));
  return shelved ? last->second.outline : *frames_.back();
}

const Frame* OpenWindows::find(Pulse begin) const {
  const auto found = std::ranges::lower_bound(frames_, begin, {}, begin_of);
  return found != frames_.end() && begin_of(*found) == begin ? found->get() : nullptr;
}

const Frame* OpenWindows::outline(Pulse begin) const {
  const Stretch* stretch = stretch_of(begin);
  return stretch != nullptr ? &stretch->outline : find(begin);
}

const Stretch* OpenWindows::stretch_of(Pulse pulse) const {
  const auto after = shelf_.stretches.upper_bound(pulse);
  if (after == shelf_.stretches.begin()) return nullptr;
  const Stretch& stretch = std::prev(after)->second;
  return pulse < stretch.outline.window.end ? &stretch : nullptr;
}

std::optional<Stretch> OpenWindows::shelved_from(Pulse begin) const {
  const Stretch* own = stretch_of(begin);
  if (own == nullptr) return std::nullopt;
  Stretch wide = *own;
  auto next = shelf_.stretches.upper_bound(begin);
  while (next != shelf_.stretches.end() && widen(wide, next->second)) ++next;
  return wide;
}

bool OpenWindows::any_of(RunId run) const {
  return std::ranges::any_of(frames_,
                             [run](const Shared& one) { return one->window.run == run; }) ||
         std::ranges::any_of(shelf_.stretches | std::views::values,
                             [run](const Stretch& one) { return one.outline.window.run == run; });
}

void OpenWindows::update(const Frame& frame) {
  unshelve(frame.window);
  auto place = std::ranges::lower_bound(frames_, frame.window.begin, {}, begin_of);
  const bool held = place != frames_.end() && begin_of(*place) == frame.window.begin;
  if (frame.is_last()) {
    if (held) frames_.erase(place);
    return;
  }
  if (!held) place = frames_.emplace(place);
  *place = std::make_shared<const Frame>(frame);
  // The oldest stay too, since they are the first that a source which returns corrects.
  const auto newest = static_cast<ptrdiff_t>(std::min(kNewestHeld, max_held_ / 2));
  while (frames_.size() > max_held_) {
    const auto surplus = frames_.end() - newest - 1;
    shelve(**surplus);
    frames_.erase(surplus);
  }
}

void OpenWindows::shelve(const Frame& frame) {
  const Window& window = frame.window;
  const Frame outline{.window = {.begin = window.begin,
                                 .end = window.end,
                                 .run = window.run,
                                 .settings_version = window.settings_version,
                                 .settings_at = window.settings_at},
                      .missing = frame.missing,
                      .unheard = frame.unheard,
                      .lost = frame.lost};
  const Offset at{frame.seq - 1};
  auto& stretches = shelf_.stretches;
  const auto join_next = [&](auto one) {
    const auto next = std::next(one);
    if (next != stretches.end() && lack_the_same(one->second.outline, next->second.outline) &&
        widen(one->second, next->second)) {
      stretches.erase(next);
    }
  };
  const auto added = stretches.emplace(window.begin, Stretch{outline, at, at}).first;
  join_next(added);
  if (added != stretches.begin()) join_next(std::prev(added));
  ++shelf_.windows;
}

void OpenWindows::split_at(Pulse pulse) {
  const Stretch* whole = stretch_of(pulse);
  if (whole == nullptr || whole->outline.window.begin == pulse) return;
  Stretch after = *whole;
  after.outline.window.begin = pulse;
  shelf_.stretches.at(whole->outline.window.begin).outline.window.end = pulse;
  shelf_.stretches.emplace(pulse, std::move(after));
}

void OpenWindows::count_off(uint64_t windows) {
  const uint64_t left = shelf_.windows - std::min(windows, shelf_.windows);
  const uint64_t least = shelf_.stretches.size();
  shelf_.windows = least == 0 ? 0 : std::max(left, least);
}

void OpenWindows::unshelve(const Window& window) {
  if (stretch_of(window.begin) == nullptr) return;
  split_at(window.begin);
  split_at(window.end);
  shelf_.stretches.erase(window.begin);
  count_off(1);
}

void OpenWindows::pass(const PassedWindows& passed) {
  const PulseRange over{passed.pulses.begin, std::min(passed.over_before, passed.pulses.end)};
  const auto mark = [&](Frame& frame) {
    if (passed.pulses.contains(frame.window.begin) &&
        std::ranges::count(frame.lost, passed.source) == 0) {
      frame.lost.push_back(passed.source);
    }
  };
  std::erase_if(frames_, [&](const Shared& one) { return over.contains(begin_of(one)); });
  for (Shared& one : frames_) {
    if (!passed.pulses.contains(begin_of(one))) continue;
    Frame marked = *one;
    mark(marked);
    one = std::make_shared<const Frame>(std::move(marked));
  }
  for (const Pulse edge : {passed.pulses.begin, over.end, passed.pulses.end}) split_at(edge);
  uint64_t all_pulses = 0;
  uint64_t pulses_over = 0;
  for (auto& [begin, stretch] : shelf_.stretches) {
    mark(stretch.outline);
    all_pulses += stretch.outline.window.end - begin;
    if (over.contains(begin)) pulses_over += stretch.outline.window.end - begin;
  }
  std::erase_if(shelf_.stretches, [&](const auto& one) { return over.contains(one.first); });
  count_off(pulses_over /
            std::max<uint64_t>(all_pulses / std::max<uint64_t>(shelf_.windows, 1), 1));
}

void OpenWindows::msgpack_unpack(const msgpack::object& packed) {
  *this = {};
  for (Frame& frame : packed.as<std::vector<Frame>>())
    frames_.push_back(std::make_shared<const Frame>(std::move(frame)));
}

}  // namespace halvard
