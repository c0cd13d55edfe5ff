#include "cluster/facility/facility.hpp"

#include <algorithm>
#include <charconv>
#include <set>

#include "base/error.hpp"
#include "cluster/facility/roster_plan.hpp"
#include "model/instrument/names.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard::cluster {
namespace {

struct Layout {
  std::string_view role;
  /// Within its block. `halvard up` has the very first port.
  uint32_t first_port;
  uint32_t ports;
  /// How far along a shared list of hosts each further instrument starts.
  uint32_t stride;
};

constexpr std::array<Layout, 9> kLayouts{
    {{"etcd", 1, 3, 0},
     {"gateway", 30, 20, 0},
     {"archiver", 50, 50, 0},
     {"log", 100, 300, 0},
     {"ingest", 0, 16, 2},
     {"root", 16, 4, 2},
     {"merger", 20, 80, 8},
     // Those of the last mergers, which `load_facility` keeps free.
     {"exporter", 96, 4, 0},
     {"node", 100, 300, 40}}};
constexpr uint32_t kMaxLogs = 2000;
constexpr uint32_t kFirstEtcdPeerPort = 4;
constexpr uint32_t kFirstWebPort = 10;

const Layout& layout_of(std::string_view role) {
  return *std::ranges::find(kLayouts, role, &Layout::role);
}

}  // namespace

std::vector<std::string> alias_names(const Facility& facility) {
  std::vector<std::string> names;
  for (const std::string& url : facility.gateway_aliases) {
    const std::string authority = url.substr(url.find("//") + 2);
    names.push_back(authority.substr(0, authority.find(':')));
  }
  return names;
}

uint32_t ports_of(std::string_view role) {
  return layout_of(role).ports;
}

uint32_t most_of(std::string_view role) {
  return role == "log" || role == "archiver" ? kMaxLogs : ports_of(role);
}

std::string directory_of(const Places& places, const Address& address) {
  if (!places.contains(kDirectories)) return address;
  for (const std::string& note : places.at(kDirectories)) {
    if (note.starts_with(address + " ")) return note.substr(address.size() + 1);
  }
  return address;
}

void check_ports(const Facility& facility) {
  std::map<std::pair<std::string, uint16_t>, Address> users;
  for (const char* role : {"log", "archiver"}) {
    for (const Process& process : facility.processes(role)) {
      const auto [user, is_new] =
          users.try_emplace({process.host, facility.port_of(process)}, process.address());
      if (is_new) continue;
      throw Error("{} and {} would both have port {} of {}", user->second, process.address(),
                  facility.port_of(process), process.host);
    }
  }
}

std::string Process::name() const {
  if (role == "worker") return worker_name(index);
  return role == "node" ? node_name(index) : process_name(role, index);
}

Address Process::address() const {
  return instrument.empty() ? name() : address_in(instrument, name());
}

const Instrument& Facility::instrument(std::string_view name) const {
  std::vector<std::string_view> names;
  for (const Instrument& known : instruments) {
    if (known.name == name) return known;
    names.push_back(known.name);
  }
  throw Error("there is no instrument '{}'; {}", name, suggest(name, names));
}

uint32_t Facility::number_of(std::string_view instrument) const {
  uint32_t number = 0;
  for (const Instrument& one : instruments) {
    if (const auto stated = numbers.find(one.name); stated != numbers.end())
      number = stated->second;
    if (one.name == instrument) break;
    ++number;
  }
  return number;
}

uint32_t Facility::count_of(std::string_view role, std::string_view instrument) const {
  using Counts = std::map<std::string_view, uint32_t>;
  if (instrument.empty()) {
    return Counts{
        {"etcd", etcds}, {"log", logs}, {"archiver", archivers}, {"gateway", gateways}}[role];
  }
  const auto named = std::ranges::find(instruments, instrument, &Instrument::name);
  if (named == instruments.end()) return 0;
  const ProcessCounts& counts = named->processes;
  return Counts{{"ingest", counts.ingests}, {"root", counts.roots},
                {"merger", counts.mergers}, {"node", counts.nodes},
                {"worker", counts.workers}, {"exporter", counts.exporters}}[role];
}

Process Facility::place(std::string_view role, std::string_view instrument, uint32_t index) const {
  Process process{std::string(role), std::string(instrument), index, std::string(kLocalHost)};
  if (hosts.empty()) return process;
  if (role == "worker") {
    const ProcessCounts& counts = this->instrument(instrument).processes;
    index = node_of_worker(index, counts.workers, counts.nodes);
    role = "node";
  }
  if (role == "exporter") role = "root";
  if (role == "archiver" && index < archiver_hosts.size()) {
    process.host = archiver_hosts[index];
    return process;
  }
  if (role == "archiver" && (index >= archivers_asked || !hosts.contains("archiver"))) {
    index %= logs;
    role = "log";
  }
  auto list = hosts.find(address_in(instrument, role));
  if (list == hosts.end()) {
    list = hosts.find(std::string(role));
    if (!instrument.empty()) index += number_of(instrument) * layout_of(role).stride;
  }
  process.host = list->second[index % list->second.size()];
  return process;
}

std::vector<Process> Facility::processes(std::string_view role, std::string_view instrument) const {
  std::vector<Process> found(count_of(role, instrument));
  for (uint32_t index = 0; index < found.size(); ++index)
    found[index] = place(role, instrument, index);
  return found;
}

std::vector<Process> Facility::processes() const {
  std::vector<Process> all;
  const auto add = [&](std::string_view instrument) {
    for (const std::string_view role : kRoles) {
      std::ranges::move(processes(role, instrument), std::back_inserter(all));
    }
  };
  add({});
  for (const Instrument& instrument : instruments) add(instrument.name);
  return all;
}

std::vector<Address> Facility::addresses(std::string_view role, std::string_view instrument) const {
  std::vector<Address> found;
  for (const Process& process : processes(role, instrument)) found.push_back(process.address());
  return found;
}

log::Roster Facility::roster() const {
  return plan_roster(*this);
}

std::vector<std::string> Facility::host_names() const {
  if (!pool.empty()) return pool;
  std::set<std::string> names;
  for (const auto& [role, list] : hosts) names.insert(list.begin(), list.end());
  if (names.empty()) names.emplace(kLocalHost);
  return {names.begin(), names.end()};
}

bool Facility::is_replaced(const std::string& host) const {
  return std::ranges::count(replaced, host) > 0;
}

std::optional<Process> Facility::find(std::string_view address) const {
  const size_t name_at = address.find('/') + 1;
  const std::string_view instrument = address.substr(0, name_at == 0 ? 0 : name_at - 1);
  const std::string_view name = address.substr(name_at);
  const size_t dash = name.find('-');
  if (dash == std::string_view::npos) return std::nullopt;
  uint32_t index = 0;
  std::from_chars(name.data() + dash + 1, name.data() + name.size(), index);
  if (index >= count_of(name.substr(0, dash), instrument)) return std::nullopt;
  Process process = place(name.substr(0, dash), instrument, index);
  if (process.address() != address) return std::nullopt;
  return process;
}

uint16_t Facility::port_of(const Process& process) const {
  const uint32_t block = process.instrument.empty() ? 0 : 1 + number_of(process.instrument);
  return static_cast<uint16_t>(first_port + block * kPortsPerBlock +
                               layout_of(process.role).first_port +
                               process.index % ports_of(process.role));
}

uint16_t Facility::second_port_of(const Process& process) const {
  const uint32_t first = process.role == "etcd" ? kFirstEtcdPeerPort : kFirstWebPort;
  return static_cast<uint16_t>(first_port + first + process.index);
}

}  // namespace halvard::cluster
