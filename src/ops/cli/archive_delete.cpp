#include "ops/cli/archive_delete.hpp"

#include <unistd.h>

#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "base/error.hpp"
#include "base/levels.hpp"
#include "cluster/state/survey.hpp"
#include "ops/cli/confirm.hpp"
#include "ops/cli/duties.hpp"
#include "ops/cli/failure_patience.hpp"
#include "ops/cli/known_runs.hpp"
#include "ops/cli/note_order.hpp"
#include "ops/cli/user_name.hpp"
#include "ops/roles/file_checks.hpp"
#include "ops/roles/room_keeper.hpp"
#include "pipeline/deletion/export_cover.hpp"
#include "pipeline/deletion/rules.hpp"
#include "serve/offline/ask_archivers.hpp"
#include "serve/offline/run_records.hpp"
#include "storage/archive/messages.hpp"
#include "storage/archive/stream_files.hpp"

namespace halvard::cli {
namespace {

using archive::Deletion;
using deletion::Stretches;

/// A run that has just been stopped is usually audited within this time.
constexpr Duration kAuditPatience = 5s;
/// For one that has to save its sources' backlog first, between two signs of progress.
constexpr Duration kBacklogPatience = 30s;
/// Between two deletions of a backlog in no run, and the longest wait for more of it.
constexpr Duration kClearingPause = 2s;
constexpr Duration kClearingPatience = 10s;
constexpr Duration kFailurePatience = 20s;
constexpr Duration kProgressPoll = 200ms;

class DeleteCommand {
 public:
  DeleteCommand(const cluster::Cluster& cluster, const DeleteOptions& options)
      : cluster_(cluster),
        options_(options),
        instrument_(cluster.facility.instrument(options.instrument)),
        roster_(cluster.facility.roster()),
        env_("archive-delete", cluster.network()),
        runs_(env_, cluster, instrument_) {}

  void delete_run() {
    const RunId run = options_.run;
    const FrameState& state = runs_.frame_state();
    if (options_.yes && deletion::awaited_end(state, run) && an_archive_is_full())
      keep_room_for(run);
    // Late events that have yet to be counted would be spared.
    const auto is_recent = [now = state.published](const auto& late) {
      return late.second.front().begin >= now;
    };
    env_.run_until(
        [&] {
          return deletion::is_audited(state, run) &&
                 std::ranges::all_of(state.late_backlog.came_in, is_recent);
        },
        kAuditPatience);
    const RunPlan plan = runs_.plan_of(run);
    const bool has_ended = deletion::has_ended(state, plan);
    if (!has_ended && !(an_archive_is_full() && log_is_too_full_for_orders()))
      throw Error("{} has no finished run {}. Stop it first", instrument_.name, run);
    cover_ = export_cover(run, /*checks_files=*/!options_.yes);
    uncounted_ = state.late_backlog;
    if (!has_ended) return make_room_to_stop(plan);
    has_record_ = cover_.has_value();
    if (!options_.yes && (!cover_ || !cover_->whole() || ::isatty(STDIN_FILENO) != 0)) {
      confirm(fmt::format("Delete the raw events of run {} of {}, which {}?", run, instrument_.name,
                          describe(cover_)),
              "deleted");
    }
    const Pulse begin = options_.lead_in ? lead_in_begin(plan) : plan.begin;
    see_through(plan, begin);
    await_late_backfills(run);
    await_reductions(run);
    carry_out(orders_for(plan, {{"", {begin, plan.end.value()}}}));
    if (cover_ && !cover_->unbinned.empty()) {
      fmt::print(stderr,
                 "kept the late events that a backfill still needs. Give the order again later, "
                 "or with --abandon-backfills\n");
    }
    fmt::print("deleted the raw events of run {} of {}, which freed {:.1f} MB; its totals remain\n",
               run, instrument_.name, freed_mb_);
  }

  void delete_outside_runs() {
    const PulseRange past{{}, runs_.frame_state().published};
    const Stretches counted = spare_within({{}, Pulse::max()}, 0);
    require_every_run();
    // Every run that begins before the end of `past`, or of those stretches, is known.
    const std::vector<RunPlan> plans = runs_.plans(/*search=*/true);
    if (!options_.yes) {
      confirm(fmt::format("Delete the raw events of {} that are in no run?", instrument_.name),
              "deleted");
    }
    const bool holds_a_run_up =
        deletion::a_run_lacks_events_of(runs_.frame_state(), past) && an_archive_is_full();
    if (holds_a_run_up) {
      PulseRanges between;
      for (const Deletion& one : deletion::orders_between_runs(plans, {{"", past}})) {
        if (one.end > runs_.frame_state().complete_before())
          between.push_back({one.begin, one.end});
      }
      carry_out(with_standing(orders_between(plans, counted), between));
      clear_backlogs(plans, past, counted);
    } else {
      carry_out(orders_between(plans, counted));
    }
    fmt::print("deleted the raw events of {} that are in no run, which freed {:.1f} MB\n",
               instrument_.name, freed_mb_);
  }

 private:
  /// Nothing if the run's record is lost.
  std::optional<deletion::ExportCover> export_cover(RunId run, bool checks_files) {
    // The frame state drops these once the catalogue has them, so they are copied first.
    const FrameState& state = runs_.frame_state();
    const std::vector<LateEvents> uncatalogued = state.late;
    RunSummary summary = state.runs.contains(run) ? state.runs.at(run) : RunSummary();
    const std::optional<catalogue::Record> record = runs_.catalogue().find_unless_lost(run);
    if (!record) return std::nullopt;
    if (record->summary) summary = *record->summary;
    for (const LateEvents& late : uncatalogued) late.add_to(summary);
    was_exported_ = record->notes.contains(catalogue::kExportNote);
    if (!checks_files) return deletion::cover_of(instrument_, summary, *record);
    const auto is_intact = [](const catalogue::Manifest& file) {
      fmt::print(stderr, "checking {}, which was written on {}\n", file.path, file.host);
      const std::string difference = cluster::difference_from(file);
      if (!difference.empty()) fmt::print(stderr, "{}\n", difference);
      return difference.empty();
    };
    return deletion::checked_cover_of(instrument_, summary, *record, is_intact);
  }

  /// It follows "which".
  std::string describe(const std::optional<deletion::ExportCover>& cover) const {
    if (!cover) return "may not have been exported";
    if (cover->whole()) return "has been exported";
    if (cover->on_time)
      return fmt::format("has {} late events that no export is known to hold", cover->late_lacking);
    return was_exported_ ? "was exported, but has no file that can be verified from here"
                         : "has never been exported";
  }

  /// As in `ExportCover`, but as of now, since a backfill may end while the command waits.
  std::map<SourceIndex, uint64_t> unbinned(RunId run) {
    return export_cover(run, /*checks_files=*/false).value_or(deletion::ExportCover()).unbinned;
  }

  std::vector<Deletion> orders_for(const RunPlan& plan, const Stretches& stretches) {
    std::optional<archive::LateBound> late;
    if (cover_) {
      cover_->unbinned.clear();
      if (!options_.abandon_backfills) cover_->unbinned = unbinned(plan.id);
      late = deletion::late_bound(instrument_, plan, cover_.value(), uncounted_);
    }
    std::vector<Deletion> orders = deletion::orders_for_run(plan, stretches, late);
    const Pulse now = runs_.frame_state().published;
    for (Deletion& one : orders) {
      one.by = user_name();
      if (one.begin < one.end) runs_.anchor_of(deletion::landmark_pulse(one, now)).tie(one);
    }
    return orders;
  }

  std::vector<Deletion> orders_between(const std::vector<RunPlan>& plans,
                                       const Stretches& counted) {
    std::vector<Deletion> orders = deletion::orders_between_runs(plans, counted);
    if (orders.empty()) return orders;
    const deletion::Anchor anchor =
        runs_.anchor_of(std::ranges::max(orders, {}, &Deletion::end).end);
    const std::string by = user_name();
    for (Deletion& one : orders) {
      one.by = by;
      anchor.tie(one);
    }
    return orders;
  }

  Stretches spare_within(PulseRange pulses, uint64_t margin) const {
    return deletion::counted_within(instrument_, runs_.frame_state(), pulses, margin);
  }

  /// A source that is past a stopped run takes the freed room with its backlog, before a slower one
  /// can send the rest of that run. So such a backlog goes too as it is counted, but only that of
  /// pulses which had passed when the order was given.
  void clear_backlogs(const std::vector<RunPlan>& plans, PulseRange past, Stretches gone) {
    const auto finished = [&] {
      return !deletion::a_run_lacks_events_of(runs_.frame_state(), past);
    };
    Stretches last = gone;
    for (Instant moved = env_.now(); env_.now() - moved < kClearingPatience;) {
      if (env_.run_until(finished, kClearingPause)) return;
      const Stretches counted = spare_within(past, 0);
      if (std::exchange(last, counted) != counted) moved = env_.now();
      if (counted == gone || !an_archive_is_full()) continue;
      carry_out(orders_between(plans, gone = counted));
      moved = env_.now();
    }
  }

  void keep_room_for(RunId run) {
    if (!room_keeper_) room_keeper_.emplace(env_, cluster_, instrument_, runs_.frame_state(), run);
  }

  /// Adds the order by which the archivers go on with those of `pulses` that have passed, should
  /// the command end before the run has all its events.
  std::vector<Deletion> with_standing(std::vector<Deletion> orders, const PulseRanges& pulses) {
    if (known_level() < kLevel4 || is_standing_) return orders;
    const Pulse past = runs_.frame_state().published;
    archive::Standing standing{
        .run = options_.run, .past = past, .abandons_backfills = options_.abandon_backfills};
    for (const auto& [begin, end] : pulses)
      add_range(standing.pulses, {begin, std::min(end, past)});
    Deletion order{.by = user_name(), .standing = standing};
    runs_.anchor_of(past).tie(order);
    is_standing_ = order.landmark.has_value();
    if (is_standing_) orders.push_back(std::move(order));
    return orders;
  }

  /// Returns once the run is audited, since its backfills and its audit read its events. Only a run
  /// that has filled the disks has its first events deleted before that, as it cannot finish else.
  void see_through(const RunPlan& plan, Pulse begin) {
    const FrameState& state = runs_.frame_state();
    const auto audited = [&] { return deletion::is_audited(state, plan.id); };
    const auto stage = [&] { return deletion::stage_of(state, plan.id, plan.end.value()); };
    Stretches gone;
    auto last = stage();
    for (Instant moved = env_.now(); !audited(); env_.run_until(audited, kAuditPatience)) {
      if (std::exchange(last, stage()) != stage()) moved = env_.now();
      const bool stuck = env_.now() - moved > kBacklogPatience;
      const bool counted = state.complete_before() >= *plan.end;
      const std::optional<Backfill> due = deletion::backfill_of(runs_.frame_state(), plan.id);
      const bool may_go =
          due ? options_.abandon_backfills && (stuck || !gone.empty()) : stuck || !counted;
      // A restart replays the last pulses.
      const Stretches spare =
          spare_within({begin, *plan.end}, archive::replayed_pulses(instrument_));
      if (may_go && spare != gone && an_archive_is_full()) {
        keep_room_for(plan.id);
        carry_out(with_standing(orders_for(plan, gone = spare), {{begin, *plan.end}}));
        moved = env_.now();
      } else if (stuck && !audited()) {
        throw Error("run {} has been stopped but does not finish, so {}. {}", plan.id,
                    gone.empty() ? "nothing was deleted" : "only its first events are deleted",
                    advice(due));
      }
    }
  }

  /// A backfill's late events are counted after it, even after the audit. Full disks may hold that
  /// up until the other events are deleted, so this waits only while it moves.
  void await_late_backfills(RunId run) {
    auto left = unbinned(run);
    if (!left.empty()) fmt::print(stderr, "waiting for a backfill to count the late events\n");
    for (Instant moved = env_.now(); !left.empty() && env_.now() - moved < kBacklogPatience;) {
      env_.run_for(kProgressPoll);
      const auto before = std::exchange(left, unbinned(run));
      if (before != left) moved = env_.now();
    }
  }

  /// One that is ordered after this fails, if it finds the events gone.
  void await_reductions(RunId run) {
    std::pair<HistogramId, uint64_t> last;
    for (Instant moved = env_.now();; env_.run_for(kProgressPoll)) {
      const std::optional<catalogue::Record> record = runs_.catalogue().find_unless_lost(run);
      if (!record || !record->is_being_reduced()) return;
      const Reduction& next = *std::ranges::find_if(record->reductions, &Reduction::is_pending);
      if (last.first != next.spec.id)
        fmt::print(stderr, "waiting for the reduction '{}'\n", next.spec.name);
      if (std::exchange(last, {next.spec.id, next.events}) != std::pair(next.spec.id, next.events))
        moved = env_.now();
      if (env_.now() - moved < kBacklogPatience) continue;
      throw Error(
          "the reduction '{0}' still needs the events of run {1}, so nothing was deleted. Give the "
          "order again later, or first `halvard reduce {2} {0} --run {1} --remove`",
          next.spec.name, run, instrument_.name);
    }
  }

  /// A stop needs room in the log, which only deleting the run's own events may give.
  void make_room_to_stop(const RunPlan& plan) {
    const std::string plight =
        fmt::format("run {} of {} has not ended, and cannot while the disks are full", plan.id,
                    instrument_.name);
    if (const std::optional<Backfill> due = deletion::backfill_of(runs_.frame_state(), plan.id);
        due && !options_.abandon_backfills) {
      throw Error("{}, so nothing was deleted. {}", plight, advice(due));
    }
    // A stop may yet come for any pulse that has not passed.
    const PulseRange pulses{
        options_.lead_in ? lead_in_begin(plan) : plan.begin,
        std::min(plan.end.value_or(Pulse::max()), runs_.frame_state().published)};
    const Stretches spare = spare_within(pulses, archive::replayed_pulses(instrument_));
    if (spare.empty()) throw Error("{}. It has no events that can go, so free other room", plight);
    if (!options_.yes) {
      confirm(fmt::format("Since {}: delete its raw events up to now?", plight), "deleted");
    }
    carry_out(with_standing(orders_for(plan, spare), {pulses}));
    throw Error(
        "{}, so only its first events are deleted, which freed {:.1f} MB. Stop it if you have "
        "not yet, and give the order again",
        plight, freed_mb_);
  }

  /// An order also fails while ingests or log nodes are away, which costs only time.
  bool log_is_too_full_for_orders() {
    return ingest_meets_a_full_log() &&
           !send_and_wait(env_, cluster_.facility.addresses("ingest", instrument_.name),
                          {.wants_ticket = true})
                .error.empty() &&
           ingest_meets_a_full_log();
  }

  bool ingest_meets_a_full_log() {
    const auto ask_all = [this](std::vector<cluster::Process> processes) {
      return cluster::survey(env_, cluster_, std::move(processes), kAuditPatience).processes;
    };
    const auto is_full = [](const cluster::Finding& node) {
      const auto room = node.report.metrics.find("log_room_ratio");
      return node.answered && room != node.report.metrics.end() && room->second <= 0;
    };
    return std::ranges::any_of(ask_all(cluster_.facility.processes("ingest", instrument_.name)),
                               &cluster::Finding::answered) &&
           std::ranges::count_if(ask_all(cluster_.facility.processes("log")), is_full) > 1;
  }

  bool an_archive_is_full() {
    return std::ranges::any_of(ask(roster_.archivers, {}),
                               [](const auto& reply) { return reply.second.full; });
  }

  std::string advice(const std::optional<Backfill>& due) {
    if ((!due || options_.abandon_backfills) && an_archive_is_full()) {
      return "An archive is full, and the log gives no events up while others wait for room "
             "there. Delete other runs too, and the events outside runs, or raise "
             "`archive_limit_gb`";
    }
    if (!due) return "`halvard status` says what it waits for";
    return fmt::format("The backfill of '{}' still needs its events. {}", due->histogram.name,
                       an_archive_is_full()
                           ? "If full disks hold it up, free other room or give --abandon-backfills"
                           : "Give the order again once the run has finished");
  }

  /// The catalogue lacks the runs of c06fc0c until they are copied from etcd, if that has them.
  void require_every_run() {
    const RunId next = runs_.newest() + 1;
    offline::History history(instrument_, offline::directories_of(cluster_, instrument_));
    // The only run may have ended too lately for the archive to have its mark.
    const Offset frames = next == 1 ? runs_.frame_state().next : Offset{};
    for (const Instant start = env_.now(); history.archived(instrument_.frame_stream()) < frames;
         history.refresh()) {
      if (env_.now() - start > kFailurePatience) {
        throw Error("the frames of {} are not being archived; nothing was deleted",
                    instrument_.name);
      }
      // This also ends their idleness.
      ask(roster_.archivers, {});
      env_.run_for(kProgressPoll);
    }
    // It may have finished only just now.
    if (offline::marked_totals(history.directories(), instrument_.name, next) &&
        runs_.newest() < next) {
      throw Error(
          "the archive has a run {} that the list of runs lacks, so its events cannot be told from "
          "those in no run; nothing was deleted",
          next);
    }
  }

  /// Where the last run with any pulses before `plan` ended. A cancelled run has none, and may lie
  /// anywhere, even inside another.
  Pulse lead_in_begin(const RunPlan& plan) {
    if (plan.end == plan.begin) return plan.begin;
    for (RunId run = plan.id - 1; run != kNoRun; --run) {
      const RunPlan earlier = runs_.plan_of(run);
      if (earlier.end != earlier.begin) return earlier.end.value_or(plan.begin);
    }
    return {};
  }

  std::map<Address, archive::DeleteReply> ask(const std::vector<Address>& archivers,
                                              const std::vector<Deletion>& deletions) {
    std::map<Address, archive::DeleteReply> replies;
    for (const auto& [archiver, body] : offline::ask_archivers(
             env_, archivers, Packet::of(archive::DeleteRequest{instrument_.name, deletions}))) {
      if (const auto reply = decode<archive::DeleteReply>(body)) replies[archiver] = *reply;
    }
    return replies;
  }

  /// Those that are away learn of it from their partners.
  void carry_out(std::vector<Deletion> deletions) {
    std::map<Address, archive::DeleteReply> before = ask(roster_.archivers, {});
    std::vector<Address> working;
    Duties duties;
    for (const auto& [archiver, reply] : before) {
      working.push_back(archiver);
      duties.add(archiver, reply);
    }
    require_a_taker_of_each(before, "answers", "nothing more was deleted");
    if (!std::exchange(in_history_, true)) {
      const char* const with_run = options_.lead_in ? "with its lead-in" : "";
      const Deletion whole{
          .run = options_.run,
          .by = user_name(),
          .listing = {{env_.random() | 1, options_.outside_runs ? "outside runs" : with_run}}};
      if (!note_order(env_, cluster_.facility.addresses("ingest", instrument_.name), whole)) {
        for (Deletion& one : deletions) one.listing = whole.listing;
      }
    }

    for (Deletion& one : deletions) one.given_at = runs_.frame_state().published;
    std::map<Address, archive::DeleteReply> done;
    for (FailurePatience patience(kFailurePatience); !working.empty();
         env_.run_for(kProgressPoll)) {
      for (const auto& [archiver, newest] : ask(std::exchange(working, {}), deletions)) {
        const archive::DeleteReply reply = duties.add(archiver, newest);
        const uint64_t earlier = std::exchange(before[archiver], reply).freed_bytes;
        freed_mb_ +=
            static_cast<double>(reply.freed_bytes - std::min(reply.freed_bytes, earlier)) / 1e6;
        if (reply.done) {
          done[archiver] = reply;
        } else if (!patience.has_run_out(archiver, !reply.failure.empty(), env_.now())) {
          working.push_back(archiver);
        } else {
          fmt::print(stderr, "{} cannot do it yet: {}\n", archiver, reply.failure);
        }
      }
    }
    if (!done.empty() && has_record_) {
      options_.note(cluster_, catalogue::kDeletedNote, {{"by", user_name()}}, nullptr);
    }
    require_a_taker_of_each(done, "has done it", "give the order again");
    for (const Address& archiver : roster_.archivers) {
      if (!done.contains(archiver)) fmt::print(stderr, "{} will follow when it can\n", archiver);
    }
  }

  void require_a_taker_of_each(const std::map<Address, archive::DeleteReply>& replies,
                               const char* deed, const std::string& outcome) const {
    std::set<std::string> taken;
    for (const auto& [archiver, reply] : replies)
      taken.insert(reply.taken.begin(), reply.taken.end());
    for (const auto& [stream, archivers] : roster_.keepers) {
      if (!stream.starts_with(instrument_.name + "/") || taken.contains(stream)) continue;
      throw Error("neither {} {} for {}, and no other archiver has taken it over yet; {}",
                  fmt::join(std::span(archivers).first(log::kArchiveCopies), " nor "), deed, stream,
                  outcome);
    }
  }

  const cluster::Cluster& cluster_;
  const DeleteOptions& options_;
  const Instrument& instrument_;
  log::Roster roster_;
  shell::RealEnv env_;
  KnownRuns runs_;
  std::optional<cluster::RoomKeeper> room_keeper_;
  bool is_standing_ = false;
  /// Whether the history of orders has been told.
  bool in_history_ = false;
  /// Whether it is of a run that the catalogue can take a note on.
  bool has_record_ = false;
  bool was_exported_ = false;
  /// Both as of when the run was checked, since the late events that come after that are kept.
  std::optional<deletion::ExportCover> cover_;
  LateBacklog uncounted_;
  double freed_mb_ = 0;
};

}  // namespace

int delete_events(const cluster::Cluster& cluster, const DeleteOptions& options) {
  if (cluster.facility.archivers == 0) throw Error("this cluster has no archiver");
  DeleteCommand command(cluster, options);
  options.outside_runs ? command.delete_outside_runs() : command.delete_run();
  return 0;
}

}  // namespace halvard::cli
