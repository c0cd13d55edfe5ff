#pragma once

#include <optional>
#include <string>
#include <vector>

#include "ops/cli/deletion_sender.hpp"
#include "ops/roles/room_keeper.hpp"
#include "pipeline/deletion/export_cover.hpp"

namespace halvard::cli {

/// Deletes one run's events, as soon as nothing needs them any longer. Each call throws `Error`
/// with what was deleted and what to do next.
class RunDeletion {
 public:
  /// What may go of a run that cannot be stopped while the disks are full.
  struct FirstEvents {
    std::string plight;
    PulseRange pulses;
    deletion::Stretches spare;
  };

  /// Looks at the run and its exports. It has ended, or else the disks are too full for that.
  RunDeletion(DeletionSession& session, DeletionSender& sender);

  bool has_ended() const { return has_ended_; }
  /// Nothing if the run's record is lost.
  const std::optional<deletion::ExportCover>& cover() const { return cover_; }
  bool was_exported() const { return was_exported_; }

  /// For a run that has ended.
  void carry_out();
  /// For one that has not. A stop needs room in the log, which only its own events may give.
  FirstEvents first_events();
  void give_up(const FirstEvents& first);

 private:
  std::optional<deletion::ExportCover> export_cover(bool checks_files);
  std::map<SourceIndex, uint64_t> unbinned();
  Pulse first_pulse();
  std::vector<archive::Deletion> orders_for(const deletion::Stretches& stretches);
  void keep_room();
  void see_through(Pulse begin);
  void await_late_backfills();
  void await_reductions();
  bool log_is_too_full_for_orders();
  bool ingest_meets_a_full_log();
  std::string advice(const std::optional<Backfill>& due);

  DeletionSession& session_;
  DeletionSender& sender_;
  RunId run_;
  RunPlan plan_;
  bool has_ended_ = false;
  std::optional<cluster::RoomKeeper> room_keeper_;
  bool was_exported_ = false;
  /// Both as of when the run was checked, since the late events that come after that are kept.
  std::optional<deletion::ExportCover> cover_;
  LateBacklog uncounted_;
};

}  // namespace halvard::cli
