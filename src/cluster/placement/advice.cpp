#include "cluster/placement/advice.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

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

/// The name of a host, or of its rack.
using PlaceOf = std::function<std::string(const std::string& host)>;

/// The place with most of these processes, and how many it has.
std::pair<std::string, size_t> busiest(const Facility& facility,
                                       const std::vector<Address>& addresses,
                                       const PlaceOf& place_of) {
  std::map<std::string, size_t> counts;
  for (const Address& address : addresses) {
    ++counts[place_of(facility.find(address).value_or(Process()).host)];
  }
  return *std::ranges::max_element(counts, {}, &std::pair<const std::string, size_t>::second);
}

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

std::vector<std::string> loss_warnings(const Facility& facility, const PlaceOf& place_of) {
  std::vector<std::string> warnings;
  for (const auto& [role, sets] : {std::pair("etcd", std::vector(1, facility.addresses("etcd"))),
                                   std::pair("log", log_copies(facility))}) {
    for (const std::vector<Address>& copies : sets) {
      const auto [place, count] = busiest(facility, copies, place_of);
      if (count == 1) continue;
      warnings.push_back(
          fmt::format("{} has {} {} processes with the same data, so losing it can "
                      "cost two of three copies",
                      place, count, role));
      break;
    }
  }
  for (const Instrument& instrument : facility.instruments) {
    for (const char* role : {"ingest", "root", "node"}) {
      const std::vector<Address> addresses = facility.addresses(role, instrument.name);
      const auto [place, count] = busiest(facility, addresses, place_of);
      if (count < addresses.size()) continue;
      warnings.push_back(fmt::format("every {} of {} is on {}, so losing it stops the instrument",
                                     role, instrument.name, place));
    }
  }
  return warnings;
}

}  // namespace

std::vector<std::string> placement_warnings(const Facility& facility) {
  std::vector<std::string> warnings;
  if (facility.host_names().size() > 1) warnings = loss_warnings(facility, std::identity());
  if (warnings.empty() && !facility.racks.empty()) {
    warnings = loss_warnings(
        facility, [&](const std::string& host) { return "the rack " + facility.rack_of(host); });
  }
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
