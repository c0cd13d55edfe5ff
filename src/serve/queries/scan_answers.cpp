// How a `QueryEngine` adds a scan's runs up. Each run's sum comes from `sum_of_run`, as any does.

#include "serve/api/limits.hpp"
#include "serve/curves/gather.hpp"
#include "serve/queries/query_engine.hpp"

namespace halvard::gateway {
namespace {

/// So many runs are read side by side.
constexpr size_t kRunsAtOnce = 8;

View view_of_run(View view, RunId run) {
  view.span = {.kind = Span::Kind::kRun, .number = run, .part = view.span.part};
  return view;
}

std::span<const ScanRun> next_runs(const ScanSum& sum, const std::vector<ScanRun>& all) {
  return std::span(all).subspan(sum.runs.size(),
                                std::min(kRunsAtOnce, all.size() - sum.runs.size()));
}

}  // namespace

void QueryEngine::let_go_of(Open& open, RunId run) {
  sums_.drop_run(run);
  open.other_runs.erase(run);
}

void QueryEngine::add_bins(Open& open, const std::vector<ScanRun>& runs, ScanSum& sum) {
  for (bool all_came = true; all_came && sum.runs.size() < runs.size();) {
    for (const ScanRun& run : next_runs(sum, runs)) {
      const View view = view_of_run(open.question.view.value(), run.id);
      const Summed* const summed = sum_of_run(view, run_of(open, view));
      const auto found = summed != nullptr ? geometry_.of(*summed) : std::nullopt;
      const auto notes = found ? tzero_notes_.of(*summed) : std::nullopt;
      all_came = all_came && notes;
      if (!all_came) continue;
      sum.add(instrument_, *summed, found.value(), notes.value());
      sum.runs.push_back(run);
      let_go_of(open, run.id);
    }
  }
}

void QueryEngine::add_to_stack(Open& open, const std::vector<ScanRun>& runs, ScanSum& sum) {
  if (sum.stacking.waiting()) return;
  // The first of a batch that was refused may have been reduced again since.
  if (sum.runs.empty()) sum.first.reset();
  const View view = for_one_run(open.question.view.value());
  const auto find_sum = [&](const View& one) { return sum_of_run(one, run_of(open, one)); };
  const auto batch = std::make_shared<std::vector<Ingredients>>();
  std::vector<ScanRun> taken;
  bool all_came = true;
  for (const ScanRun& run : next_runs(sum, runs)) {
    std::optional<Ingredients> its =
        gather_for_stack(instrument_, view_of_run(view, run.id), find_sum, geometry_, sum.first);
    all_came = all_came && its;
    if (!all_came) continue;
    if (!sum.first) sum.first = its.value().sample.front();
    batch->push_back(std::move(its.value()));
    taken.push_back(run);
  }
  if (taken.empty()) return;
  for (const ScanRun& run : taken) let_go_of(open, run.id);
  if (!acceptances_) acceptances_ = std::make_shared<Acceptances>(instrument_);
  const auto made = std::make_shared<std::pair<Stack, std::string>>();
  auto work = [made, batch, before = sum.stack, acceptances = acceptances_] {
    try {
      if (before) made->first = *before;
      for (Ingredients& run : *batch) {
        made->first.add(acceptances->instrument(), run, std::ref(*acceptances),
                        acceptances->pixel_notes());
      }
    } catch (const Error& error) {
      made->second = error.what();
    }
  };
  const char* const lane = view.curve->incident.empty() ? "scans" : kSolidAnglesLane;
  sum.stacking = env_.offload_in(lane, std::move(work), [this, &sum, made, taken] {
    sum.stack = {made, &made->first};
    sum.failure = made->second;
    sum.runs.insert(sum.runs.end(), taken.begin(), taken.end());
    make_all_due();
  });
}

std::optional<QueryEngine::ScanSoFar> QueryEngine::sum_of_scan(Open& open) {
  const View& view = open.question.view.value();
  const std::vector<ScanRun>* const runs = open.runs->runs_of_scan();
  if (runs == nullptr) return std::nullopt;
  curved_at_ = env_.now();
  ScanSum* const held = scans_.hold(view, open.question.scope, *runs, open.runs->scan_listed_at());
  if (held == nullptr) {
    open.runs->forget_scan();
    return std::nullopt;
  }
  ScanSum& sum = *held;
  view.curve ? add_to_stack(open, *runs, sum) : add_bins(open, *runs, sum);
  const auto lacking = static_cast<uint32_t>(runs->size() - sum.runs.size());
  if (lacking == 0) {
    sum.behind_since.reset();
  } else {
    if (!sum.behind_since) sum.behind_since = env_.now();
    const Duration waited = env_.now() - std::max(open.asked_at, *sum.behind_since);
    if (sum.runs.empty() || waited < (view.download ? kScanPatience : kLiveScanPatience))
      return std::nullopt;
  }
  return ScanSoFar{&sum, lacking, sum.version(runs->size())};
}

}  // namespace halvard::gateway
