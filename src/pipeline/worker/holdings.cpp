#include "pipeline/worker/holdings.hpp"

#include "model/shares/tree_plan.hpp"

namespace halvard::worker {
namespace {

/// A batch of such deltas is added in less time than it takes to wake up for it.
constexpr uint64_t kMaxEventsAddedAtOnce = 32'768;

}  // namespace

Holdings::Holdings(WorkerContext& worker_context, uint32_t index)
    : worker_context_(worker_context), index_(index) {}

Duration Holdings::stagger() const {
  const Instrument& instrument = worker_context_.instrument;
  return barrier_period(instrument) * 3 / 4 * index_ / instrument.processes.workers;
}

void Holdings::add(Task task, Counts delta) {
  Env& env = worker_context_.env;
  const Instrument& instrument = worker_context_.instrument;
  Held& held = held_[task.share];
  const bool after_gap = task.begin > held.end;
  if (!held.share_totals && task.begin > held.end + kBriefReturn * instrument.window_pulses)
    held.windows = 0;
  held.end = std::max(held.end, task.end);
  held.seen_at = env.now();
  ++held.windows;
  if (!held.share_totals) {
    held.own = tree::home_worker(instrument, task.share.source, task.share.count,
                                 task.share.shares.front()) == index_;
    if (!held.own && held.windows < kWindowsToAdopt) return;
    held.share_totals = std::make_unique<ShareTotals>(worker_context_, task.share, stagger());
  }
  // It may sleep from now until its snapshot is due.
  if (task.barrier && !settling_to_save_.waiting()) {
    settling_to_save_ =
        env.after(std::max(stagger(), instrument.window_period() * 2 / 5), [this] { settle(); });
  }
  task.events = {};
  const bool is_small = delta.tallies.saved <= kMaxEventsAddedAtOnce;
  held.unadded.emplace_back(std::move(task), std::move(delta), env.now());
  if (held.unadded.size() >= 2 * kMaxUnadded) return settle();
  // Workers take turns, so that they do not all add in the same window. But a gap is not kept
  // waiting, so that those who have it in common ask their node for it together.
  if ((after_gap || (held.windows + index_) % kMaxUnadded == 0) && !settling_.waiting()) {
    settling_ =
        env.after(is_small ? Duration{} : instrument.window_period() * 2 / 5, [this] { settle(); });
  }
}

void Holdings::settle() {
  const Instant now = worker_context_.env.now();
  for (auto& [share, held] : held_) {
    for (const auto& [task, delta, came_at] : held.unadded)
      held.share_totals->add(task, delta, came_at);
    held.unadded.clear();
  }
  const Duration kept_for = 2 * kWindowsToAdopt * worker_context_.instrument.window_period();
  std::erase_if(held_, [&](const auto& item) {
    return !item.second.own && now - item.second.seen_at > kept_for;
  });
}

std::optional<Kept> Holdings::find(const tree::SumRequest& request) {
  settle();
  const auto found = held_.find(request.set);
  if (found == held_.end() || !found->second.share_totals) return std::nullopt;
  return found->second.share_totals->find(request);
}

void Holdings::add_to(Report& report) const {
  double& shares = report.metrics["shares_kept"];
  double& snapshots = report.metrics["snapshots_total"];
  double& age = report.metrics["snapshot_age_seconds"];
  for (const auto& [share, held] : held_) {
    if (!held.share_totals) continue;
    ++shares;
    snapshots += static_cast<double>(held.share_totals->snapshots());
    if (worker_context_.instrument.snapshots) {
      age = std::max(age, to_seconds(held.seen_at - held.share_totals->saved_at()));
    }
    if (held.share_totals->rebuilding()) report.state = "rebuilding";
  }
}

}  // namespace halvard::worker
