#include "serve/queries/runs.hpp"

#include <ranges>

namespace halvard::gateway {
namespace {

constexpr size_t kMaxJustRetired = 16;

}  // namespace

Runs::Runs(Env& env, log::Client& log, const Instrument& instrument, const FrameState& frame_state,
           const Orders& orders, std::function<void()> on_news)
    : env_(env),
      instrument_(instrument),
      frame_state_(frame_state),
      orders_(orders),
      on_news_(std::move(on_news)),
      catalogue_(log, instrument, on_news_),
      starting_(catalogue_.catch_up([this] {
        in_step_ = true;
        on_news_();
      })) {}

void Runs::note(const Commit& commit) {
  if (!commit.retired) return;
  just_retired_[commit.retired->plan.id] = *commit.retired;
  if (just_retired_.size() <= kMaxJustRetired) return;
  const RunId forgotten = just_retired_.extract(just_retired_.begin()).key();
  if (forgotten > catalogue_.index().last().newest) in_step_ = false;
}

const RunSummary* Runs::at_hand(RunId run) const {
  for (const auto* runs : {&frame_state_.runs, &just_retired_}) {
    if (const auto found = runs->find(run); found != runs->end()) return &found->second;
  }
  return nullptr;
}

const RunSummary* Runs::current() const {
  const RunSummary* stopping = nullptr;
  for (const RunSummary& run : frame_state_.runs | std::views::values) {
    if (run.totals_at) continue;
    const bool succeeded = run.plan.id < orders_.ordered.last_run && run.plan.end;
    if (!succeeded && run.plan.end.value_or(Pulse::max()) > frame_state_.published) return &run;
    stopping = &run;
  }
  return stopping;
}

RunId Runs::newest() const {
  RunId newest = catalogue_.index().last().newest;
  if (!just_retired_.empty()) newest = std::max(newest, just_retired_.rbegin()->first);
  for (const auto& [id, run] : frame_state_.runs) {
    const bool begun = run.plan.begin < frame_state_.published || id <= orders_.ordered.last_run;
    if (begun || run.totals_at) newest = std::max(newest, id);
  }
  return newest;
}

RunId Runs::highest() const {
  return std::max(newest(), frame_state_.runs.empty() ? kNoRun : frame_state_.runs.rbegin()->first);
}

}  // namespace halvard::gateway
