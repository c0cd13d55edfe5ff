#include "root/run_steward.hpp"

#include <spdlog/spdlog.h>

#include "ingest/ingest.hpp"
#include "root/inspector.hpp"

namespace halvard::root {
namespace {

constexpr Duration kRetryDelay = 500ms;

bool has_reached_preset(const Instrument& instrument, const RunSummary& run) {
  const Preset& preset = run.plan.preset;
  uint64_t counts = 0;
  const size_t sources = std::min(run.exposure.tallies.size(), instrument.sources.size());
  for (size_t source = 0; source < sources; ++source) {
    const SourceSpec& spec = instrument.sources[source];
    if (preset.monitor.empty() ? spec.kind == SourceKind::kDetector : spec.name == preset.monitor) {
      counts += run.exposure.tallies[source].saved - run.exposure.tallies[source].vetoed;
    }
  }
  return preset.counts > 0 && counts >= preset.counts;
}

/// Equal totals give equal bytes. The workers never held a backfill, so it is left out.
Bytes comparable(const Totals& totals, const RunSummary& run) {
  Counts counts = totals.to_counts();
  std::erase_if(counts.histograms, [&](const HistogramCounts& histogram) {
    return std::ranges::any_of(run.histograms, [&](const HistogramSpan& span) {
      return span.spec.id == histogram.id && span.backfilled;
    });
  });
  return encode(counts);
}

Totals totals_of(const Follower& follower, RunId run) {
  const Totals* totals = follower.totals(run);
  return totals != nullptr ? *totals : Totals();
}

}  // namespace

RunSteward::RunSteward(Context& context, Appender& appender, const Follower& follower)
    : context_(context),
      appender_(appender),
      follower_(follower),
      commands_(make_command_client(context.env, ingest_addresses(context.instrument))) {
  advance();
}

void RunSteward::advance() {
  if (!stopping_.waiting()) enforce_presets();
  if (!backfilling_) backfill();
  if (!finishing_.waiting()) finish();
  if (!auditing_ && !retiring_.waiting()) retire_next();
}

void RunSteward::enforce_presets() {
  const Book& book = follower_.book();
  for (const auto& [id, run] : book.runs) {
    const bool goes_on = book.published + 2 * context_.instrument.window_pulses <
                         run.plan.end.value_or(Pulse::max());
    if (!goes_on || !has_reached_preset(context_.instrument, run)) continue;
    stopping_ = commands_->send({.kind = Command::Kind::kStopRun, .by = "preset", .run = id},
                                [this](const CommandReply& /*reply*/) {
                                  stopping_ =
                                      context_.env.after(kRetryDelay, [this] { advance(); });
                                });
    return;
  }
}

std::unique_ptr<tree::SumQuery> RunSteward::sum(
    tree::SumRequest request, std::function<void(std::optional<tree::SumReply>)> done) {
  const Instrument& instrument = context_.instrument;
  std::vector<tree::SumRequest> requests;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    request.set = ShareSet::all(source, instrument.sources[source].shares);
    if (request.set.count > 0) requests.push_back(request);
  }
  return std::make_unique<tree::SumQuery>(context_.env, instrument, requests,
                                          tree::top_level(instrument), std::move(done));
}

void RunSteward::backfill() {
  const Book& book = appender_.book();
  if (book.backfills.empty()) return;
  const Backfill order = book.backfills.front();
  const auto run = book.runs.find(order.run);
  const bool moot = run == book.runs.end() || run->second.totals_at ||
                    run->second.plan.end.value_or(Pulse::max()) <= order.end;
  if (moot) return appender_.append({.backfilled = order});
  // Waiting for its first live window means that it has its span, and that no source is behind.
  if (book.complete_before() <= order.end) return;
  if (std::ranges::none_of(run->second.histograms, [&](const HistogramSpan& span) {
        return span.spec.id == order.histogram.id && span.begin == order.end;
      })) {
    return appender_.append({.backfilled = order});
  }
  backfilling_ = sum({{}, order.run, run->second.plan.begin, order.end, order.histogram},
                     [this, order](std::optional<tree::SumReply> sum) {
                       if (sum) commit_backfill(order, std::move(*sum));
                       backfilling_.reset();
                     });
}

void RunSteward::commit_backfill(const Backfill& order, tree::SumReply sum) {
  const auto is_ordered = [&](const HistogramCounts& histogram) {
    return fits(histogram, context_.instrument, order.histogram);
  };
  if (sum.gone) {
    spdlog::error("run {}: '{}' cannot be backfilled, since earlier events are gone", order.run,
                  order.histogram.name);
    appender_.append({.abandoned = order});
  } else if (std::ranges::all_of(sum.counts.histograms, is_ordered)) {
    // The run's tallies have these events already.
    sum.counts.tallies = {};
    appender_.append({.backfilled = order}, {{std::move(sum.counts)}});
  }
}

void RunSteward::finish() {
  const Book& saved = follower_.book();
  for (const auto& [id, run] : saved.runs) {
    const auto ahead = appender_.book().runs.find(id);
    const auto fills = [id = id](const Backfill& order) { return order.run == id; };
    if (ahead == appender_.book().runs.end() || ahead->second.totals_at || !run.plan.end ||
        ahead->second.plan != run.plan || std::ranges::any_of(saved.backfills, fills) ||
        (saved.complete_before() < *run.plan.end && *run.plan.end > run.plan.begin)) {
      continue;
    }
    auto counts = std::make_shared<Counts>();
    finishing_ = context_.env.offload(
        [counts, totals = totals_of(follower_, id)] { *counts = totals.to_counts(); },
        [this, counts, summary = run]() mutable {
          summary.totals_at = appender_.book().next;
          appender_.append({.finished = summary}, {{std::move(*counts)}});
          advance();
        });
    return;
  }
}

// An earlier root may have catalogued the run and then died. Its events may have been deleted
// since, and a second audit would then be impossible.
void RunSteward::retire_next() {
  for (const auto& [id, run] : follower_.book().runs) {
    if (!run.totals_at || !run.plan.end || !appender_.book().runs.contains(id)) continue;
    const std::string key = run_key(context_.instrument.name, id);
    retiring_ = context_.env.meta().get(key, [this, run = run](std::optional<MetaValue> entry) {
      if (!entry) {
        retiring_ = context_.env.after(kRetryDelay, [this] { advance(); });
        return;
      }
      const std::optional<RunSummary> audited = decode<RunSummary>(entry->value);
      audited && audited->totals_at == run.totals_at ? retire(*audited) : audit(run);
    });
    return;
  }
}

void RunSteward::audit(const RunSummary& run) {
  const tree::SumRequest request{{}, run.plan.id, run.plan.begin, run.plan.end.value_or(Pulse{})};
  auditing_ = sum(request, [this, run](std::optional<tree::SumReply> sum) {
    auto verdict = std::make_shared<RunSummary>(run);
    retiring_ = context_.env.offload(
        [verdict, sum = std::move(sum), ours = totals_of(follower_, run.plan.id)] {
          Totals theirs;
          const bool equal = sum && theirs.add(sum->counts) &&
                             comparable(theirs, *verdict) == comparable(ours, *verdict);
          verdict->audit = equal ? Audit::kEqual : Audit::kDifferent;
          if (sum && sum->gone) verdict->audit = Audit::kImpossible;
        },
        [this, verdict] { catalogue(*verdict); });
    auditing_.reset();
  });
}

void RunSteward::catalogue(const RunSummary& run) {
  const std::string key = run_key(context_.instrument.name, run.plan.id);
  // A conflict means that an earlier try, or an earlier root, has written it.
  retiring_ = context_.env.meta().swap(key, 0, encode(run), [this, run](const SwapResult& result) {
    if (result.outcome == SwapResult::kUnknown) {
      retiring_ = context_.env.after(kRetryDelay, [this, run] { catalogue(run); });
      return;
    }
    retire(run);
  });
}

void RunSteward::retire(const RunSummary& run) {
  if (run.audit == Audit::kDifferent) {
    ++audits_failed_;
    spdlog::error("run {}: the workers' totals differ from the root's", run.plan.id);
  } else if (run.audit == Audit::kImpossible) {
    spdlog::error("run {} cannot be audited, since events that the workers missed are gone",
                  run.plan.id);
  }
  appender_.append({.retired = run});
  advance();
}

void RunSteward::add_to(Report& report) const {
  report.metrics["audits_failed_total"] = static_cast<double>(audits_failed_);
  if (audits_failed_ > 0) {
    report.problems.emplace_back(
        "the workers' totals differed from the root's for a run; check it with `halvard recount`");
  }
}

}  // namespace halvard::root
