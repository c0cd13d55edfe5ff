#include "serve/queries/runs.hpp"

#include <ranges>
#include <set>

#include "pipeline/frames/run_totals.hpp"
#include "pipeline/ingest/orders/run_planning.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kMaxJustRetired = 16;

/// The late workers of a window that lacks some of a source's counts, unless that source is late.
std::vector<std::string> workers_holding(const Instrument& instrument, SourceIndex source,
                                         const Frame* frame) {
  if (frame == nullptr || std::ranges::count(frame->missing, instrument.sources[source].name) > 0)
    return {};
  std::vector<std::string> workers = frame->missing;
  std::erase_if(workers,
                [&](const std::string& name) { return instrument.find_source(name).has_value(); });
  return workers;
}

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
  const RunId begun = newest();
  for (const RunSummary& run : frame_state_.runs | std::views::values) {
    if (run.totals_at || run.plan.cancelled) continue;
    const bool succeeded = run.plan.id < begun && run.plan.end;
    if (!succeeded && run.plan.end.value_or(Pulse::max()) > frame_state_.published) return &run;
    stopping = &run;
  }
  return stopping;
}

std::vector<std::string> Runs::awaited_by(const RunSummary& run) const {
  const RunPlan& plan = run.plan;
  if (run.totals_at) return {};
  if (!plan.end && !plan.stopped_by.empty()) return {kTimingName};
  if (!plan.end || *plan.end <= plan.begin || *plan.end > frame_state_.published ||
      *plan.end <= frame_state_.complete_before()) {
    return {};
  }
  std::vector<std::string> names;
  std::set<std::string> workers;
  const Instrument& counted = run.counted_with(instrument_);
  for (SourceIndex source = kTimingSource + 1; source < counted.sources.size(); ++source) {
    const Pulse lacking = frame_state_.counted_before(source);
    if (counted.sources[source].absent || lacking >= *plan.end) continue;
    const std::vector<std::string> late =
        workers_holding(counted, source, frame_state_.open.outline(std::max(lacking, plan.begin)));
    if (late.empty()) names.push_back(counted.sources[source].name);
    workers.insert(late.begin(), late.end());
  }
  names.insert(names.end(), workers.begin(), workers.end());
  return names;
}

std::string Runs::explain_crowding() const {
  for (const auto& [id, run] : frame_state_.runs) {
    const std::vector<std::string> names = awaited_by(run);
    if (names.empty()) continue;
    const std::string advice =
        instrument_.find_source(names.front())
            ? fmt::format(
                  "Bring that back, or give up what it has not sent with `halvard source close {} "
                  "{}`",
                  instrument_.name, names.front())
            : "See `halvard status`";
    return fmt::format(
        "the runs from {} on still wait for {}, and their totals have reached the limit of {} MiB. "
        "{}",
        id, fmt::join(names, " and "), RunTotals::kMaxPackedBytes >> 20, advice);
  }
  return fmt::format(
      "{} runs have yet to be audited and catalogued, and their totals have reached the limit of "
      "{} MiB. If that does not pass by itself, see `halvard status`",
      frame_state_.runs.size(), RunTotals::kMaxPackedBytes >> 20);
}

bool Runs::has_begun(const RunSummary& run) const {
  const RunPlan& plan = run.plan;
  if (plan.cancelled || std::ranges::count(orders_.ordered.cancelled, plan.id) > 0) return false;
  if (run.totals_at || plan.begin < frame_state_.published) return true;
  // The orders' last run may be one whose cancelling has yet to reach the frame state.
  const bool plan_is_current = frame_state_.timing_next >= orders_.ordered.runs_end;
  if (plan.id > orders_.ordered.last_run) return false;
  return plan_is_current || (plan.begin <= orders_.at &&
                             (plan.id == orders_.ordered.last_run || knows_all_cancelled()));
}

bool Runs::knows_all_cancelled() const {
  const std::vector<RunId>& listed = orders_.ordered.cancelled;
  if (listed.size() < ingest::kMaxPlanned) return true;
  const RunSummary* const oldest = at_hand(listed.front());
  return oldest != nullptr ? oldest->plan.cancelled : listed.front() <= highest();
}

RunId Runs::newest() const {
  RunId newest = catalogue_.index().last().newest_begun();
  for (const auto* runs : {&frame_state_.runs, &just_retired_}) {
    // Thousands may wait, and this is asked at every frame.
    const auto last = std::ranges::find_if(
        runs->rbegin(), runs->rend(), [this](const auto& one) { return has_begun(one.second); });
    if (last != runs->rend()) newest = std::max(newest, last->first);
  }
  return newest;
}

RunId Runs::highest() const {
  RunId highest = catalogue_.index().last().newest;
  for (const auto* runs : {&frame_state_.runs, &just_retired_}) {
    if (!runs->empty()) highest = std::max(highest, runs->rbegin()->first);
  }
  return highest;
}

}  // namespace halvard::gateway
