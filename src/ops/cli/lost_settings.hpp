#pragma once

#include "cluster/access/cluster.hpp"
#include "formats/commands.hpp"
#include "pipeline/frames/frame_state.hpp"
#include "platform/real_env.hpp"
#include "serve/offline/history.hpp"

namespace halvard::cli {

/// What a write-off must do where lost entries of the timing stream held settings or their tables,
/// which counting needs long afterwards. Each call throws `Error` if the cluster does not answer.
class LostSettings {
 public:
  /// The references outlive it. `frame_state` follows the frames while `env` runs.
  LostSettings(shell::RealEnv& env, const cluster::Cluster& cluster, offline::History& history,
               const FrameState& frame_state, log::Ranges lost);

  /// Whether those in force lack anything.
  bool any() const { return statement_lost_ || !tables_.empty(); }
  /// Says what `replace` would do.
  void print() const;
  /// Puts in force the settings that frames last showed, if the present ones are lost, and clears
  /// the parts whose tables are.
  void replace();
  /// Waits for the frames of the pulses before those tables were cleared, as long as any come.
  void await_windows();
  /// For the windows that sources have yet to count, and that have a lost table of theirs.
  std::vector<WriteOff> orders() const;

 private:
  Ordered newest_orders() const;
  std::optional<Settings> settings_at(Offset entry) const;
  /// For one that is not lost, but may not be archived yet.
  Settings await_settings(Offset entry) const;
  Parts lost_tables(const Settings& settings) const;
  Settings last_shown() const;
  /// Those before the newest settings that timing has closed, and no root has published yet.
  std::vector<Window> unpublished_windows() const;
  CommandReply give(Command command);

  shell::RealEnv& env_;
  const cluster::Cluster& cluster_;
  offline::History& history_;
  const Instrument& instrument_;
  const FrameState& frame_state_;
  log::Ranges lost_;
  Ordered ordered_;
  bool statement_lost_ = false;
  Parts tables_;
  Pulse cleared_at_;
};

}  // namespace halvard::cli
