#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "cluster/facility.hpp"
#include "runtime/env.hpp"
#include "runtime/role.hpp"

namespace halvard::gateway {

inline constexpr const char* kUnreachable = "unreachable";

struct ProcessReport {
  cluster::Process process;
  Report report;
};

/// Gathers processes' reports. However many callers there are, a process is asked at most about
/// once a second, and not at all while nobody wants to know.
class Health {
 public:
  using Done = std::function<void(std::vector<ProcessReport>)>;

  Health(Env& env, const cluster::Facility& facility) : env_(env), facility_(facility) {}

  /// A process that does not answer promptly is reported as `kUnreachable`.
  Pending gather(std::vector<cluster::Process> processes, Done done);

 private:
  struct Peer {
    std::unique_ptr<Link> link;
    std::optional<Report> report;
    std::optional<Instant> asked;
    Pending overdue;
    Pending idle;
  };
  struct Caller {
    std::vector<cluster::Process> processes;
    Done done;
    /// The first process that may still be awaited.
    size_t next = 0;
  };

  void ask(const Address& address);
  void settle(Peer& peer, std::optional<Report> report);
  void answer_callers();
  Report report_of(const cluster::Process& process);

  Env& env_;
  const cluster::Facility& facility_;
  std::map<Address, Peer> peers_;
  std::list<Caller> callers_;
  Pending answering_;
};

/// Why an instrument may be making no frames, going by its roots, its ingests and the log nodes.
std::vector<std::string> explain_stall(const std::vector<ProcessReport>& reports);

}  // namespace halvard::gateway
