#pragma once

#include <mutex>

#include "gateway/desk.hpp"
#include "gateway/server.hpp"
#include "gateway/side_thread.hpp"
#include "gateway/stage.hpp"

namespace halvard::gateway {

/// All that a gateway keeps for one instrument. It is used on the gateway's main thread, where its
/// desk is. Its stage and audience have a thread, and its studio another, each with its own links
/// to the log. So a summary waits for no other instrument, download, handshake or painting.
class Station {
 public:
  using Task = std::function<Work(Env&, Stage&, const Respond&)>;

  Station(shell::RealEnv& env, const cluster::Cluster& cluster, Site& site,
          const Instrument& instrument);

  const Instrument& instrument() const { return instrument_; }
  Desk& desk() { return desk_; }
  Report report() const;

  // These go to the stage's thread.

  void admit(std::shared_ptr<Upgrade> upgrade);
  /// `task` may throw a `Refusal`.
  Work serve(Task task, Respond respond);
  Work describe(Json (Stage::*aspect)(), std::function<void(Json)> done);

 private:
  class Resident;

  Work ask(Question question, std::function<void(Answer)> done);

  const Instrument& instrument_;
  mutable std::mutex metrics_mutex_;
  std::map<std::string, double> metrics_;
  /// Only for the stage's thread.
  Resident* resident_ = nullptr;
  SideThread thread_;
  Desk desk_;
};

}  // namespace halvard::gateway
