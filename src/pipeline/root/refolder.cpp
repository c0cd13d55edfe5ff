#include "pipeline/root/refolder.hpp"

#include <spdlog/spdlog.h>

#include "base/planted.hpp"

namespace halvard::root {
Refolder::Refolder(Context& context, const FrameState& frame_state,
                   const std::vector<Summary>& unsaved, Done done)
    : context_(context),
      counts_check_(context.instrument, frame_state),
      done_(std::move(done)),
      started_(context.env.now()) {
  for (const Summary& summary : unsaved) {
    Commit commit = summary.commit();
    if (commit.settings) counts_check_.expect(*commit.settings);
    if (summary.body.empty()) wanted_[summary.head.at].commit = std::move(commit);
  }
  start();
}

void Refolder::start() {
  for (auto& [at, wanted] : wanted_) {
    wanted = {std::move(wanted.commit)};
    for (const Coverage& cover : wanted.commit.covers) {
      if (cover.lost || !context_.instrument.sources.at(cover.source).has_events()) continue;
      for (const Share share : cover.shares) {
        wanted.lacking.insert({cover.source, cover.share_count, {share}});
      }
    }
  }
  subscribe_to_lacking();
}

void Refolder::write_off(const WriteOff& order) {
  const auto is_lost = [&](const ShareSet& share) { return share.source == order.source; };
  std::vector<Offset> harmed;
  for (auto& [at, wanted] : wanted_) {
    const Window& window = wanted.commit.frame->window;
    if (window.end <= order.pulses.begin || window.begin >= order.pulses.end ||
        std::erase_if(wanted.lacking, is_lost) == 0) {
      continue;
    }
    wanted.lost.push_back(order.source);
    harmed.push_back(at);
  }
  if (harmed.empty()) return;
  subscribe_to_lacking();
  for (const Offset at : harmed) finish_if_whole(at);
}

void Refolder::subscribe_to_lacking() {
  groups_.clear();
  std::map<ShareSet, std::vector<Offset>> commits_of_share;
  for (const auto& [at, wanted] : wanted_) {
    for (const ShareSet& share : wanted.lacking) commits_of_share[share].push_back(at);
  }
  std::map<std::pair<ShareSet, std::vector<Offset>>, std::vector<Share>> groups;
  for (const auto& [one, commits] : commits_of_share) {
    groups[{one.with({}), commits}].push_back(one.shares.front());
  }
  for (const auto& [key, shares] : groups) subscribe(key.first.with(shares), key.second);
}

void Refolder::subscribe(const ShareSet& set, const std::vector<Offset>& commits) {
  Group& group = groups_.emplace_back(tree::top_level(context_.instrument), set);
  for (const Offset at : commits) group.commits[wanted_.at(at).commit.frame->window.begin] = at;
  group.shares_lacking = commits.size() * set.shares.size();
  group.peers.accepts = [this, &group](const tree::Delta& delta) {
    return !group.commits.contains(delta.begin) || counts_check_.accepts(delta.begin, delta.counts);
  };
  group.gatherer.emplace(
      context_, tree::Subscribe{set, std::vector(set.shares.size(), group.commits.begin()->first)},
      group.peers, [this, &group](tree::Delta delta) { take(group, std::move(delta)); });
}

void Refolder::take(Group& group, tree::Delta delta) {
  const auto place = group.commits.find(delta.begin);
  if (place == group.commits.end()) return;
  const auto found = wanted_.find(place->second);
  if (found == wanted_.end()) return;
  group.shares_lacking -= delta.shares.size();
  if (group.shares_lacking == 0) {
    closing_ = context_.env.after({}, [this] {
      groups_.remove_if([](const Group& one) { return one.shares_lacking == 0; });
    });
  }
  Wanted& wanted = found->second;
  if (planted(Bug::kBinsNotFoldedAgain)) delta.counts.histograms.clear();
  wanted.body.counts.push_back(std::move(delta.counts));
  for (const Share share : delta.shares) wanted.lacking.erase(group.set.with({share}));
  finish_if_whole(found->first);
}

void Refolder::finish_if_whole(Offset at) {
  const auto& [commit, body, lacking, lost] = wanted_.at(at);
  if (!lacking.empty()) return;
  if (lost.empty() && !has_published_tallies(commit, body)) {
    spdlog::error("frame {} was folded again with other tallies; it is asked for once more",
                  commit.frame->seq + commit.leap);
    restarting_ = context_.env.after(tree::kSilence, [this] { start(); });
    return;
  }
  done_(at, body, lost);
  wanted_.erase(at);
}

void Refolder::add_to(Report& report) const {
  if (wanted_.empty() || context_.env.now() - started_ < tree::kSilence) return;
  const Commit& oldest = wanted_.begin()->second.commit;
  report.problems.push_back(
      fmt::format("the bins of frame {} were lost with a root and are being folded again; "
                  "pictures and runs' totals wait for them",
                  oldest.frame->seq + oldest.leap));
  for (const Group& group : groups_) group.gatherer->add_to(report);
}

}  // namespace halvard::root
