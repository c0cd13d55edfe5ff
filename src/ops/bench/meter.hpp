#pragma once

#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <string>

#include "cluster/state/survey.hpp"

namespace halvard::bench {

/// Writes down what this host's part of a cluster uses, a few times a second. The figures are
/// `cpu_seconds/ROLE` and `bytes/ROLE to ROLE`, which only rise and include processes that have
/// died, and `processes/ROLE`, `private_bytes/ROLE`, `largest_private_bytes/ROLE` and
/// `largest_disk_bytes/ROLE`.
class Meter {
 public:
  /// Throws `Error` if the file cannot be written.
  Meter(shell::RealEnv& env, const cluster::Cluster& cluster, const std::filesystem::path& file);

  /// Also measures a process that is not one of the cluster's, as if it had this role.
  void include(const std::string& role, int pid);

 private:
  struct Subject {
    std::string role;
    /// Empty if it is not looked for again after it ends.
    Address address;
    std::optional<int> pid;
  };

  void sample();
  void weigh_directories();
  void ask_for_bytes();
  void count_bytes(const cluster::Finding& finding);
  /// Adds the growth of one process's counter to a figure.
  void accumulate(const std::string& figure, int pid, double value);

  shell::RealEnv& env_;
  const cluster::Cluster& cluster_;
  std::ofstream output_;
  std::vector<Subject> subjects_;
  std::map<std::string, double> totals_;
  std::map<std::pair<std::string, int>, double> last_values_;
  std::map<std::string, double> disk_figures_;
  Pending sampling_;
  Pending weighing_;
  Pending asking_;
  std::shared_ptr<void> surveying_;
};

}  // namespace halvard::bench
