#include "cluster/data_directory.hpp"

#include <netdb.h>
#include <sys/un.h>

#include <algorithm>
#include <random>
#include <set>

#include "base/error.hpp"
#include "cluster/client_file.hpp"
#include "cluster/credentials.hpp"
#include "cluster/facility_file.hpp"
#include "instrument/load.hpp"
#include "instrument/strict_table.hpp"
#include "shell/files.hpp"
#include "shell/sockets.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

/// Below the kernel's own picks, so that no outgoing connection takes a port during a restart.
constexpr uint16_t kLeastPickedPort = 20000;
constexpr uint16_t kMostPickedPort = 32000;

/// Only an address of this machine can be bound.
bool is_this_machine(const std::string& host) {
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (::getaddrinfo(host.c_str(), nullptr, &wanted, &found) != 0) return false;
  const shell::Descriptor probe(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const bool bound = probe && ::bind(probe.get(), found->ai_addr, found->ai_addrlen) == 0;
  ::freeaddrinfo(found);
  return bound;
}

std::string choose_host(const Facility& facility, const std::string& asked) {
  std::vector<std::string> hosts = facility.host_names();
  if (!asked.empty()) {
    if (std::ranges::count(hosts, asked) > 0) return asked;
    throw Error("the facility file does not name the host '{}'", asked);
  }
  std::erase_if(hosts, std::not_fn(is_this_machine));
  if (hosts.size() == 1) return hosts.front();
  throw Error("{} of the facility file's hosts are this machine; say which to run with --host",
              hosts.size());
}

/// Keeps other clusters from picking a port for as long as this process lives, also while nothing
/// listens on it. Abstract socket names are shared by the same processes as ports are.
bool reserve(uint16_t port) {
  static std::map<uint16_t, shell::Descriptor> reserved;
  if (reserved.contains(port)) return true;
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(&name.sun_path[1], "halvard-port-{}", port);
  shell::Descriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0)
    return false;
  reserved[port] = std::move(socket);
  return true;
}

bool is_free(uint16_t port) {
  try {
    shell::listen_on_port(std::string(kLocalHost), port);
    return true;
  } catch (const Error&) {
    return false;
  }
}

/// Earlier ports are kept where they can be, so that clients and bookmarks go on working.
void pick_ports(Cluster& cluster, const std::map<Address, uint16_t>& earlier) {
  std::random_device random;
  std::uniform_int_distribution<uint16_t> any_port(kLeastPickedPort, kMostPickedPort);
  std::set<uint16_t> taken;
  for (const auto& [address, port] : earlier) taken.insert(port);
  for (const Process& process : cluster.facility.processes()) {
    if (process.role != "gateway" && process.role != "ingest") continue;
    const Address address = process.address();
    uint16_t port = earlier.contains(address) ? earlier.at(address) : 0;
    const bool available = port != 0 && reserve(port) && is_free(port);
    if (!available && !cluster.pid_of(address)) port = 0;
    for (int tries = 0; port == 0; ++tries) {
      if (tries == 1000) throw Error("there is no free port on {}", kLocalHost);
      port = any_port(random);
      if (!taken.insert(port).second || !reserve(port) || !is_free(port)) port = 0;
    }
    cluster.ports[address] = port;
  }
}

void check_same_cluster(const Cluster& earlier, const Cluster& cluster) {
  const auto refuse = [&](const std::string& cause) {
    throw Error("{} cannot be resumed: {}", cluster.data.string(), cause);
  };
  if (earlier.facility.first_port != cluster.facility.first_port) {
    refuse("'first_port', and whether hosts are named at all, cannot change");
  }
  const std::vector<Instrument>& before = earlier.facility.instruments;
  const std::vector<Instrument>& now = cluster.facility.instruments;
  const auto moved = std::ranges::mismatch(before, now, {}, &Instrument::name, &Instrument::name);
  if (moved.in1 != before.end() && moved.in2 != now.end()) {
    refuse(
        fmt::format("'{}' stands where '{}' stood. An instrument's place in the file decides its "
                    "ports and its archiver, so add and remove instruments only at the end",
                    moved.in2->name, moved.in1->name));
  }
  if (earlier.host != cluster.host) refuse("it belongs to the host " + earlier.host);
  if (cluster.facility.logs < earlier.facility.logs ||
      cluster.facility.archivers < earlier.facility.archivers) {
    refuse(
        fmt::format("saved events may be on any of its {} log nodes and {} archivers, so there "
                    "cannot be fewer",
                    earlier.facility.logs, earlier.facility.archivers));
  }
}

/// Saved events are replayed under the description, so whatever decides their bins is fixed.
void check_same_instrument(const toml::table& stored, const toml::table& table,
                           const fs::path& data) {
  static const std::set<std::string_view> kMayChange{"processes", "hosts", "shares", "stand_in",
                                                     "snapshots"};
  const Instrument before = load_instrument(stored);
  const auto refuse = [&](std::string_view key, std::string_view advice) {
    fail_at(table.contains(key) ? *table.get(key) : table,
            fmt::format("'{}' of the instrument '{}' contradicts the data in {}, which was saved "
                        "under {}; {}",
                        key, before.name, data.string(), *stored.source().path, advice));
  };
  for (const toml::table* side : {&table, &stored}) {
    for (const auto& [key, value] : *side) {
      const auto only_key = [&key = key](const toml::table& whole) {
        toml::table part;
        if (whole.contains(key)) part.insert(key, *whole.get(key));
        return toml::parse(to_toml(part));
      };
      if (kMayChange.contains(key.str()) || only_key(stored) == only_key(table)) continue;
      refuse(key.str(),
             "put it back, or use another instrument name or data directory. "
             "Histograms and masks can be changed while it runs");
    }
  }
  if (!std::ranges::equal(before.sources, load_instrument(table).sources, {}, &SourceSpec::shares,
                          &SourceSpec::shares)) {
    std::vector<std::string> shares;
    for (const SourceSpec& source : before.sources) {
      if (source.shares > 0)
        shares.push_back(fmt::format("\"{}\" = {}", source.name, source.shares));
    }
    refuse("shares", fmt::format("to change its workers or nodes, keep shares = {{ {} }}",
                                 fmt::join(shares, ", ")));
  }
}

void keep_instruments(const toml::table& description, const fs::path& data) {
  shell::make_private_directory(data / "instruments");
  std::map<fs::path, std::string> added;
  for (const toml::node& node : *description["instrument"].as_array()) {
    const toml::table& table = *node.as_table();
    const fs::path file = data / "instruments" / (table["name"].value_or(std::string()) + ".toml");
    if (fs::exists(file)) {
      check_same_instrument(parse_toml_file(file), table, data);
    } else {
      added[file] = to_toml(table);
    }
  }
  for (const auto& [file, text] : added) shell::write_private_file(file, text);
}

}  // namespace

Cluster prepare_data_directory(const fs::path& facility_file, const fs::path& data,
                               const std::string& host) {
  toml::table description = parse_toml_file(facility_file);
  Cluster cluster{.file = data / kClientFile, .facility = load_facility(description), .data = data};
  for (const Instrument& instrument : cluster.facility.instruments) check_pixel_files(instrument);
  cluster.host = choose_host(cluster.facility, host);

  fs::path credentials = cluster.facility.credentials;
  if (credentials.empty()) {
    credentials = data / "credentials";
    issue_credentials(credentials, {cluster.host});
  }
  cluster.credentials = load_credentials(credentials, cluster.host);

  const Cluster earlier = fs::exists(cluster.file) ? load_cluster(cluster.file) : cluster;
  check_same_cluster(earlier, cluster);
  keep_pixel_files(description, data / "pixels");
  keep_instruments(description, data);
  if (cluster.facility.first_port == 0) pick_ports(cluster, earlier.ports);
  write_client_file(cluster, std::move(description));
  return load_cluster(cluster.file);
}

}  // namespace halvard::cluster
