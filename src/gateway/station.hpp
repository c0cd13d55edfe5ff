#pragma once

#include "gateway/desk.hpp"
#include "gateway/health.hpp"
#include "gateway/side_thread.hpp"
#include "gateway/stage.hpp"

namespace halvard::gateway {

class Studio;

/// All that a gateway keeps for one instrument: its stage and desk, and on a thread of its own,
/// with its own links to the log, its studio.
class Station {
 public:
  Station(shell::RealEnv& env, const cluster::Cluster& cluster, log::Client& log, Health& health,
          const Instrument& instrument);

  Stage& stage() { return stage_; }
  Desk& desk() { return desk_; }

 private:
  SideThread::Handle start_studio(shell::RealEnv& env, const cluster::Facility& facility,
                                  const Instrument& instrument);
  SideThread::Handle ask(Question question, std::function<void(Answer)> done);

  /// Only for the side thread.
  Studio* studio_ = nullptr;
  SideThread thread_;
  Stage stage_;
  Desk desk_;
};

}  // namespace halvard::gateway
