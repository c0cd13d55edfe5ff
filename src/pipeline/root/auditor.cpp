#include "pipeline/root/auditor.hpp"

#include <spdlog/spdlog.h>

#include "runtime/durations.hpp"

namespace halvard::root {
namespace {

/// A step that takes longer than this is reported.
constexpr Duration kSlowStep = 10s;

/// Equal totals give equal bytes. The workers never held a backfill, so it is left out.
Bytes comparable(const Totals& totals, const RunSummary& run) {
  Counts counts = totals.to_counts();
  std::erase_if(counts.histograms, [&](const HistogramCounts& histogram) {
    return std::ranges::any_of(run.histograms, [&](const HistogramSpan& span) {
      return span.spec.id == histogram.id && span.backfilled;
    });
  });
  // Nor do they know where the readings put any events. Only a recount checks those bins.
  for (const HistogramSpan& span : run.histograms) {
    const auto its = std::ranges::find(counts.histograms, span.spec.id, &HistogramCounts::id);
    if (awaits_sensors(span.spec) && its != counts.histograms.end())
      *its = {.id = its->id, .outside = its->binned + its->outside};
  }
  // A worker that slept through a histogram's windows does not list it.
  std::erase_if(counts.histograms, [](const HistogramCounts& histogram) {
    return histogram.binned == 0 && histogram.outside == 0 && histogram.bins.empty();
  });
  // Either side may have been stored with a shorter ledger.
  for (HistogramCounts& histogram : counts.histograms) histogram.size = 0;
  return encode(counts);
}

}  // namespace

std::unique_ptr<tree::SumQuery> sum_all_shares(
    Context& context, tree::SumRequest request,
    std::function<void(std::optional<tree::SumReply>)> done) {
  const Instrument& instrument = context.instrument;
  std::vector<tree::SumRequest> requests;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    request.set = ShareSet::all(source, instrument.sources[source].shares);
    if (request.set.count > 0) requests.push_back(request);
  }
  return std::make_unique<tree::SumQuery>(context.env, instrument, requests,
                                          tree::top_level(instrument), std::move(done));
}

Auditor::Auditor(Context& context, Appender& appender, const Follower& follower,
                 catalogue::Editor& editor)
    : context_(context),
      appender_(appender),
      follower_(follower),
      editor_(editor),
      importer_(context.env, editor_, context.instrument),
      progressed_at_(context.env.now()) {
  watch_etcd();
}

void Auditor::watch_etcd() {
  watching_ = context_.env.after(kLongestWait / 4, [this] {
    const auto note = [this](bool answered) {
      lacks_etcd_ = !answered;
      watch_etcd();
    };
    if (editor_.trouble().empty()) return note(true);
    watching_ = context_.env.meta().get_latest(
        context_.instrument.name, [note](const auto& answer) { note(answer.has_value()); });
  });
}

bool Auditor::awaits_audit(const RunSummary& run) const {
  return run.totals_at && run.plan.end && appender_.frame_state().runs.contains(run.plan.id);
}

// An earlier root may have catalogued the run and then died. Its events may have been deleted
// since, and a second audit would then be impossible.
void Auditor::advance() {
  if (run_ != kNoRun) return;
  for (const auto& [id, run] : follower_.frame_state().runs) {
    if (!awaits_audit(run)) continue;
    run_ = id;
    progressed_at_ = context_.env.now();
    step_ = editor_.edit(
        id, [](const auto&... /*record*/) { return false; },
        [this, run = run](const catalogue::Record& record) {
          const std::optional<RunSummary>& audited = record.summary;
          audited && audited->totals_at == run.totals_at ? retire(*audited) : audit(run);
        });
    return;
  }
  if (!saving_late_ && importer_.finished()) save_late();
}

// Each finished run of the frame state has been retired by now, so the catalogue has it.
void Auditor::save_late() {
  const std::vector<LateEvents>& late = follower_.frame_state().late;
  const std::vector<LateEvents>& unsaved = appender_.frame_state().late;
  if (late.empty() || unsaved.empty() || unsaved.front().at > late.back().at) return;
  saving_late_.emplace(editor_, late, [this, end = late.back().at + 1] {
    appender_.append({.late_catalogued = end});
    saving_late_.reset();
  });
}

void Auditor::audit(const RunSummary& run) {
  if (!run.lost.empty()) {
    RunSummary verdict = run;
    verdict.audit = Audit::kImpossible;
    return save(verdict);
  }
  summing_ = run;
  ask_for_sum(run);
  const Pulse horizon = run.plan.begin + kMaxWindowsAsked * context_.instrument.window_pulses;
  for (const auto& [id, later] : follower_.frame_state().runs) {
    if (sums_.size() >= kMaxRunsAsked) break;
    if (awaits_audit(later) && later.lost.empty() && later.plan.end <= horizon) ask_for_sum(later);
  }
  compare_if_summed();
}

void Auditor::ask_for_sum(const RunSummary& run) {
  const auto [place, is_new] = sums_.try_emplace(run.plan.id);
  if (!is_new) return;
  Sum& sum = place->second;
  const tree::SumRequest request{{}, run.plan.id, run.plan.begin, run.plan.end.value_or(Pulse{})};
  sum.query = sum_all_shares(context_, request, [this, &sum](std::optional<tree::SumReply> reply) {
    sum.reply = std::move(reply);
    const auto answered = std::move(sum.query);
    compare_if_summed();
  });
}

void Auditor::compare_if_summed() {
  if (!summing_ || sums_.at(run_).query) return;
  auto verdict = std::make_shared<RunSummary>(std::move(*summing_));
  summing_.reset();
  step_ = context_.env.offload(
      [verdict, sum = std::move(sums_.at(run_).reply), ours = follower_.totals().copy_of(run_)] {
        Totals theirs;
        const bool equal = sum && theirs.add(sum->counts) &&
                           comparable(theirs, *verdict) == comparable(ours, *verdict);
        verdict->audit = equal ? Audit::kEqual : Audit::kDifferent;
        if (sum && sum->gone) verdict->audit = Audit::kImpossible;
      },
      [this, verdict] { save(*verdict); });
}

void Auditor::save(const RunSummary& run) {
  progressed_at_ = context_.env.now();
  const auto set_summary = [run](catalogue::Record& record, bool /*lost*/) {
    // Another root may have saved it meanwhile, and added late events.
    if (record.summary && record.summary->totals_at == run.totals_at) return false;
    record.summary = run;
    return true;
  };
  step_ = editor_.edit(run.plan.id, set_summary,
                       [this, run](const catalogue::Record& /*saved*/) { retire(run); });
}

void Auditor::retire(const RunSummary& run) {
  if (run.audit == Audit::kDifferent) {
    ++audits_failed_;
    spdlog::error("run {}: the workers' totals differ from the root's", run.plan.id);
  } else if (run.audit == Audit::kImpossible) {
    spdlog::error("run {} cannot be audited, since events that the workers missed are gone",
                  run.plan.id);
  }
  appender_.append({.retired = run});
  sums_.erase(run.plan.id);
  run_ = kNoRun;
  advance();
}

void Auditor::add_to(Report& report) const {
  report.metrics["audits_failed_total"] = static_cast<double>(audits_failed_);
  if (audits_failed_ > 0) {
    report.problems.emplace_back(
        "the workers' totals differed from the root's for a run; check it with `halvard recount`");
  }
  const bool busy = run_ != kNoRun || !importer_.finished();
  const Duration waited = busy ? context_.env.now() - progressed_at_ : Duration{};
  report.metrics["catalogue_wait_seconds"] = to_seconds(waited);
  if (waited < kSlowStep) return;
  if (summing_) {
    report.problems.push_back(fmt::format(
        "the audit of run {} waits for the workers' totals, and later runs wait for it", run_));
  } else if (run_ != kNoRun) {
    report.problems.push_back(
        fmt::format("run {} is not in the catalogue yet. {}", run_, editor_.trouble()));
  } else {
    report.problems.push_back("past runs are still being copied from etcd to the catalogue. " +
                              editor_.trouble());
  }
}

}  // namespace halvard::root
