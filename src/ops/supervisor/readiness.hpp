#pragma once

#include <functional>
#include <memory>

#include "ops/supervisor/founding_watch.hpp"
#include "ops/supervisor/supervisor.hpp"

namespace halvard::cluster {

/// Waits after a start until a host's processes are at work.
class Readiness {
 public:
  struct Start {
    /// Whether nothing was running before.
    bool fresh = true;
    /// Whether the data directory is new.
    bool first = true;
    std::filesystem::path logs;
    /// How many steps are left until the descriptions in the files are in force.
    std::function<size_t()> changes_left;
    std::function<void()> on_ready;
  };

  /// The references outlive it, and what they name may change.
  Readiness(shell::RealEnv& env, const Cluster& cluster, const std::vector<Process>& own,
            const Supervisor& supervisor, const FoundingWatch& founding)
      : env_(env), cluster_(cluster), own_(own), supervisor_(supervisor), founding_(founding) {}

  /// If a process of a very first start keeps ending, the loop of `env` throws `Error`.
  void await(Start start);

 private:
  void look();
  bool is_ready(const Finding& finding, const Survey& found) const;
  bool is_hopeless(const Address& address) const;
  void give_up_if_hopeless(const Address& address) const;

  shell::RealEnv& env_;
  const Cluster& cluster_;
  const std::vector<Process>& own_;
  const Supervisor& supervisor_;
  const FoundingWatch& founding_;
  Start start_;
  Instant started_ = env_.now();
  Instant last_progress_ = started_;
  std::shared_ptr<void> survey_;
  Pending step_;
};

}  // namespace halvard::cluster
