#include "ops/cli/outside_deletion.hpp"

#include "base/error.hpp"
#include "ops/cli/user_name.hpp"
#include "serve/offline/run_records.hpp"

namespace halvard::cli {
namespace {

/// Between two deletions of a backlog in no run, and the longest wait for more of it.
constexpr Duration kClearingPause = 2s;
constexpr Duration kClearingPatience = 10s;

}  // namespace

OutsideDeletion::OutsideDeletion(DeletionSession& session, DeletionSender& sender)
    : session_(session),
      sender_(sender),
      past_{{}, session.runs.frame_state().published},
      counted_(session.spare_within({{}, Pulse::max()}, 0)) {
  require_every_run();
  plans_ = session.runs.plans(/*search=*/true);
}

void OutsideDeletion::carry_out() {
  const bool holds_a_run_up = deletion::a_run_lacks_events_of(session_.runs.frame_state(), past_) &&
                              sender_.an_archive_is_full();
  if (holds_a_run_up) {
    PulseRanges between;
    for (const archive::Deletion& one : deletion::orders_between_runs(plans_, {{"", past_}})) {
      if (one.end > session_.runs.frame_state().complete_before())
        between.push_back({one.begin, one.end});
    }
    sender_.carry_out(sender_.with_standing(orders_within(counted_), between));
    clear_backlogs();
  } else {
    sender_.carry_out(orders_within(counted_));
  }
}

/// The catalogue lacks the runs of c06fc0c until they are copied from etcd, if that has them.
void OutsideDeletion::require_every_run() {
  const RunId next = session_.runs.newest() + 1;
  offline::History history(session_.instrument,
                           offline::directories_of(session_.cluster, session_.instrument));
  // The only run may have ended too lately for the archive to have its mark.
  const Offset frames = next == 1 ? session_.runs.frame_state().next : Offset{};
  for (const Instant start = session_.env.now();
       history.archived(session_.instrument.frame_stream()) < frames; history.refresh()) {
    if (session_.env.now() - start > DeletionSession::kFailurePatience) {
      throw Error("the frames of {} are not being archived; nothing was deleted",
                  session_.instrument.name);
    }
    sender_.wake_archivers();
    session_.env.run_for(DeletionSession::kPoll);
  }
  // It may have finished only just now.
  if (offline::marked_totals(history.directories(), session_.instrument.name, next) &&
      session_.runs.newest() < next) {
    throw Error(
        "the archive has a run {} that the list of runs lacks, so its events cannot be told from "
        "those in no run; nothing was deleted",
        next);
  }
}

std::vector<archive::Deletion> OutsideDeletion::orders_within(const deletion::Stretches& counted) {
  std::vector<archive::Deletion> orders = deletion::orders_between_runs(plans_, counted);
  if (orders.empty()) return orders;
  const deletion::Anchor anchor =
      session_.runs.anchor_of(std::ranges::max(orders, {}, &archive::Deletion::end).end);
  const std::string by = user_name();
  for (archive::Deletion& one : orders) {
    one.by = by;
    anchor.tie(one);
  }
  return orders;
}

/// A source that is past a stopped run takes the freed room with its backlog, before a slower one
/// can send the rest of that run. So such a backlog goes too as it is counted, but only that of
/// pulses which had passed when the order was given.
void OutsideDeletion::clear_backlogs() {
  deletion::Stretches gone = counted_;
  const auto finished = [&] {
    return !deletion::a_run_lacks_events_of(session_.runs.frame_state(), past_);
  };
  deletion::Stretches last = gone;
  for (Instant moved = session_.env.now(); session_.env.now() - moved < kClearingPatience;) {
    if (session_.env.run_until(finished, kClearingPause)) return;
    const deletion::Stretches counted = session_.spare_within(past_, 0);
    if (std::exchange(last, counted) != counted) moved = session_.env.now();
    if (counted == gone || !sender_.an_archive_is_full()) continue;
    sender_.carry_out(orders_within(gone = counted));
    moved = session_.env.now();
  }
}

}  // namespace halvard::cli
