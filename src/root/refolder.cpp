#include "root/refolder.hpp"

#include <spdlog/spdlog.h>

#include "base/planted.hpp"

namespace halvard::root {
namespace {

bool has_published_tallies(const Commit& commit, const CommitBody& body) {
  Tallies published;
  Tallies folded;
  for (const Coverage& cover : commit.covers) published += cover.tallies;
  for (const Counts& counts : body.counts) folded += counts.tallies;
  return folded == published;
}

}  // namespace

Refolder::Refolder(Context& context, const Book& book, const std::vector<Summary>& unsaved,
                   std::function<void(Offset, const CommitBody&)> done)
    : context_(context),
      inspector_(context.instrument, book),
      done_(std::move(done)),
      started_(context.env.now()) {
  for (const Summary& summary : unsaved) {
    Commit commit = summary.commit();
    if (commit.settings) inspector_.expect(*commit.settings);
    if (summary.body.empty()) wanted_[summary.head.at].commit = std::move(commit);
  }
  start();
}

void Refolder::start() {
  groups_.clear();
  std::map<ShareSet, std::vector<Offset>> commits_of_share;
  for (auto& [at, wanted] : wanted_) {
    wanted.body = {};
    wanted.shares_lacking = 0;
    for (const Coverage& cover : wanted.commit.covers) {
      if (cover.lost || !context_.instrument.sources.at(cover.source).has_events()) continue;
      wanted.shares_lacking += cover.shares.size();
      for (const Share share : cover.shares) {
        commits_of_share[{cover.source, cover.share_count, {share}}].push_back(at);
      }
    }
  }
  std::map<std::pair<ShareSet, std::vector<Offset>>, std::vector<Share>> groups;
  for (const auto& [one, commits] : commits_of_share) {
    groups[{one.with({}), commits}].push_back(one.shares.front());
  }
  for (const auto& [key, shares] : groups) subscribe(key.first.with(shares), key.second);
}

void Refolder::subscribe(const ShareSet& set, const std::vector<Offset>& commits) {
  Group& group = groups_.emplace_back(tree::top_level(context_.instrument));
  for (const Offset at : commits) group.commits[wanted_.at(at).commit.frame->window.begin] = at;
  group.shares_lacking = commits.size() * set.shares.size();
  group.peers.accepts = [this, &group](const tree::Delta& delta) {
    return !group.commits.contains(delta.begin) || inspector_.accepts(delta.begin, delta.counts);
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
  auto& [commit, body, shares_lacking] = found->second;
  if (planted(Bug::kBinsNotFoldedAgain)) delta.counts.histograms.clear();
  body.counts.push_back(std::move(delta.counts));
  shares_lacking -= delta.shares.size();
  if (shares_lacking > 0) return;
  if (!has_published_tallies(commit, body)) {
    spdlog::error("frame {} was folded again with other tallies; it is asked for once more",
                  commit.frame->seq);
    restarting_ = context_.env.after(tree::Working::kPatience, [this] { start(); });
    return;
  }
  done_(found->first, body);
  wanted_.erase(found);
}

void Refolder::add_to(Report& report) const {
  if (wanted_.empty() || context_.env.now() - started_ < tree::Working::kPatience) return;
  report.problems.push_back(
      fmt::format("the bins of frame {} were lost with a root and are being folded again; "
                  "pictures and runs' totals wait for them",
                  wanted_.begin()->second.commit.frame->seq));
  for (const Group& group : groups_) group.gatherer->add_to(report);
}

}  // namespace halvard::root
