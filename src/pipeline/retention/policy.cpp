#include "pipeline/retention/policy.hpp"

#include <nlohmann/json.hpp>

#include "pipeline/deletion/rules.hpp"
#include "pipeline/exports/run_files.hpp"

namespace halvard::retention {
namespace {

bool recount_differs(const catalogue::Record& record) {
  const auto note = record.notes.find(catalogue::kRecountNote);
  if (note == record.notes.end()) return false;
  auto verdict = nlohmann::json::parse(note->second, nullptr, false);
  return !verdict.is_object() || verdict["equal"] != true;
}

/// The runs with pulses, oldest first, and the pulses that an unknown run may have.
struct Timeline {
  std::vector<RunPlan> plans;
  PulseRanges unknown;
};

Timeline timeline_of(const Situation& now) {
  const auto& live = now.state.runs;
  const RunId last = std::max({now.newest, live.empty() ? kNoRun : live.rbegin()->first,
                               now.runs.empty() ? kNoRun : now.runs.rbegin()->first});
  Timeline timeline;
  Pulse end;
  bool in_doubt = false;
  for (RunId run = 1; run <= last; ++run) {
    PulseRange pulses;
    if (const auto known = now.runs.find(run); known != now.runs.end()) {
      pulses = known->second.pulses;
    } else if (live.contains(run)) {
      pulses = {live.at(run).plan.begin, live.at(run).plan.end.value_or(Pulse::max())};
    } else {
      in_doubt = true;
    }
    if (pulses.empty()) continue;
    if (std::exchange(in_doubt, false)) add_range(timeline.unknown, {end, pulses.begin});
    timeline.plans.push_back({.id = run, .begin = pulses.begin, .end = pulses.end});
    end = pulses.end;
  }
  if (in_doubt || !now.knows_newest) add_range(timeline.unknown, {end, Pulse::max()});
  return timeline;
}

/// The first pulses before `end` that are in none of `ranges`.
PulseRange first_gap(const PulseRanges& ranges, Pulse end) {
  Pulse begin;
  for (const PulseRange& range : ranges) {
    if (range.begin > begin) return {begin, std::min(range.begin, end)};
    begin = range.end;
  }
  return {begin, end};
}

Step clear_outside_runs(const Situation& now, Duration age) {
  const Pulse end = std::min(now.ages.older_than(age).counted, now.state.complete_before());
  if (first_gap(now.ages.cleared, end).empty()) return {};
  Timeline timeline = timeline_of(now);
  for (const PulseRange& done : now.ages.cleared) add_range(timeline.unknown, done);
  const PulseRange pulses = first_gap(timeline.unknown, end);
  if (pulses.empty()) return {};
  return Clearing{pulses, deletion::orders_between_runs(timeline.plans, {{"", pulses}}),
                  pulses.end == end};
}

/// The totals of a run that is not retired are the sum of its frames' bins.
archive::OffsetRange frames_to_expire(const Situation& now, Duration age) {
  Pulse limit = now.state.complete_before();
  for (const auto& [id, run] : now.state.runs) limit = std::min(limit, run.plan.begin);
  return {now.ages.bins_expired, std::min(now.checkpoint, now.ages.frames_older_than(age, limit))};
}

Step delete_a_run(const Situation& now, Duration age) {
  for (const RunId run : now.ages.older_than(age).filed) {
    const auto known = now.runs.find(run);
    if (known != now.runs.end() && known->second.standing == Standing::kFiled &&
        known->second.pulses.end <= now.state.complete_before() &&
        deletion::is_audited(now.state, run) && !now.passed_over.contains(run)) {
      return run;
    }
  }
  return {};
}

}  // namespace

Standing standing_of(const Instrument& instrument, const catalogue::Record& record) {
  const RunSummary& run = record.summary.value();
  if (run.plan.end <= run.plan.begin || record.notes.contains(catalogue::kDeletedNote))
    return Standing::kEmpty;
  if (run.audit != Audit::kEqual || !run.lost.empty() || recount_differs(record))
    return Standing::kDoubtful;
  if (!record.exported || !exports::is_filed_whole(instrument, record) || record.is_being_reduced())
    return Standing::kNeeded;
  return record.exported->recounted ? Standing::kFiled : Standing::kDoubtful;
}

bool lacks_room(const RetentionRule& rule, const Usage& usage) {
  const auto is_short = [&](uint64_t used, uint64_t size) {
    return size > 0 && static_cast<double>(used) > (1 - rule.keep_free) * static_cast<double>(size);
  };
  const uint64_t size = usage.used_bytes + usage.free_bytes;
  // Those that answer take all new events, and must not fill up while another is away.
  const bool is_urgent = usage.free_bytes < size / 10 && is_short(usage.used_bytes, size);
  const bool all_are_short =
      usage.silent_bytes && is_short(usage.used_bytes, size + *usage.silent_bytes);
  return rule.keep_free > 0 &&
         (is_urgent || all_are_short || is_short(usage.own_bytes, rule.quota_bytes));
}

Pulse catch_up_end(const RetentionRule& rule, const FrameState& state) {
  Pulse end;
  if (!rule.deletes()) return end;
  for (const Frame* frame = state.open.outline(state.complete_before()); frame != nullptr;
       frame = state.open.outline(frame->window.end)) {
    // Only their run tells of the events of windows that are shelved.
    const auto run = state.runs.find(frame->window.run);
    const bool may_have_some = state.open.stretch_of(frame->window.begin) != nullptr &&
                               run != state.runs.end() && run->second.plan.end &&
                               std::ranges::any_of(run->second.exposure.tallies, &Tallies::saved);
    if (frame->events() > 0 || may_have_some) end = frame->window.end;
  }
  return era_of(end) == era_of(state.published) ? end : Pulse{};
}

// Events outside runs are in no file, so they never go before their time.
Step next_step(const Situation& now) {
  // Runs come first, since more of the rest is always due.
  Step run = delete_a_run(
      now, now.lacks_room ? Duration() : now.rule.keep_events.value_or(Duration::max()));
  if (std::holds_alternative<RunId>(run)) return run;
  if (now.rule.keep_outside_runs && now.clears) {
    Step step = clear_outside_runs(now, *now.rule.keep_outside_runs);
    if (std::holds_alternative<Clearing>(step)) return step;
  }
  if (now.rule.keep_frames) {
    const archive::OffsetRange frames = frames_to_expire(now, *now.rule.keep_frames);
    if (frames.begin < frames.end) return frames;
  }
  return {};
}

}  // namespace halvard::retention
