#include "ops/supervisor/strays.hpp"

#include <spdlog/spdlog.h>

#include <csignal>

#include "cluster/access/presence.hpp"
#include "ops/supervisor/host_drain.hpp"

namespace halvard::cluster {

bool kill_strays(const Cluster& cluster, const std::function<bool(const Process&)>& is_to_run) {
  bool any = false;
  for (const Address& address : claimed_addresses(cluster.run_directory())) {
    const std::optional<Process> process = cluster.facility.find(address);
    if (address == kUpPresence || (process && is_to_run(*process))) continue;
    std::error_code ignored;
    std::filesystem::remove(drain_marker(cluster, address), ignored);
    if (const std::optional<int> pid = cluster.pid_of(address)) {
      spdlog::info("ending {}, which no longer belongs on this host", address);
      ::kill(*pid, SIGKILL);
      any = true;
    }
  }
  return any;
}

}  // namespace halvard::cluster
