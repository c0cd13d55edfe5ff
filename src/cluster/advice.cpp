#include "cluster/advice.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "instrument/histogram.hpp"

namespace halvard::cluster {
namespace {

/// All on the high side. A delta grows with its events until it is dense, and then with its bins.
constexpr double kEventBytes = 4;
constexpr double kDeltaBytesPerEvent = 3;
constexpr double kDeltaBytesPerBin = 1.5;
constexpr double kCopies = 3;

constexpr std::string_view kStarterInstrument = R"(
[[instrument]]
name = "first"
pulse_hz = 60
moderator_distance = 9 # metres from the moderator to the sample
processes = { workers = 8, nodes = 4, mergers = 2 }

[[instrument.bank]]
name = "bank1"
width = 256
height = 128
first_id = 1
distance = 1         # metres from the sample
two_theta = [40, 85] # degrees, of the first and the last column
pixel_height = 0.004

[[instrument.sensor]]
name = "temperature"
unit = "K"

[[instrument.histogram]]
name = "image"

[[instrument.histogram]]
name = "d_spacing"
axis = "d_spacing"
range = [0, 4]
bins = 2048
)";

/// The host with most of these processes, and how many it has.
std::pair<std::string, size_t> busiest_host(const std::vector<Process>& processes) {
  std::map<std::string, size_t> counts;
  for (const Process& process : processes) ++counts[process.host];
  return *std::ranges::max_element(counts, {}, &std::pair<const std::string, size_t>::second);
}

double delta_bytes_per_second(const Instrument& instrument, double events_per_second) {
  double bins = 0;
  for (const HistogramSpec& spec : instrument.settings.histograms) {
    bins += shape_of(instrument, spec).size();
  }
  return std::min(events_per_second * kDeltaBytesPerEvent,
                  bins * kDeltaBytesPerBin / to_seconds(instrument.window_period()));
}

}  // namespace

std::map<std::string, HostLoad> estimate_load(const Facility& facility, double events_per_second) {
  std::map<std::string, HostLoad> loads;
  for (const Process& process : facility.processes()) ++loads[process.host].processes;
  const auto spread = [&](std::string_view role, std::string_view instrument, HostLoad total) {
    const std::vector<Process> processes = facility.processes(role, instrument);
    const auto count = static_cast<double>(processes.size());
    for (const Process& process : processes) {
      HostLoad& load = loads[process.host];
      load.network_in += total.network_in / count;
      load.network_out += total.network_out / count;
      load.log_writes += total.log_writes / count;
      load.archive_writes += total.archive_writes / count;
    }
  };
  const double events = events_per_second * kEventBytes;
  for (const Instrument& instrument : facility.instruments) {
    const double deltas = delta_bytes_per_second(instrument, events_per_second);
    const double both = events + deltas;
    const double followers = instrument.processes.roots + facility.gateways;
    spread("ingest", instrument.name, {.network_in = events, .network_out = kCopies * events});
    spread("node", instrument.name, {.network_in = events, .network_out = deltas});
    spread("merger", instrument.name, {.network_in = deltas, .network_out = deltas});
    spread(
        "root", instrument.name,
        {.network_in = (1 + instrument.processes.roots) * deltas, .network_out = kCopies * deltas});
    spread("log", {},
           {.network_in = kCopies * both,
            .network_out = events + followers * deltas,
            .log_writes = kCopies * both});
    spread("archiver", {}, {.archive_writes = log::kArchiveCopies * both});
    spread("gateway", {}, {.network_in = facility.gateways * deltas});
  }
  return loads;
}

std::vector<std::string> placement_warnings(const Facility& facility) {
  std::vector<std::string> warnings;
  if (facility.archivers == 0)
    warnings.emplace_back("without an archiver, the log is never trimmed");
  if (facility.host_names().size() == 1) return warnings;
  for (const char* role : {"etcd", "log"}) {
    const auto [host, count] = busiest_host(facility.processes(role));
    if (count == 1) continue;
    warnings.push_back(fmt::format(
        "{} has {} {} processes, so losing it can cost two of three copies", host, count, role));
  }
  for (const Instrument& instrument : facility.instruments) {
    for (const char* role : {"ingest", "root", "node"}) {
      const std::vector<Process> processes = facility.processes(role, instrument.name);
      const auto [host, count] = busiest_host(processes);
      if (count < processes.size()) continue;
      warnings.push_back(fmt::format("every {} of {} is on {}, so losing it stops the instrument",
                                     role, instrument.name, host));
    }
  }
  const std::vector<Process> members = facility.processes("etcd");
  for (const Process& process : facility.processes()) {
    if (process.role != "ingest" && process.role != "root") continue;
    if (std::ranges::count(members, process.host, &Process::host) == 0) continue;
    warnings.push_back(
        fmt::format("{} shares {} with an etcd member, so a takeover from it may have "
                    "to wait for an election",
                    process.address(), process.host));
    break;
  }
  return warnings;
}

std::string starter_file(const std::vector<std::string>& hosts) {
  std::string text = "[cluster]\nlogs = 3\ngateways = 2\nlog_limit_gb = 16 # for each log node\n";
  if (hosts.empty()) return text += kStarterInstrument;
  text +=
      "credentials = \"credentials\"\nfirst_port = 7000\n\n"
      "# A role's processes are dealt over its hosts in turn. \"rack[01-40]\" names forty.\n"
      "[cluster.hosts]\n";
  // Takeovers need etcd, so the roles that take over keep away from it if there are hosts enough.
  const std::span<const std::string> all(hosts);
  const auto storage = all.first(std::min<size_t>(3, all.size()));
  const auto others = all.size() >= 5 ? all.subspan(3) : all;
  for (const std::string_view role : kRoles) {
    if (role == "worker" || role == "archiver") continue;
    text += fmt::format("{} = [\"{}\"]\n", role,
                        fmt::join(role == "etcd" || role == "log" ? storage : others, "\", \""));
  }
  return text += kStarterInstrument;
}

}  // namespace halvard::cluster
