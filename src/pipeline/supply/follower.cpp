#include "pipeline/supply/follower.hpp"

#include "model/shares/tree_plan.hpp"

namespace halvard::supply {

void Follower::admit(std::unique_ptr<Link> link, const Follow& request) {
  if (!tree::is_valid(context_.instrument, request.set)) return;
  const ShareSet here = neighbours_.shares_like(request.set);
  const bool stands_in = !std::ranges::includes(here.shares, request.set.shares);
  const ShareSet key = stands_in ? request.set : request.set.with({});
  auto feed = feeds_.find(key);
  if (feed == feeds_.end() || !feed->second.has_shares(request.set) ||
      feed->second.is_far_behind(request.from)) {
    if (feed != feeds_.end()) feeds_.extract(feed).mapped().leave_all_behind();
    feed = feeds_
               .try_emplace(key, context_, stands_in ? key : here, request.from,
                            [this, key] { feeds_.erase(key); })
               .first;
  }
  feed->second.add(std::move(link), request);
}

void Follower::add_to(Report& report) const {
  double& served = report.metrics["followed_streams"];
  for (const auto& [key, feed] : feeds_) served += static_cast<double>(feed.nodes());
}

}  // namespace halvard::supply
