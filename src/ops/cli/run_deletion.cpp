#include "ops/cli/run_deletion.hpp"

#include <ranges>

#include "base/error.hpp"
#include "cluster/state/survey.hpp"
#include "ops/cli/note_order.hpp"
#include "ops/cli/user_name.hpp"
#include "ops/roles/file_checks.hpp"
#include "storage/archive/stream_files.hpp"

namespace halvard::cli {
namespace {

/// For a run that has to save its sources' backlog first, between two signs of progress.
constexpr Duration kBacklogPatience = 30s;

}  // namespace

RunDeletion::RunDeletion(DeletionSession& session, DeletionSender& sender)
    : session_(session), sender_(sender), run_(session.options.run) {
  const FrameState& state = session_.runs.frame_state();
  if (session_.options.yes && deletion::awaited_end(state, run_) && sender_.an_archive_is_full())
    keep_room();
  // Late events that have yet to be counted would be spared.
  const auto is_recent = [now = state.published](const auto& late) {
    return late.second.front().begin >= now;
  };
  session_.env.run_until(
      [&] {
        return deletion::is_audited(state, run_) &&
               std::ranges::all_of(state.late_backlog.came_in, is_recent);
      },
      DeletionSession::kAuditPatience);
  plan_ = session_.runs.plan_of(run_);
  has_ended_ = deletion::has_ended(state, plan_);
  if (!has_ended_ && !(sender_.an_archive_is_full() && log_is_too_full_for_orders()))
    throw Error("{} has no finished run {}. Stop it first", session_.instrument.name, run_);
  cover_ = export_cover(/*checks_files=*/!session_.options.yes);
  uncounted_ = state.late_backlog;
}

void RunDeletion::carry_out() {
  if (cover_) sender_.note_in_catalogue();
  const Pulse begin = first_pulse();
  see_through(begin);
  await_late_backfills();
  await_reductions();
  sender_.carry_out(orders_for({{"", {begin, plan_.end.value()}}}));
}

RunDeletion::FirstEvents RunDeletion::first_events() {
  const std::string plight =
      fmt::format("run {} of {} has not ended, and cannot while the disks are full", plan_.id,
                  session_.instrument.name);
  if (const std::optional<Backfill> due =
          deletion::backfill_of(session_.runs.frame_state(), plan_.id);
      due && !session_.options.abandon_backfills) {
    throw Error("{}, so nothing was deleted. {}", plight, advice(due));
  }
  // A stop may yet come for any pulse that has not passed.
  const PulseRange pulses{first_pulse(), std::min(plan_.end.value_or(Pulse::max()),
                                                  session_.runs.frame_state().published)};
  const deletion::Stretches spare =
      session_.spare_within(pulses, archive::replayed_pulses(session_.instrument));
  if (spare.empty()) throw Error("{}. It has no events that can go, so free other room", plight);
  return {plight, pulses, spare};
}

void RunDeletion::give_up(const FirstEvents& first) {
  sender_.carry_out(sender_.with_standing(orders_for(first.spare), {first.pulses}));
}

std::optional<deletion::ExportCover> RunDeletion::export_cover(bool checks_files) {
  // The frame state drops these once the catalogue has them, so they are copied first.
  const FrameState& state = session_.runs.frame_state();
  const std::vector<LateEvents> uncatalogued = state.late;
  RunSummary summary = state.runs.contains(run_) ? state.runs.at(run_) : RunSummary();
  const std::optional<catalogue::Record> record = session_.runs.catalogue().find_unless_lost(run_);
  if (!record) return std::nullopt;
  if (record->summary) summary = *record->summary;
  for (const LateEvents& late : uncatalogued) late.add_to(summary);
  was_exported_ = record->notes.contains(catalogue::kExportNote);
  if (!checks_files) return deletion::cover_of(session_.instrument, summary, *record);
  const auto is_intact = [](const catalogue::Manifest& file) {
    fmt::print(stderr, "checking {}, which was written on {}\n", file.path, file.host);
    const std::string difference = cluster::difference_from(file);
    if (!difference.empty()) fmt::print(stderr, "{}\n", difference);
    return difference.empty();
  };
  return deletion::checked_cover_of(session_.instrument, summary, *record, is_intact);
}

/// As in `ExportCover`, but as of now, since a backfill may end while the command waits.
std::map<SourceIndex, uint64_t> RunDeletion::unbinned() {
  return export_cover(/*checks_files=*/false).value_or(deletion::ExportCover()).unbinned;
}

/// A lead-in begins where the last run with any pulses ended. A cancelled run has none, and may lie
/// anywhere, even inside another.
Pulse RunDeletion::first_pulse() {
  if (!session_.options.lead_in || plan_.end == plan_.begin) return plan_.begin;
  for (RunId id = plan_.id - 1; id != kNoRun; --id) {
    const RunPlan earlier = session_.runs.plan_of(id);
    if (earlier.end != earlier.begin) return earlier.end.value_or(plan_.begin);
  }
  return {};
}

std::vector<archive::Deletion> RunDeletion::orders_for(const deletion::Stretches& stretches) {
  std::optional<archive::LateBound> late;
  if (cover_) {
    cover_->unbinned.clear();
    if (!session_.options.abandon_backfills) cover_->unbinned = unbinned();
    late = deletion::late_bound(session_.instrument, plan_, cover_.value(), uncounted_);
  }
  std::vector<archive::Deletion> orders = deletion::orders_for_run(plan_, stretches, late);
  const Pulse now = session_.runs.frame_state().published;
  for (archive::Deletion& one : orders) {
    one.by = user_name();
    if (one.begin < one.end) session_.runs.anchor_of(deletion::landmark_pulse(one, now)).tie(one);
  }
  return orders;
}

void RunDeletion::keep_room() {
  if (!room_keeper_)
    room_keeper_.emplace(session_.env, session_.cluster, session_.instrument,
                         session_.runs.frame_state(), run_);
}

/// Returns once the run is audited, since its backfills and its audit read its events. Only a run
/// that has filled the disks has its first events deleted before that, as it cannot finish else.
void RunDeletion::see_through(Pulse begin) {
  const FrameState& state = session_.runs.frame_state();
  const auto audited = [&] { return deletion::is_audited(state, plan_.id); };
  const auto stage = [&] { return deletion::stage_of(state, plan_.id, plan_.end.value()); };
  deletion::Stretches gone;
  auto last = stage();
  for (Instant moved = session_.env.now(); !audited();
       session_.env.run_until(audited, DeletionSession::kAuditPatience)) {
    if (std::exchange(last, stage()) != stage()) moved = session_.env.now();
    const bool stuck = session_.env.now() - moved > kBacklogPatience;
    const bool counted = state.complete_before() >= *plan_.end;
    const std::optional<Backfill> due =
        deletion::backfill_of(session_.runs.frame_state(), plan_.id);
    const bool may_go =
        due ? session_.options.abandon_backfills && (stuck || !gone.empty()) : stuck || !counted;
    // A restart replays the last pulses.
    const deletion::Stretches spare =
        session_.spare_within({begin, *plan_.end}, archive::replayed_pulses(session_.instrument));
    if (may_go && spare != gone && sender_.an_archive_is_full()) {
      keep_room();
      sender_.carry_out(sender_.with_standing(orders_for(gone = spare), {{begin, *plan_.end}}));
      moved = session_.env.now();
    } else if (stuck && !audited()) {
      throw Error("run {} has been stopped but does not finish, so {}. {}", plan_.id,
                  gone.empty() ? "nothing was deleted" : "only its first events are deleted",
                  advice(due));
    }
  }
}

/// A backfill's late events are counted after it, even after the audit. Full disks may hold that
/// up until the other events are deleted, so this waits only while it moves.
void RunDeletion::await_late_backfills() {
  auto left = unbinned();
  if (!left.empty()) fmt::print(stderr, "waiting for a backfill to count the late events\n");
  for (Instant moved = session_.env.now();
       !left.empty() && session_.env.now() - moved < kBacklogPatience;) {
    session_.env.run_for(DeletionSession::kPoll);
    const auto before = std::exchange(left, unbinned());
    if (before != left) moved = session_.env.now();
  }
}

/// One that is ordered after this fails, if it finds the events gone.
void RunDeletion::await_reductions() {
  std::pair<HistogramId, uint64_t> last;
  for (Instant moved = session_.env.now();; session_.env.run_for(DeletionSession::kPoll)) {
    const std::optional<catalogue::Record> record =
        session_.runs.catalogue().find_unless_lost(run_);
    if (!record || !record->is_being_reduced()) return;
    const Reduction& next = *std::ranges::find_if(record->reductions, &Reduction::is_pending);
    if (last.first != next.spec.id)
      fmt::print(stderr, "waiting for the reduction '{}'\n", next.spec.name);
    if (std::exchange(last, {next.spec.id, next.events}) != std::pair(next.spec.id, next.events))
      moved = session_.env.now();
    if (session_.env.now() - moved < kBacklogPatience) continue;
    throw Error(
        "the reduction '{0}' still needs the events of run {1}, so nothing was deleted. Give the "
        "order again later, or first `halvard reduce {2} {0} --run {1} --remove`",
        next.spec.name, run_, session_.instrument.name);
  }
}

/// An order also fails while ingests or log nodes are away, which costs only time.
bool RunDeletion::log_is_too_full_for_orders() {
  return ingest_meets_a_full_log() &&
         !send_and_wait(session_.env,
                        session_.cluster.facility.addresses("ingest", session_.instrument.name),
                        {.wants_ticket = true})
              .error.empty() &&
         ingest_meets_a_full_log();
}

bool RunDeletion::ingest_meets_a_full_log() {
  const auto ask_all = [this](std::vector<cluster::Process> processes) {
    return cluster::survey(session_.env, session_.cluster, std::move(processes),
                           DeletionSession::kAuditPatience)
        .processes;
  };
  const auto is_full = [](const cluster::Finding& node) {
    const auto room = node.report.metrics.find("log_room_ratio");
    return node.answered && room != node.report.metrics.end() && room->second <= 0;
  };
  return std::ranges::any_of(
             ask_all(session_.cluster.facility.processes("ingest", session_.instrument.name)),
             &cluster::Finding::answered) &&
         std::ranges::count_if(ask_all(session_.cluster.facility.processes("log")), is_full) > 1;
}

std::string RunDeletion::advice(const std::optional<Backfill>& due) {
  if ((!due || session_.options.abandon_backfills) && sender_.an_archive_is_full()) {
    return "An archive is full, and the log gives no events up while others wait for room "
           "there. Delete other runs too, and the events outside runs, or raise "
           "`archive_limit_gb`";
  }
  if (!due) return "`halvard status` says what it waits for";
  return fmt::format("The backfill of '{}' still needs its events. {}", due->histogram.name,
                     sender_.an_archive_is_full()
                         ? "If full disks hold it up, free other room or give --abandon-backfills"
                         : "Give the order again once the run has finished");
}

}  // namespace halvard::cli
