#include "cluster/healing/healer.hpp"

#include <algorithm>

#include "cluster/access/cluster.hpp"
#include "runtime/wall_clock_uses.hpp"

namespace halvard::cluster {
namespace {

constexpr Duration kRound = 1s;
/// An answer counts for this long.
constexpr Duration kAnswerLife = 3s;
/// A host that has been tried in vain for this long is silent.
constexpr Duration kSilentAfter = 5s;
/// So the witnesses are ready when a host's time is up.
constexpr Duration kSuspectedAhead = kSilentAfter + kAnswerLife;

}  // namespace

Healer::Healer(Env& env, std::string host, std::function<void(const Decision&)> act)
    : env_(env),
      host_(std::move(host)),
      act_(std::move(act)),
      polls_(env, std::bind_front(&Healer::hear, this)),
      round_(env.after(kRound, [this] { take_round(); })) {}

void Healer::follow(Standing standing) {
  standing_ = std::move(standing);
  const Facility& facility = standing_.facility;
  const uint64_t basis = basis_of(facility, standing_.changes);
  if (std::exchange(basis_, basis) == basis) return;
  processes_.clear();
  hosts_.clear();
  for (const std::string& host : facility.pool) {
    processes_[host];
    hosts_[supervisor_address(host)] = host;
  }
  for (const Process& process : facility.processes()) {
    if (facility.pool.empty() || process.role == "worker" || process.role == "etcd") continue;
    hosts_[processes_[process.host].emplace_back(process.address())] = process.host;
  }
  const auto has_left = [this](const auto& one) { return !processes_.contains(one.first); };
  std::erase_if(watches_, has_left);
  std::erase_if(sightings_, has_left);
}

bool Healer::calls_the_roll() const {
  const Facility& facility = standing_.facility;
  return standing_.cluster != 0 && facility.pool.size() > 1 &&
         std::ranges::count(facility.hosts.at("etcd"), host_) > 0;
}

RollAnswer Healer::answer(const RollCall& call) {
  RollAnswer answer{standing_.cluster, standing_.changes, basis_};
  const int64_t own_s = standing_.facility.replace_after / 1s;
  const bool hasty = own_s == 0 || call.replace_after_s < own_s;
  for (const std::string& host : call.suspects) {
    if (standing_.cluster == 0 || !processes_.contains(host)) continue;
    Watch& watch = watches_[host];
    watch.asked_for = kSilentAfter;
    if (on_leave_.contains(host)) {
      // The caller may have started since the leave was given.
      answer.hears.insert(host);
    } else if (watch.quiet_for >= kSilentAfter) {
      if (!hasty) answer.misses.insert(host);
    } else if (watch.ever_heard) {
      answer.hears.insert(host);
    }
  }
  return answer;
}

void Healer::give_leave(std::set<std::string> hosts, Duration length) {
  on_leave_ = std::move(hosts);
  leave_left_ = length;
}

void Healer::take_round() {
  round_ = env_.after(kRound, [this] { take_round(); });
  for (auto& [host, watch] : watches_) {
    watch.unanswered_for += kRound;
    watch.quiet_for += kRound;
    watch.asked_for -= std::min(watch.asked_for, kRound);
  }
  leave_left_ -= std::min(leave_left_, kRound);
  if (leave_left_ == Duration()) on_leave_.clear();
  verdict_ = {};
  if (calls_the_roll()) {
    take_sightings();
    if (standing_.settled) verdict_ = judge_hosts(standing_.facility, sightings_);
  } else {
    std::erase_if(watches_, [](const auto& one) { return one.second.asked_for == Duration(); });
    sightings_.clear();
  }
  const RollCall call = next_call();
  for (const auto& [host, watch] : watches_) ask(host, watch, call);
  polls_.end_round();
  if (verdict_.decision && !recording_.waiting()) record(*verdict_.decision);
}

void Healer::ask(const std::string& host, const Watch& watch, const RollCall& call) {
  polls_.ask(supervisor_address(host), Packet::of(call));
  // Processes outlive their `halvard up`, and would not learn that they had been replaced.
  if (watch.unanswered_for <= kRound || std::ranges::count(standing_.facility.drained, host) > 0)
    return;
  for (const Address& process : processes_.at(host))
    polls_.ask(process, Packet::of(ReportRequest{}));
}

void Healer::hear(const Address& from, const Message& message) {
  const auto found = hosts_.contains(from) ? watches_.find(hosts_.at(from)) : watches_.end();
  if (found == watches_.end()) return;
  Watch& watch = found->second;
  if (from == supervisor_address(found->first)) {
    std::optional<RollAnswer> answer = decode<RollAnswer>(message.body);
    if (!answer || answer->cluster != standing_.cluster) return;
    watch.answer = std::move(*answer);
    watch.unanswered_for = {};
  }
  watch.quiet_for = {};
  watch.ever_heard = true;
}

void Healer::take_sightings() {
  std::set<std::string> heard_elsewhere;
  for (const std::string& host : standing_.facility.pool) {
    Watch& watch = watches_[host];
    if (watch.unanswered_for > kAnswerLife) watch.answer = {};
    const RollAnswer& answer = watch.answer;
    heard_elsewhere.insert(answer.hears.begin(), answer.hears.end());
    Sighting& seen = sightings_[host];
    seen.answers = answer.cluster != 0;
    seen.in_step = answer.basis == basis_;
    seen.ahead = answer.changes > standing_.changes;
    seen.misses = answer.misses;
    seen.on_leave = on_leave_.contains(host);
    seen.quiet_for = watch.quiet_for;
    seen.silent = watch.quiet_for >= kSilentAfter;
    seen.silent_for = std::min(seen.silent_for + kRound, watch.quiet_for);
    seen.in_step_for = seen.in_step ? seen.in_step_for + kRound : Duration();
  }
  const bool in_majority = hears_most(standing_.facility, sightings_);
  for (auto& [host, seen] : sightings_) {
    if (!in_majority || seen.on_leave || heard_elsewhere.contains(host)) seen.silent_for = {};
  }
}

RollCall Healer::next_call() const {
  const Facility& facility = standing_.facility;
  RollCall call{.replace_after_s = facility.replace_after / 1s};
  if (sightings_.empty() || facility.replace_after == Duration()) return call;
  for (const std::string& host : working_hosts(facility)) {
    const Sighting& seen = sightings_.at(host);
    // Nobody is troubled about hosts that would not be replaced anyway.
    if (seen.silent && seen.silent_for + kSuspectedAhead >= facility.replace_after &&
        !verdict_.spared.contains(host)) {
      call.suspects.insert(host);
    }
  }
  return call;
}

void Healer::record(Decision decision) {
  decision.basis = basis_;
  decision.by = host_;
  decision.time_ns = label_ns(env_);
  recording_ = env_.meta().get_latest(kDecisionsKey, [this, decision](const auto& found) {
    if (!found) return;
    auto all = decode<std::vector<Decision>>(found->value).value_or(std::vector<Decision>());
    // Its maker may have died before it told any host.
    const auto made = std::ranges::find(all, decision.basis, &Decision::basis);
    if (made != all.end()) return act_on(*made);
    if (all.size() >= kDecisionsKept) all.erase(all.begin());
    all.push_back(decision);
    recording_ = env_.meta().swap(kDecisionsKey, found->revision, encode(all),
                                  [this, decision](const SwapResult& result) {
                                    if (result.outcome == SwapResult::kSwapped) act_on(decision);
                                  });
  });
}

void Healer::act_on(const Decision& decision) {
  if (decision.basis == basis_) act_(decision);
}

void Healer::add_to(Report& report) const {
  std::ranges::copy(verdict_.problems, std::back_inserter(report.problems));
  if (verdict_.decision) {
    report.problems.emplace_back("No host is replaced or taken back until etcd has recorded that.");
  }
  report.metrics["hosts_replaced"] = static_cast<double>(standing_.facility.replaced.size());
  report.metrics["hosts_overdue"] = static_cast<double>(verdict_.held_back);
}

}  // namespace halvard::cluster
