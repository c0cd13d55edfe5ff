#pragma once

#include <memory>

#include "cluster/state/survey.hpp"

namespace halvard::cluster {

/// How long `halvard up` waits for its own processes' reports.
inline constexpr Duration kOwnSurveyLimit = 1s;

/// Marks the data directory once etcd has had a leader.
class FoundingWatch {
 public:
  /// `cluster` outlives it, and may change.
  FoundingWatch(shell::RealEnv& env, const Cluster& cluster) : env_(env), cluster_(cluster) {}

  /// Asks etcd's members, if this host has one and no mark.
  void look();
  /// Takes a survey that was made for another reason.
  void note(const Survey& found) const;

 private:
  shell::RealEnv& env_;
  const Cluster& cluster_;
  std::shared_ptr<void> survey_;
};

}  // namespace halvard::cluster
