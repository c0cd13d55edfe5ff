#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cluster/access/cluster.hpp"
#include "cluster/state/survey_links.hpp"

namespace halvard::cluster {

/// Answers other hosts' surveys for a host's processes, which it asks over their Unix sockets. It
/// takes all the links to `env`'s address.
class HostReporter {
 public:
  /// The references outlive it.
  HostReporter(Env& env, const Cluster& cluster, const std::vector<Process>& own);

 private:
  struct Relay {
    std::vector<std::shared_ptr<SurveyLinks::Question>> questions;
    Pending end;
  };
  struct Caller {
    std::unique_ptr<Link> link;
    /// By the request's id.
    std::map<uint64_t, Relay> relays;
  };

  void accept(std::unique_ptr<Link> link);
  void answer(Caller& caller, const ObservationRequest& request);
  bool agrees_with(const ObservationRequest& request) const;

  Env& env_;
  const Cluster& cluster_;
  const std::vector<Process>& own_;
  SurveyLinks links_{env_};
  std::map<const Link*, Caller> callers_;
};

}  // namespace halvard::cluster
