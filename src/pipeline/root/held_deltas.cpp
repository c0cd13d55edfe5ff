#include "pipeline/root/held_deltas.hpp"

#include <ranges>
#include <set>

namespace halvard::root {
namespace {

size_t size_of(const Counts& counts) {
  size_t bytes = 256;
  for (const HistogramCounts& histogram : counts.histograms) bytes += histogram.bins.size();
  return bytes;
}

}  // namespace

void HeldDeltas::Store::add(Held held) {
  bytes += size_of(held.delta.counts);
  windows[held.delta.begin].push_back(std::move(held));
}

std::vector<HeldDeltas::Held> HeldDeltas::Store::take(Pulse begin) {
  auto window = windows.extract(begin);
  if (!window) return {};
  for (const Held& held : window.mapped()) bytes -= size_of(held.delta.counts);
  return std::move(window.mapped());
}

HeldDeltas::Standing HeldDeltas::standing(const Held& held) const {
  const auto& [cover, delta, journey] = held;
  if (delta.begin >= frame_state_.published) return Standing::kNew;
  if (frame_state_.open.outline(delta.begin) == nullptr) return Standing::kPublished;
  if (cover.source >= frame_state_.frontier.size()) return Standing::kNew;
  const std::vector<Pulse>& frontier = frame_state_.frontier[cover.source];
  if (frontier.empty()) return Standing::kNew;
  // The stream is cut into another number of shares only where they all stand level.
  const bool same_cut = frontier.size() == cover.share_count;
  const auto counted = std::ranges::count_if(cover.shares, [&](Share share) {
    return frontier[same_cut ? share.value : 0] >= held.delta.end;
  });
  if (counted == 0) return Standing::kNew;
  return counted == std::ssize(cover.shares) ? Standing::kPublished : Standing::kPartlyPublished;
}

void HeldDeltas::add(Held held) {
  (standing(held) == Standing::kPublished ? published_ : new_).add(std::move(held));
  while (published_.windows.size() > kMaxPublishedWindows ||
         published_.bytes > kMaxPublishedBytes) {
    published_.take(published_.windows.begin()->first);
  }
}

void HeldDeltas::on_published(Pulse begin) {
  for (Held& held : new_.take(begin)) add(std::move(held));
}

Gathered HeldDeltas::take(Pulse begin) {
  Gathered gathered;
  for (auto& [cover, delta, journey] : new_.take(begin)) {
    if (!delta.gaps.empty()) gathered.gaps[cover.source] = std::move(delta.gaps);
    gathered.covers.push_back(std::move(cover));
    gathered.body.counts.push_back(std::move(delta.counts));
    gathered.stamps.raise(delta.stamps);
    gathered.journeys.push_back(journey);
  }
  return gathered;
}

void HeldDeltas::drop(SourceIndex source) {
  for (auto& [begin, window] : std::exchange(new_, {}).windows) {
    for (Held& held : window) {
      if (held.cover.source != source) new_.add(std::move(held));
    }
  }
}

bool HeldDeltas::any_partly_published(SourceIndex source) const {
  return std::ranges::any_of(
      new_.windows | std::views::values | std::views::join, [&](const Held& held) {
        return held.cover.source == source && standing(held) == Standing::kPartlyPublished;
      });
}

std::optional<CommitBody> HeldDeltas::bins_of(const Commit& commit) const {
  const auto window = published_.windows.find(commit.frame->window.begin);
  if (window == published_.windows.end()) return std::nullopt;
  std::set<std::tuple<SourceIndex, uint32_t, Share>> lacking;
  for (const Coverage& cover : commit.covers) {
    if (cover.lost) continue;
    for (const Share share : cover.shares) lacking.emplace(cover.source, cover.share_count, share);
  }
  CommitBody body;
  for (const Held& held : window->second) {
    const auto key = [&](Share share) {
      return std::tuple(held.cover.source, held.cover.share_count, share);
    };
    const auto lacks = [&](Share share) { return lacking.contains(key(share)); };
    if (!std::ranges::all_of(held.cover.shares, lacks)) continue;
    for (const Share share : held.cover.shares) lacking.erase(key(share));
    body.counts.push_back(held.delta.counts);
  }
  return lacking.empty() ? std::optional(std::move(body)) : std::nullopt;
}

std::optional<Pulse> HeldDeltas::oldest() const {
  return new_.windows.empty() ? std::nullopt : std::optional(new_.windows.begin()->first);
}

std::set<SourceIndex> HeldDeltas::sources_in(Pulse begin) const {
  std::set<SourceIndex> sources;
  if (const auto window = new_.windows.find(begin); window != new_.windows.end()) {
    for (const Held& held : window->second) sources.insert(held.cover.source);
  }
  return sources;
}

bool HeldDeltas::follows_held(Pulse begin) const {
  const auto window = new_.windows.find(begin);
  if (window == new_.windows.end() || window == new_.windows.begin()) return false;
  std::set<std::pair<SourceIndex, Share>> shares;
  for (const Held& held : window->second) {
    for (const Share share : held.cover.shares) shares.emplace(held.cover.source, share);
  }
  const auto earlier = std::ranges::subrange(new_.windows.begin(), window);
  return std::ranges::any_of(earlier | std::views::values | std::views::join,
                             [&](const Held& held) {
                               return std::ranges::any_of(held.cover.shares, [&](Share share) {
                                 return shares.contains({held.cover.source, share});
                               });
                             });
}

bool HeldDeltas::has_more_windows_than(ptrdiff_t count, Pulse from) const {
  const auto end = new_.windows.end();
  return std::ranges::next(new_.windows.lower_bound(from), count, end) != end;
}

}  // namespace halvard::root
