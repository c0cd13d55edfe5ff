#include "cluster/placement/hosts_needed.hpp"

#include <algorithm>
#include <cmath>

#include "cluster/placement/load_estimate.hpp"
#include "cluster/placement/placement.hpp"
#include "storage/log/chain.hpp"

namespace halvard::cluster {
namespace {

/// As measured on separate machines with TLS. See journal/hosts-needed.md.
constexpr double kCoresPerWorker = 0.003;
constexpr double kCoresPerMillionEvents = 0.32;
/// The rest is for uneven traffic, stand-ins and catching up.
constexpr double kUsablePart = 0.5;
/// From about so many hosts on, their number hardly changes the sums of their loads.
constexpr size_t kTrialHosts = 16;

Facility on_trial_hosts(const Facility& facility) {
  Facility trial{.instruments = facility.instruments,
                 .numbers = facility.numbers,
                 .gateways = facility.gateways};
  for (size_t host = 0; host < kTrialHosts; ++host) trial.pool.push_back(std::to_string(host));
  std::ranges::sort(trial.pool);
  put_places(trial, next_places(trial, {}));
  return trial;
}

}  // namespace

HostsNeeded hosts_needed(const Facility& facility, double events_per_second, const HostSize& size) {
  HostsNeeded needed{.hosts = log::kCopies, .used = {0, 0, 0}};
  HostSize& used = needed.used;
  for (const Instrument& instrument : facility.instruments) {
    used.cores += kCoresPerWorker * instrument.processes.workers +
                  kCoresPerMillionEvents * events_per_second / 1e6;
  }
  for (const auto& [host, load] : estimate_load(on_trial_hosts(facility), events_per_second)) {
    used.network_bytes += std::max(load.network_in, load.network_out);
    used.disk_bytes += load.log_writes + load.archive_writes;
  }
  for (const auto& [name, measure] : {std::pair("cores", &HostSize::cores),
                                      {"network", &HostSize::network_bytes},
                                      {"disk", &HostSize::disk_bytes}}) {
    const auto hosts =
        static_cast<size_t>(std::ceil(used.*measure / (kUsablePart * size.*measure))) + 1;
    if (hosts <= needed.hosts) continue;
    needed.hosts = hosts;
    needed.scarce = name;
  }
  return needed;
}

}  // namespace halvard::cluster
