#include "serve/pictures/region.hpp"

#include <algorithm>
#include <ranges>

namespace halvard::gateway {

void RegionCounts::update(std::span<const std::shared_ptr<const Delta>> window) {
  const Delta& newest = *window.back();
  const auto has_image = [this](const auto& delta) { return delta->has(image_); };
  if (std::ranges::none_of(window, has_image)) return;

  const std::optional<uint64_t> before = take_counts(newest.begin);
  uint64_t counts = before.value_or(0);
  for (const auto& delta : before ? window.last(1) : window) {
    counts += delta->count_in(image_, runs_);
  }
  add(newest, counts);
}

void RegionCounts::correct(const Delta& delta) {
  if (const std::optional<uint64_t> before = take_counts(delta.begin)) {
    add(delta, *before + delta.count_in(image_, runs_));
  }
}

void RegionCounts::accumulate(const Delta& delta) {
  const std::optional<uint64_t> before = take_counts(delta.begin);
  if (!before && (!delta.has(image_) || points_.size() >= kWindows)) return;
  add(delta, before.value_or(0) + delta.count_in(image_, runs_));
}

std::optional<uint64_t> RegionCounts::take_counts(Pulse begin) {
  if (begin > latest_) return std::nullopt;
  const auto point = std::ranges::find(points_.rbegin(), points_.rend(), begin, &Point::begin);
  if (point == points_.rend()) return std::nullopt;
  const uint64_t counts = point->counts;
  points_.erase(std::next(point).base());
  return counts;
}

void RegionCounts::add(const Delta& newest, uint64_t counts) {
  latest_ = std::max(latest_, newest.begin);
  points_.push_back({newest.begin, counts, newest.complete, newest.run});
  if (points_.size() > kWindows) points_.pop_front();
  changed_ = std::max(changed_, newest.seq);
}

std::set<RunId> RegionCounts::runs(size_t listed) const {
  std::set<RunId> runs;
  for (const Point& point : points_ | std::views::reverse | std::views::take(listed))
    runs.insert(point.run);
  return runs;
}

Json RegionCounts::describe(uint64_t seq, size_t listed, const std::set<RunId>& hidden) const {
  uint64_t pixels = 0;
  for (const BinRun& run : runs_) pixels += run.end - run.begin;
  Json windows = Json::array();
  const auto skipped = static_cast<ptrdiff_t>(points_.size() - std::min(listed, points_.size()));
  for (const Point& point : points_ | std::views::drop(skipped)) {
    if (hidden.contains(point.run)) continue;
    windows.push_back({{"era", era_of(point.begin)},
                       {"first_pulse", id_of(point.begin)},
                       {"counts", point.counts},
                       {"complete", point.complete}});
  }
  return {{"seq", seq}, {"pixels", pixels}, {"windows", std::move(windows)}};
}

}  // namespace halvard::gateway
