#include "pipeline/ingest/orders/present_wait.hpp"

#include <algorithm>
#include <msgpack/adaptor/cpp11/tuple.hpp>
#include <ranges>

#include "pipeline/ingest/orders/planning.hpp"
#include "pipeline/ingest/orders/run_planning.hpp"

namespace halvard::ingest {
namespace {

/// A stop that only cancels a run, or names none that is there, needs no pulses.
bool ends_run(double pulse_hz, const Command& command, const StreamState& state) {
  const auto needs_pulses = [&](const RunPlan& run) {
    return (command.run == kNoRun || command.run == run.id) &&
           earliest_begin(pulse_hz, run, state.closed, *state.timing) <=
               next_possible(state.closed, *state.timing);
  };
  return command.kind == Command::Kind::kStopRun &&
         std::ranges::any_of(state.timing->runs, needs_pulses);
}

/// Whether only the pulses up to the present can tell which run the order finds going on.
bool depends_on_preset(const Command& command, const TimingState& state) {
  const auto may_end = [&](const RunPlan& run) {
    return run.id != state.runs.back().id && (run.preset.seconds > 0 || run.preset.charge_uah > 0);
  };
  return command.kind != Command::Kind::kStartRun && std::ranges::any_of(state.runs, may_end);
}

/// The Kafka bridges up to release f716f8f8 did not say that they declare late, but a cursor that
/// begins with a format, a fingerprint and partitions is theirs.
bool is_earlier_bridge(const StreamState& state) {
  if (state.cursor.empty()) return false;
  using Places = std::vector<std::tuple<std::pair<std::string, int32_t>>>;
  const auto cursor = decode<std::tuple<uint32_t, uint64_t, std::tuple<Places>>>(state.cursor);
  return cursor && !std::get<Places>(std::get<2>(*cursor)).empty() &&
         !state.liveness.is_cursor_stale();
}

}  // namespace

bool goes_by_present(const Command& command, const StreamState& state) {
  using enum Command::Kind;
  if (!state.timing || command.at || command.follows_frames) return false;
  if (state.session.pulse_clock_lead_ns) return false;
  if (!state.session.declares_late && !is_earlier_bridge(state)) return false;
  if (command.kind == kStartRun) return true;
  // Without beam an earlier bridge gives no sign of life, and no run could be resumed.
  if (!state.session.declares_late && state.session.ended.empty()) return false;
  return !state.timing->runs.empty() && (changes_settings(command) || command.kind == kStopRun ||
                                         command.kind == kPauseRun || command.kind == kResumeRun);
}

PresentWait::Verdict PresentWait::judge(const Command& command, const StreamState& state) {
  const auto [entry, is_new] = waiting_.try_emplace(command.id);
  Waiting& order = entry->second;
  if (is_new) {
    order = {.until = env_.now() + kLongest,
             .timer = env_.after(kLongest, outlet_.on_overdue),
             .ends_run = ends_run(pulse_hz_, command, state)};
    order.question = ask();
  }
  const bool is_known = answered_ >= order.question;
  // Whoever changes settings expects to find them in force, and may go on to edit them.
  const bool needs_pulses = changes_settings(command) || depends_on_preset(command, *state.timing);
  const bool is_due = !needs_pulses || state.closed >= state.timing->present;
  if ((!is_known || !is_due) && state.session.ended.empty() && env_.now() < order.until)
    return Verdict::kWaits;
  if (!is_known) owed_ = std::max(owed_, order.question);
  return is_known ? Verdict::kKnown : Verdict::kUnknown;
}

void PresentWait::ask_again(const TimingState& state) {
  if (!waiting_.empty() || !state.not_before.empty()) ask();
}

uint64_t PresentWait::ask() {
  if (asked_ == 0) asked_ = answered_ = env_.random() / 2;
  outlet_.ask({++asked_, std::ranges::any_of(waiting_ | std::views::values, &Waiting::ends_run)});
  return asked_;
}

std::optional<Present> PresentWait::answer_in(const Batch& batch, const StreamState& state) const {
  if (state.session.pulse_clock_lead_ns) return std::nullopt;
  if (state.session.declares_late || batch.closed <= state.closed) return batch.present;
  return Present{.question = asked_};
}

bool PresentWait::hear(const Present& answer) {
  if (answer.question <= answered_ || answer.question > asked_) return false;
  answered_ = answer.question;
  return answered_ >= owed_;
}

}  // namespace halvard::ingest
