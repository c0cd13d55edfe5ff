#include "cluster/placement/advice.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/placement/role_groups.hpp"
#include "storage/log/placement.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard::cluster {
namespace {

constexpr std::string_view kStarterInstrument = R"(
[[instrument]]
name = "first"
pulse_hz = 60
moderator_distance = 9 # metres from the moderator to the sample
processes = { workers = 8, nodes = 4 }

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

/// Each three log nodes that keep the same data.
std::vector<std::vector<Address>> log_copies(const Facility& facility) {
  const log::Roster roster = facility.roster();
  std::vector<std::vector<Address>> all;
  for (const auto& [stream, layout] : roster.layouts) {
    if (!pieces::takes_pieces(roster, stream)) continue;
    for (const pieces::Stripe& stripe : layout.stripes) all.push_back(stripe.keepers);
  }
  for (const Instrument& instrument : facility.instruments) {
    std::vector<Address>& copies = all.emplace_back();
    for (const size_t log : log::first_nodes(roster, instrument.frame_stream())) {
      copies.push_back(roster.logs[log]);
    }
  }
  return all;
}

std::vector<std::string> loss_warnings(const Facility& facility) {
  std::vector<std::string> warnings;
  const auto warn_of = [&](const RoleGroup& group) {
    const auto weakest =
        racks::weakest_point(process_sites(facility, group.processes), group.needed);
    if (weakest) warnings.push_back(describe_weakness(facility, group, *weakest));
    return weakest.has_value();
  };
  for (const std::vector<Address>& copies : log_copies(facility)) {
    if (copies.size() < log::kCopies) continue;
    RoleGroup group{.needed = log::kSyncsToCommit};
    for (const Address& node : copies)
      group.processes.push_back(facility.find(node).value_or(Process()));
    if (warn_of(group)) break;
  }
  std::ranges::for_each(role_groups(facility), warn_of);
  return warnings;
}

}  // namespace

std::vector<std::string> placement_warnings(const Facility& facility) {
  std::vector<std::string> warnings;
  if (facility.host_names().size() > 1) warnings = loss_warnings(facility);
  if (facility.archivers == 0)
    warnings.emplace_back("without an archiver, the log is never trimmed");
  if (facility.host_names().size() == 1) return warnings;
  const std::vector<Process> members = facility.processes("etcd");
  for (const Process& process : facility.processes()) {
    if (process.role != "ingest" && process.role != "root") continue;
    if (std::ranges::count(members, process.host, &Process::host) == 0) continue;
    warnings.push_back(
        fmt::format("{} shares {} with an etcd member, so a takeover from it may have to wait for "
                    "an election{}",
                    process.address(), process.host,
                    facility.pool.empty() ? "" : "; more hosts would keep them apart"));
    break;
  }
  return warnings;
}

std::string starter_file(const std::vector<std::string>& patterns) {
  std::string text = "[cluster]\nlog_limit_gb = 16 # for each log node\n";
  if (!patterns.empty()) {
    const std::string hosts = fmt::format(R"("{}")", fmt::join(patterns, R"(", ")"));
    text += fmt::format("hosts = {}\ncredentials = \"credentials\"\nfirst_port = 7000\n",
                        patterns.size() == 1 ? hosts : "[" + hosts + "]");
  }
  return text += kStarterInstrument;
}

}  // namespace halvard::cluster
