#include "ops/chaos/plan.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace halvard::chaos {
namespace {

/// How much its loss would hurt.
int importance(const cluster::Finding& candidate) {
  const Report& report = candidate.report;
  if (!candidate.answered) return 0;
  const auto etcd_leader = report.metrics.find("etcd_leader");
  if (etcd_leader != report.metrics.end() && etcd_leader->second != 0) return 3;
  if (report.state == "leader") return 3;
  return report.state == "standby" || report.parts.empty() ? 1 : 2;
}

}  // namespace

const std::vector<std::string>& kind_names() {
  static const std::vector<std::string> names = {"kill",      "pause",     "slow",
                                                 "slow-disk", "full-disk", "fail-sync"};
  return names;
}

const std::vector<std::string>& role_names() {
  static const std::vector<std::string> names = {"ingest", "log",     "worker",   "node", "merger",
                                                 "root",   "gateway", "archiver", "etcd"};
  return names;
}

const std::string& name_of(Kind kind) {
  return kind_names()[static_cast<size_t>(kind)];
}

bool strikes_disk(Kind kind) {
  return kind >= Kind::kSlowDisk;
}

Plan::Plan(const std::vector<std::string>& roles, const std::vector<std::string>& kinds,
           uint64_t seed)
    : random_(seed) {
  for (const std::string& name : kinds) {
    const auto found = std::ranges::find(kind_names(), name);
    if (found == kind_names().end()) throw Error("there is no fault named '{}'", name);
    const auto kind = static_cast<Kind>(found - kind_names().begin());
    for (const std::string& role : roles) {
      if (!strikes_disk(kind) || role == "log" || role == "archiver") deck_.push_back({role, kind});
    }
  }
  if (deck_.empty()) {
    throw Error("no such process runs on this host, or none of them has a disk to strike");
  }
}

PlannedFault Plan::next() {
  if (left_ == 0) left_ = deck_.size();
  // The engine's own output is the same in every standard library; a distribution's is not.
  const size_t drawn = random_() % left_;
  --left_;
  std::swap(deck_[drawn], deck_[left_]);
  return deck_[left_];
}

const cluster::Finding& Plan::choose(std::span<const cluster::Finding> candidates) {
  const int highest = importance(*std::ranges::max_element(candidates, {}, importance));
  std::vector<const cluster::Finding*> best;
  for (const cluster::Finding& candidate : candidates) {
    if (importance(candidate) == highest) best.push_back(&candidate);
  }
  return *best[random_() % best.size()];
}

}  // namespace halvard::chaos
