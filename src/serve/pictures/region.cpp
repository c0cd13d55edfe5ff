#include "serve/pictures/region.hpp"

#include <algorithm>
#include <ranges>

namespace halvard::gateway {

void RegionCounts::update(std::span<const std::shared_ptr<const Delta>> window) {
  const Delta& newest = *window.back();
  const auto has_image = [this](const auto& delta) { return delta->has(image_); };
  if (std::ranges::none_of(window, has_image)) return;

  Point point{.begin = newest.begin, .complete = newest.complete};
  const auto before = newest.begin > latest_ ? points_.rend()
                                             : std::ranges::find(points_.rbegin(), points_.rend(),
                                                                 newest.begin, &Point::begin);
  latest_ = std::max(latest_, newest.begin);
  if (before != points_.rend()) {
    point.counts = before->counts;
    points_.erase(std::next(before).base());
    window = window.last(1);
  }
  for (const auto& delta : window) {
    point.counts += delta->count_in(image_, runs_);
  }
  points_.push_back(point);
  if (points_.size() > kWindows) points_.pop_front();
  changed_ = std::max(changed_, newest.seq);
}

Json RegionCounts::describe(uint64_t seq, size_t listed) const {
  uint64_t pixels = 0;
  for (const BinRun& run : runs_) pixels += run.end - run.begin;
  Json windows = Json::array();
  const auto skipped = static_cast<ptrdiff_t>(points_.size() - std::min(listed, points_.size()));
  for (const Point& point : points_ | std::views::drop(skipped)) {
    windows.push_back({{"era", era_of(point.begin)},
                       {"first_pulse", id_of(point.begin)},
                       {"counts", point.counts},
                       {"complete", point.complete}});
  }
  return {{"seq", seq}, {"pixels", pixels}, {"windows", std::move(windows)}};
}

}  // namespace halvard::gateway
