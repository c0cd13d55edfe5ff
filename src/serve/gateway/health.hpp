#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/access/cluster_file.hpp"
#include "cluster/state/survey.hpp"
#include "serve/gateway/side_thread.hpp"
#include "serve/gateway/watched_part.hpp"

namespace halvard::gateway {

/// Surveys the cluster's processes on a thread of its own. However many callers there are, each
/// survey is made at most about once a second, and not at all while nobody wants it.
class Health {
 public:
  using Handle = SideThread::Handle;

  Health(shell::RealEnv& home, const cluster::Cluster& cluster);

  /// The JSON of an instrument's health view. With `only_states` it lacks the figures and the
  /// problems' words, which may tell of anyone's runs.
  Handle describe(const std::string& instrument, MayWatch may_watch, bool only_states,
                  std::function<void(Bytes)> done);
  /// Prometheus's text, for the instruments that may be watched and the shared processes.
  Handle metrics(MayWatch may_watch, std::function<void(Bytes)> done);

 private:
  using Surveyed = std::function<void(const cluster::Survey&)>;
  struct Subject {
    cluster::Survey survey;
    std::optional<Instant> finished;
    Handle surveying;
    std::vector<std::weak_ptr<Surveyed>> waiting;
  };
  struct Desk;

  /// On the side thread. A `subject` always stands for the same choice of processes.
  Handle survey(const std::string& subject,
                const std::function<bool(const cluster::Process&)>& chosen, Surveyed done);

  cluster::ClusterFile file_;
  /// These two belong to the side thread.
  shell::RealEnv* env_ = nullptr;
  Desk* desk_ = nullptr;
  SideThread thread_;
};

/// Surveys what an instrument's frames cannot do without: its roots and ingests, and the log nodes.
/// It works on the thread of `env`.
Health::Handle survey_frame_path(shell::RealEnv& env, const cluster::Cluster& cluster,
                                 const std::string& instrument,
                                 std::function<void(cluster::Survey)> done);

}  // namespace halvard::gateway
