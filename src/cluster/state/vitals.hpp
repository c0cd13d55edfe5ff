#pragma once

#include <deque>

#include "runtime/polls.hpp"
#include "runtime/role.hpp"

namespace halvard::cluster {

/// Metrics of `halvard up`. Each is the median of the last few seconds, so one hiccup moves none.
inline constexpr const char* kHostSyncMetric = "host_sync_seconds";
inline constexpr const char* kHostLossMetric = "host_loss_ratio";
inline constexpr const char* kHostDelayMetric = "host_delay_seconds";

/// Measures this host's disk, network and cores, with or without a beam. The disk is judged by its
/// log nodes' syncs, the network by the kernel's counts of TCP segments that were sent again or
/// came out of order, and the cores by how long those log nodes take to answer on this machine.
class Vitals {
 public:
  explicit Vitals(Env& env);

  void watch(const std::vector<Address>& log_nodes);
  void add_to(Report& report) const;

 private:
  struct Tally {
    double part = 0;
    double whole = 0;
  };
  struct LogNode {
    /// When it was asked, while it owes an answer.
    std::optional<Instant> asked_at;
    /// Seconds, and syncs.
    std::optional<Tally> syncs;
  };

  void take_round(Instant due);
  void hear(const Address& address, const Message& message);
  void note(const char* metric, double value);

  Env& env_;
  std::map<Address, LogNode> logs_;
  std::optional<Tally> segments_;
  /// By metric, the worst of each round, newest last.
  std::deque<std::map<std::string, double>> rounds_;
  Polls polls_;
  Pending round_;
};

}  // namespace halvard::cluster
