#include "ops/cli/known_runs.hpp"

#include "base/error.hpp"
#include "formats/source_record.hpp"
#include "serve/offline/run_records.hpp"
#include "storage/log/record_reader.hpp"

namespace halvard::cli {
namespace {

constexpr Duration kFramesPatience = 30s;
constexpr Duration kLandmarkPatience = 10s;

/// Finds a finished run's pulses in the timing stream, whose windows each name their run. Records
/// may be missing, so it takes only an end that those at hand prove.
struct PulsesSearch {
  RunId run = kNoRun;
  /// No finished run has a later pulse.
  Pulse published;
  /// From the run's beginning to the end of its latest window.
  std::optional<PulseRange> pulses;
  std::optional<Pulse> ordered_end;
  bool proven = false;
  bool passed = false;

  bool over() const { return proven || passed; }

  void take(const Record& record) {
    for (const RunPlan& plan : record.runs) {
      if (plan.id == run) ordered_end = plan.end;
    }
    for (const Window& window : record.windows) {
      if (over()) return;
      if (window.run == run) {
        pulses = {window.run_begin, window.end};
      } else {
        proven = pulses && pulses->end == window.begin;
        passed = pulses || window.run > run || window.begin >= published;
      }
    }
    proven = proven || (pulses && ordered_end == pulses->end);
  }
};

}  // namespace

KnownRuns::KnownRuns(shell::RealEnv& env, const cluster::Cluster& cluster,
                     const Instrument& instrument)
    : env_(env),
      cluster_(cluster),
      instrument_(instrument),
      log_(log::make_client(env, cluster.facility.roster())),
      blobs_(blobs::make_client(env, cluster.facility.roster())),
      follower_(env, *log_, *blobs_, instrument, {}),
      catalogue_(env, cluster.facility.roster(), instrument) {
  Offset end = Offset::max();
  const std::shared_ptr<void> survey =
      log_->survey(instrument.frame_stream(), [&end](Offset bound) { end = bound; });
  if (!env.run_until([&] { return frame_state().next >= end; }, kFramesPatience)) {
    throw Error("the log does not give the frames of {}; `halvard status` says what it waits for",
                instrument.name);
  }
}

RunPlan KnownRuns::plan_of(RunId run) {
  // A run leaves the frame state only once the catalogue has it.
  if (frame_state().runs.contains(run)) return frame_state().runs.at(run).plan;
  const std::optional<catalogue::Record> record = catalogue_.find_unless_lost(run);
  if (!record) {
    if (std::optional<RunPlan> plan = search_plan(run, earliest_begin(run)))
      return std::move(*plan);
    throw Error(
        "no archive has the record of run {} of {}, and neither frames nor timing give its "
        "pulses",
        run, instrument_.name);
  }
  if (!record->summary) throw Error("{} has no finished run {}", instrument_.name, run);
  return record->summary->plan;
}

Pulse KnownRuns::earliest_begin(RunId run) {
  while (--run != kNoRun) {
    const std::optional<catalogue::Record> record = catalogue_.find_unless_lost(run);
    if (!record || !record->summary) continue;
    const RunPlan& plan = record->summary->plan;
    if (plan.end > plan.begin) return *plan.end;
  }
  return {};
}

std::optional<RunPlan> KnownRuns::search_plan(RunId run, Pulse earliest) {
  std::optional<RunPlan> plan = plan_in_frames(run);
  return plan ? plan : plan_in_timing(run, earliest);
}

std::optional<RunPlan> KnownRuns::plan_in_timing(RunId run, Pulse earliest) {
  PulsesSearch search{.run = run, .published = frame_state().published};
  std::optional<log::Gap> gap;
  bool moved = false;
  log::ReadOptions options{.stream = instrument_.stream_of(kTimingSource),
                           .on_gap = [&gap](log::Gap found) { gap = found; }};
  if (earliest > Pulse{}) options.from = earliest;
  const auto take = [&](Offset /*at*/, const Record& record, const auto& /*parts*/) {
    if (!gap && !search.over()) search.take(record);
    moved = true;
  };
  std::unique_ptr<log::Reader> reader = read_records(*log_, options, take);
  while (!search.over() && env_.run_until([&] { return moved || gap; }, kLandmarkPatience)) {
    moved = false;
    if (!gap) continue;
    // What is missing may have moved the end.
    search.ordered_end.reset();
    options.from = std::exchange(gap, {})->end;
    reader = read_records(*log_, options, take);
  }
  if (!search.proven) return std::nullopt;
  return RunPlan{.id = run, .begin = search.pulses->begin, .end = search.pulses->end};
}

std::optional<RunPlan> KnownRuns::plan_in_frames(RunId run) {
  const std::optional<Offset> at =
      offline::marked_totals(offline::directories_of(cluster_, instrument_), instrument_.name, run);
  std::optional<Commit> commit;
  bool answered = false;
  if (at) {
    const auto reader =
        log_->read({.stream = instrument_.frame_stream(),
                    .from = *at,
                    .on_gone = [&answered](const std::string& /*sentence*/) { answered = true; }},
                   [&](const log::Delivery& entry) {
                     if (!std::exchange(answered, true)) commit = decode<Commit>(entry.head);
                   });
    env_.run_until([&] { return answered; }, kFramesPatience);
  }
  if (!commit || !commit->finished || commit->finished->plan.id != run) return std::nullopt;
  return commit->finished->plan;
}

RunId KnownRuns::newest() {
  return std::max(frame_state().runs.empty() ? kNoRun : frame_state().runs.rbegin()->first,
                  catalogue_.newest());
}

std::vector<RunPlan> KnownRuns::plans(bool search) {
  std::vector<RunPlan> plans;
  // The lost ones at the end of `plans` wait for the next run's beginning.
  size_t bounded = 0;
  Pulse earliest;
  for (RunId run = 1, last = newest(); run <= last; ++run) {
    std::optional<RunPlan> plan;
    if (frame_state().runs.contains(run) || catalogue_.find_unless_lost(run)) {
      plan = plan_of(run);
    } else if (search) {
      plan = search_plan(run, earliest);
    }
    if (!plan) {
      plans.push_back({.id = run, .begin = earliest});
    } else if (plan->end != plan->begin) {
      for (RunPlan& lost : std::span(plans).subspan(bounded)) lost.end = plan->begin;
      earliest = plan->end.value_or(plan->begin);
      plans.push_back(std::move(*plan));
      bounded = plans.size();
    }
  }
  return plans;
}

deletion::Anchor KnownRuns::anchor_of(Pulse end) {
  if (end == Pulse{}) return {};
  deletion::Anchor found;
  bool over = false;
  const auto search = deletion::search_landmark(*log_, instrument_, end, [&](const auto& anchor) {
    found = anchor;
    over = true;
  });
  env_.run_until([&] { return over; }, kLandmarkPatience);
  return found;
}

}  // namespace halvard::cli
