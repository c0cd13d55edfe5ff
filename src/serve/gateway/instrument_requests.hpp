#pragma once

#include <map>
#include <memory>

#include "cluster/access/cluster_file.hpp"
#include "formats/commands.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "platform/access.hpp"
#include "platform/real_env.hpp"
#include "serve/api/limits.hpp"
#include "serve/api/question.hpp"
#include "serve/gateway/curve_download.hpp"
#include "serve/gateway/reduction_desk.hpp"
#include "serve/gateway/result_desk.hpp"
#include "serve/http/http.hpp"
#include "storage/log/client.hpp"

namespace halvard::gateway {

/// Answers the HTTP requests about one instrument's pictures and runs, and takes its
/// commands. The caller has checked the right to watch. Every method may throw a `Refusal`.
class InstrumentRequests {
 public:
  using FetchSettings = std::function<Work(std::function<void(FetchedSettings)>)>;

  /// `cluster` outlives it. `no_start` gives that of the last `EngineStatus`.
  InstrumentRequests(shell::RealEnv& env, const cluster::Cluster& cluster,
                     const Instrument& instrument, Ask ask, FetchSettings fetch_settings,
                     std::function<std::string()> no_start)
      : env_(env),
        cluster_(cluster),
        unlimited_ask_(std::move(ask)),
        fetch_settings_(std::move(fetch_settings)),
        no_start_(std::move(no_start)),
        instrument_(std::make_shared<const Instrument>(instrument)),
        commands_(make_command_client(env, cluster.facility.addresses("ingest", instrument.name))) {
  }

  /// These four take the histogram or run that the path ends in.
  Work picture(const Request& request, Respond respond);
  Work run(const Request& request, Respond respond);
  Work file(const Request& request, Respond respond);
  Work results(const Request& request, Respond respond);
  Work runs(const Request& request, Respond respond);
  Work orders(const Request& request, Respond respond);
  Work readings(const Request& request, Respond respond);
  Work logs(const Request& request, Respond respond);
  Work curve(const Request& request, const WriteCanSas& write_cansas, Respond respond);
  /// The caller has checked the right to steer.
  Work ticket(const Request& request, Respond respond);
  Work opening(const Request& request, Respond respond);
  /// The caller has checked that `giver` may steer.
  Work command(const Request& request, const shell::Principal& giver, Respond respond);
  Work reduction(const Request& request, const shell::Principal& giver, Respond respond);
  Work publication(const Request& request, const shell::Principal& giver, Respond respond);

 private:
  /// The downloads that are being made or sent.
  struct Load {
    size_t count = 0;
    size_t bytes = 0;
  };
  /// It puts every question in the request's scope.
  Ask ask_for(const Request& request) const;
  std::shared_ptr<void> take_ticket(Load share);
  /// Counts it as a download until it has been answered, and its answer until that has been sent.
  Respond counted(Respond respond);
  /// Each kind has its own rate, so that no loop which publishes can hold up a stop.
  void limit_rate(const std::string& giver, const char* kind = "commands");
  Response download(const View& view, const Answer& answer);

  shell::RealEnv& env_;
  const cluster::Cluster& cluster_;
  cluster::ClusterFile file_{cluster_};
  /// Only for `ask_for`.
  Ask unlimited_ask_;
  FetchSettings fetch_settings_;
  std::function<std::string()> no_start_;
  /// For work in the background, which may outlive this object.
  std::shared_ptr<const Instrument> instrument_;
  std::unique_ptr<CommandClient> commands_;
  /// Null until orders or readings are first asked for.
  std::unique_ptr<log::Client> log_;
  std::map<std::pair<std::string, std::string>, Allowance> command_rates_;
  Load load_;
  SharedEditor editor_{env_, cluster_, *instrument_};
  ReductionDesk reductions_{env_, editor_, instrument_};
  ResultDesk results_{env_, editor_, instrument_->name};
};

}  // namespace halvard::gateway
