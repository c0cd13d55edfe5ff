#include "ops/cli/archive_delete.hpp"

#include <unistd.h>

#include "base/error.hpp"
#include "ops/cli/confirm.hpp"
#include "ops/cli/outside_deletion.hpp"
#include "ops/cli/run_deletion.hpp"

namespace halvard::cli {
namespace {

/// It follows "which".
std::string state_of_exports(const RunDeletion& run) {
  const std::optional<deletion::ExportCover>& cover = run.cover();
  if (!cover) return "may not have been exported";
  if (cover->whole()) return "has been exported";
  if (cover->on_time)
    return fmt::format("has {} late events that no export is known to hold", cover->late_lacking);
  return run.was_exported() ? "was exported, but has no file that can be verified from here"
                            : "has never been exported";
}

[[noreturn]] void make_room_to_stop(const DeleteOptions& options, RunDeletion& run,
                                    const DeletionSender& sender) {
  const RunDeletion::FirstEvents first = run.first_events();
  if (!options.yes)
    confirm(fmt::format("Since {}: delete its raw events up to now?", first.plight), "deleted");
  run.give_up(first);
  throw Error(
      "{}, so only its first events are deleted, which freed {:.1f} MB. Stop it if you have "
      "not yet, and give the order again",
      first.plight, sender.freed_mb());
}

void delete_run(DeletionSession& session, DeletionSender& sender) {
  const DeleteOptions& options = session.options;
  RunDeletion run(session, sender);
  if (!run.has_ended()) make_room_to_stop(options, run, sender);
  const std::optional<deletion::ExportCover>& cover = run.cover();
  if (!options.yes && (!cover || !cover->whole() || ::isatty(STDIN_FILENO) != 0)) {
    confirm(fmt::format("Delete the raw events of run {} of {}, which {}?", options.run,
                        session.instrument.name, state_of_exports(run)),
            "deleted");
  }
  run.carry_out();
  if (cover && !cover->unbinned.empty()) {
    fmt::print(stderr,
               "kept the late events that a backfill still needs. Give the order again later, "
               "or with --abandon-backfills\n");
  }
  fmt::print("deleted the raw events of run {} of {}, which freed {:.1f} MB; its totals remain\n",
             options.run, session.instrument.name, sender.freed_mb());
}

void delete_outside_runs(DeletionSession& session, DeletionSender& sender) {
  OutsideDeletion outside(session, sender);
  const std::string& name = session.instrument.name;
  if (!session.options.yes)
    confirm(fmt::format("Delete the raw events of {} that are in no run?", name), "deleted");
  outside.carry_out();
  fmt::print("deleted the raw events of {} that are in no run, which freed {:.1f} MB\n", name,
             sender.freed_mb());
}

}  // namespace

int delete_events(const cluster::Cluster& cluster, const DeleteOptions& options) {
  if (cluster.facility.archivers == 0) throw Error("this cluster has no archiver");
  DeletionSession session(cluster, options);
  DeletionSender sender(session);
  options.outside_runs ? delete_outside_runs(session, sender) : delete_run(session, sender);
  return 0;
}

}  // namespace halvard::cli
