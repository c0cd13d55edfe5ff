#include "pipeline/root/run_controller.hpp"

#include <spdlog/spdlog.h>

#include "base/planted.hpp"
#include "model/instrument/joining.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "pipeline/ingest/orders/planning.hpp"
#include "pipeline/root/count_presets.hpp"
#include "pipeline/root/counts_check.hpp"

namespace halvard::root {
namespace {

constexpr Duration kRetryDelay = 500ms;

/// Whether the run is gone, or went on in another binning that was ordered for the same pulse.
bool is_moot(const FrameState& frame_state, const Backfill& order) {
  const auto found = frame_state.runs.find(order.run);
  if (found == frame_state.runs.end()) return true;
  const RunSummary& run = found->second;
  const Pulse end = run.plan.end.value_or(Pulse::max());
  if (run.totals_at || end < order.end) return true;
  return std::min(end, frame_state.published) > order.end &&
         std::ranges::none_of(run.histograms, [&](const HistogramSpan& span) {
           return span.spec.id == order.histogram.id && span.begin == order.end;
         });
}

}  // namespace

RunController::RunController(Context& context, const log::Roster& roster, Appender& appender,
                             const Follower& follower, const MotorRests& rests)
    : context_(context),
      roster_(roster),
      appender_(appender),
      follower_(follower),
      commands_(make_command_client(context.env, ingest_addresses(context.instrument))),
      gates_(context, appender.frame_state(), *commands_),
      editor_(context.env, *context.log, context.instrument),
      auditor_(context, appender, follower, editor_),
      late_counter_(context.env, context.instrument, roster, editor_, follower.frame_state(),
                    [&appender, &follower](Commit commit) {
                      // It would undo what a backfill that is not saved yet has put back.
                      if (appender.frame_state().late_backlog.backfills ==
                          follower.frame_state().late_backlog.backfills)
                        appender.append(std::move(commit));
                      return appender.frame_state().next - 1;
                    }),
      motor_follower_(context.env, context.instrument, follower.frame_state(), rests, *commands_) {
  for (SourceIndex source = 0; source < context.instrument.sources.size(); ++source) {
    if (context.instrument.sources[source].silence_limit > Duration{})
      silences_.emplace_back(context, appender.frame_state(), *commands_, source);
  }
  advance();
}

void RunController::advance() {
  enforce_presets();
  gates_.advance();
  if (!backfilling_ && !abandoning_.waiting()) backfill();
  if (!finishing_.waiting()) finish();
  auditor_.advance();
  late_counter_.advance();
  motor_follower_.advance();
}

void RunController::enforce_presets() {
  const FrameState& frame_state = follower_.frame_state();
  std::erase_if(stopping_, [](const auto& stop) { return !stop.second.waiting(); });
  const std::vector<RunId> precise = results_.reached_in(frame_state);
  for (const auto& [id, run] : frame_state.runs) {
    const bool goes_on = frame_state.published + 2 * context_.instrument.window_pulses <
                         run.plan.end.value_or(Pulse::max());
    if (!goes_on || stopping_.contains(id) ||
        !(std::ranges::count(precise, id) > 0 ||
          has_reached_preset(context_.instrument, run, follower_.totals())))
      continue;
    stopping_[id] = commands_->send(
        {.kind = Command::Kind::kStopRun, .by = "preset", .run = id, .follows_frames = true},
        [this, id = id](const CommandReply& /*reply*/) {
          stopping_[id] = context_.env.after(kRetryDelay, [this] { advance(); });
        });
  }
}

void RunController::backfill() {
  const FrameState& frame_state = appender_.frame_state();
  if (frame_state.backfills.empty()) return;
  const Backfill order = frame_state.backfills.front();
  if (is_moot(frame_state, order)) return appender_.append({.backfilled = order});
  if (frame_state.complete_before() < order.end) return;
  const auto run = frame_state.runs.find(order.run);
  const ReductionOrder earlier{{run->second.plan.begin, order.end}, order.histogram};
  backfilling_ =
      std::make_unique<reduction::Call>(context_.env, roster_, context_.instrument,
                                        reduction::Request{context_.instrument.name, earlier},
                                        [this, order](const reduction::Outcome& outcome) {
                                          commit_backfill(order, outcome);
                                          backfilling_.reset();
                                        });
}

void RunController::commit_backfill(const Backfill& order, const reduction::Outcome& outcome) {
  const auto is_ordered = [&](const HistogramCounts& histogram) {
    return fits(histogram, context_.instrument, order.histogram);
  };
  std::optional<ReductionResult> result = decode<ReductionResult>(outcome.result);
  if (is_moot(appender_.frame_state(), order)) {
    appender_.append({.backfilled = order});
  } else if (!outcome.failure.empty()) {
    abandon_backfill(order, outcome.failure);
  } else if (result && std::ranges::all_of(result->counts.histograms, is_ordered)) {
    // The run's tallies have these events already.
    result->counts.tallies = {};
    appender_.append({.backfilled = order, .opens_span = true}, {{std::move(result->counts)}});
  }
}

// The note lets it be ordered again, so it stays due until that is saved. But a run that has ended
// must finish without an ingest, and on full disks.
void RunController::abandon_backfill(const Backfill& order, const std::string& cause) {
  spdlog::error("run {}: '{}' cannot be backfilled: {}", order.run, order.histogram.name, cause);
  const std::string detail = fmt::format("{}: {}", order.histogram.name, cause);
  abandoning_ = commands_->send(
      {.kind = Command::Kind::kNote,
       .by = "backfill",
       .name = detail.size() <= ingest::kMaxTitleBytes ? detail : order.histogram.name,
       .run = order.run,
       .histogram = {.id = order.histogram.id},
       .backfill = true,
       .noted = "abandon_backfill"},
      [this, order](const CommandReply& reply) {
        const FrameState& state = appender_.frame_state();
        const bool goes_on =
            state.runs.contains(order.run) &&
            state.runs.at(order.run).plan.end.value_or(Pulse::max()) > state.published;
        if (reply.error.empty() || !goes_on) return appender_.append({.abandoned = order});
        abandoning_ = context_.env.after(kRetryDelay, [this] { advance(); });
      });
}

// The totals hold only what is in the frame stream, so a run ends by that stream's frame state.
void RunController::finish() {
  const FrameState& saved =
      planted(Bug::kRunFinishedBeforeItsBins) ? appender_.frame_state() : follower_.frame_state();
  for (const auto& [id, run] : saved.runs) {
    const auto ahead = appender_.frame_state().runs.find(id);
    const auto fills = [id = id](const Backfill& order) { return order.run == id; };
    if (ahead == appender_.frame_state().runs.end() || ahead->second.totals_at || !run.plan.end ||
        ahead->second.plan != run.plan || std::ranges::any_of(saved.backfills, fills) ||
        (saved.complete_before() < *run.plan.end && *run.plan.end > run.plan.begin)) {
      continue;
    }
    auto counts = std::make_shared<Counts>();
    finishing_ = context_.env.offload(
        [counts, totals = follower_.totals().copy_of(id)] { *counts = totals.to_counts(); },
        [this, counts, summary = run]() mutable {
          summary.makeup = summary.counted_with(context_.instrument).makeup;
          summary.totals_at = appender_.frame_state().next;
          summary.take_late_news(appender_.frame_state().runs.at(summary.plan.id));
          appender_.append({.finished = summary}, {{std::move(*counts)}});
          advance();
        });
    return;
  }
}

}  // namespace halvard::root
