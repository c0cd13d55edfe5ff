#include "serve/gateway/metric_help.hpp"

#include <algorithm>
#include <map>

namespace halvard::gateway {

std::string help_for_metric(std::string name) {
  static const std::map<std::string_view, const char*> kHelp{
      {"archive_damaged_total", "Reads of the archive that met damage."},
      {"archive_events_bytes", "What the archiver holds of an instrument's raw events."},
      {"archive_free_bytes", "Room that the archiver has left for events."},
      {"archive_free_share_bytes", "That room, divided among the archivers that share a disk."},
      {"archive_growth_bytes_per_second", "Growth of the host's archives over the last day."},
      {"archive_growth_watched_seconds", "The time over which that growth was measured."},
      {"archive_lost_entries", "Entries that no archiver that answers has."},
      {"archive_missing_entries", "Entries that this archiver should have, and lacks."},
      {"archive_streams_filling", "Streams that the archiver is still copying."},
      {"archive_streams_needed", "Streams that cannot do without this archiver."},
      {"audits_failed_total", "Runs whose totals differ between the workers and the root."},
      {"catalogue_wait_seconds", "How long a finished run has waited for its audit or its record."},
      {"certificate_expiry_seconds", "Time until the first of the host's certificates expires."},
      {"disk_corrupt_total", "Damaged records that the log node has found."},
      {"disk_torn_tails_total", "Files that a crash left with half a write."},
      {"etcd_alarms", "Alarms that keep etcd from taking changes."},
      {"etcd_disks_doubted", "The host's members of etcd whose disk is empty or was swapped."},
      {"etcd_disks_empty", "1 if none of the host's members of etcd has data."},
      {"etcd_founded", "1 once the host has seen etcd with a leader."},
      {"etcd_leader", "1 for the member that leads."},
      {"after_export_failing_runs", "Runs for which the operator's command has last failed."},
      {"after_export_waiting_runs",
       "Runs with a file that the operator's command has yet to take."},
      {"export_troubled_runs", "Runs whose file could not be written."},
      {"export_waiting_runs", "Finished runs that have no file yet."},
      {"gateway_bins_behind_frames", "Published frames whose bins the gateway does not have yet."},
      {"gateway_seq", "The number of the gateway's newest frame."},
      {"held_incomplete_windows", "The incomplete windows that the root has in memory."},
      {"host_delay_seconds", "How long the host's log node takes to answer on its own machine."},
      {"host_loss_ratio", "The part of the host's TCP segments that were resent or out of order."},
      {"host_sync_seconds", "How long a sync of the host's log has lately taken."},
      {"hosts_overdue", "Hosts that stay silent, and that healing will not replace."},
      {"hosts_replaced", "Hosts that are given no work because they were silent."},
      {"incomplete_windows", "Windows that wait for a source or a worker."},
      {"inherited_frames_total", "Another root's frames whose bins this one saved."},
      {"log_epoch", "The term of the stream's writer."},
      {"log_members", "Log nodes in the stream's quorum."},
      {"log_missing_entries", "Entries that this log node should have, and lacks."},
      {"log_room_ratio", "The part of the log node's room for events that is left."},
      {"log_streams_placed", "Streams that have copies on this log node."},
      {"log_streams_without_quorum", "Streams of which fewer than two log nodes answer."},
      {"pid", "The process's id on its host."},
      {"private_bytes", "Resident memory that no other process shares."},
      {"problems", "How many problems `halvard status` shows for it."},
      {"protocol", "The version of the messages between the host's processes."},
      {"quota_catch_up_pulse", "Events of earlier pulses pass a quota that is used up."},
      {"quota_used_ratio", "The part of its `quota_gb` that the instrument's events take."},
      {"refolded_frames_total", "Inherited frames that had to be folded again."},
      {"replacements_left", "Processes that a reload has yet to restart."},
      {"replay_stalled_seconds", "How long an audit or a backfill has waited for an old window."},
      {"retention_doubtful_runs", "Runs that never expire, since their totals are in doubt."},
      {"retention_failed_files",
       "Runs that are due to expire, but whose file has failed its check."},
      {"retention_filed_runs", "Runs that have both a verified file and their raw events."},
      {"slow_frames_awaiting_total", "Slow frames, by the host or source that they waited for."},
      {"slow_frames_total", "Frames that took over 100 ms, by their longest step."},
      {"snapshot_age_seconds", "The data that a restart of the worker would have to replay."},
      {"source_offset_pulses", "How far the source's watermark is ahead of timing's on arrival."},
      {"source_unknown_ratio", "The part of the source's recent events whose pixel no bank has."},
      {"stand_ins", "Children whose work another is doing as well."},
      {"state", "1, with the process's state as a label."},
      {"frame_problems", "How many of a root's problems hold frames up. The others are warnings."},
      {"timing_silent", "1 while no pulse comes, though timing has not signed off."},
      {"unsaved_frames", "Published frames whose bins are not in the log yet."},
      {"up", "1 if the process answers, 0 if it is down, and NaN while that is not known."},
  };
  if (const auto found = kHelp.find(name); found != kHelp.end()) return found->second;
  const bool counter = name.ends_with("_total");
  if (counter) name.erase(name.rfind('_'));
  std::ranges::replace(name, '_', ' ');
  name[0] = static_cast<char>(std::toupper(name[0]));
  return name + (counter ? ", since the process started." : ".");
}

}  // namespace halvard::gateway
