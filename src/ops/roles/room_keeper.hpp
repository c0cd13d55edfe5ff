#pragma once

#include "cluster/state/survey.hpp"
#include "pipeline/frames/frame_state.hpp"

namespace halvard::cluster {

/// While it lives, holds back the sources that are past a stopped run, until the others have sent
/// the rest of it. Their later events would take the room that deleting the run frees, and that
/// order may not delete those. While the others are away or have stood still for 30 s, nobody would
/// get the room, and so nobody is held.
class RoomKeeper {
 public:
  /// The references outlive it. `state` follows the instrument's frames.
  RoomKeeper(shell::RealEnv& env, const Cluster& cluster, const Instrument& instrument,
             const FrameState& state, RunId run);
  RoomKeeper(const RoomKeeper&) = delete;
  RoomKeeper& operator=(const RoomKeeper&) = delete;

 private:
  void look();
  void decide(Pulse end, const Survey& ingests);
  void hold_back_from(Pulse end);

  shell::RealEnv& env_;
  const Cluster& cluster_;
  const Instrument& instrument_;
  const FrameState& state_;
  RunId run_;
  /// How far the run's windows were complete, and since when. Nothing until it is stopped.
  std::optional<std::pair<Pulse, Instant>> progress_;
  std::map<Address, std::unique_ptr<Link>> yielding_;
  std::shared_ptr<void> asking_ingests_;
  Pending looking_;
};

}  // namespace halvard::cluster
