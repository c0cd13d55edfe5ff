#pragma once

#include <mutex>

#include "serve/gateway/instrument_requests.hpp"
#include "serve/gateway/side_thread.hpp"
#include "serve/http/server.hpp"
#include "serve/live/live_state.hpp"

namespace halvard::gateway {

/// All that a gateway keeps for one instrument. It is used on the gateway's main thread, which
/// takes the HTTP requests. The live state and the WebSockets have a thread, and the query engine
/// another, each with its own links to the log. So a summary waits for no other instrument,
/// download, handshake or painting.
class InstrumentService {
 public:
  using Task = std::function<Work(Env&, LiveState&, const Respond&)>;

  /// `own` says whether this is one of the instrument's own gateways.
  InstrumentService(shell::RealEnv& env, const cluster::Cluster& cluster, Site& site,
                    const Instrument& instrument, bool own);

  const Instrument& instrument() const { return instrument_; }
  InstrumentRequests& requests() { return requests_; }
  Report report() const;

  // These go to the live state's thread.

  void admit(std::shared_ptr<Upgrade> upgrade);
  /// `task` may throw a `Refusal`.
  Work serve(Task task, Respond respond);
  Work overview(const Scope& scope, std::function<void(Json)> done);

 private:
  class LiveThread;

  std::string no_start() const;
  Work fetch_settings(std::function<void(FetchedSettings)> done);
  Work ask(Question question, std::function<void(Answer)> done);

  const Instrument& instrument_;
  bool own_;
  mutable std::mutex metrics_mutex_;
  std::map<std::string, double> metrics_;
  /// As in an `EngineStatus`. The same mutex guards it.
  std::string no_start_;
  /// Only for the live state's thread.
  LiveThread* live_thread_ = nullptr;
  SideThread thread_;
  InstrumentRequests requests_;
};

}  // namespace halvard::gateway
