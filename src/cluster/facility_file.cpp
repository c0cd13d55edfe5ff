#include "cluster/facility_file.hpp"

#include <algorithm>
#include <sstream>

#include "base/error.hpp"
#include "base/parse_number.hpp"
#include "cluster/archive_plan.hpp"
#include "instrument/load.hpp"
#include "instrument/names.hpp"
#include "instrument/strict_table.hpp"
#include "shell/network.hpp"

namespace halvard::cluster {
namespace {

constexpr uint32_t kDefaultFirstPort = 7000;
constexpr size_t kMaxHostsInRange = 4096;
constexpr size_t kMaxHostLength = 64;
constexpr double kLeastLimitGb = 0.03;
/// Every role but the workers, which run where their node does.
constexpr std::span<const std::string_view> kPlacedRoles(kRoles.data(), kRoles.size() - 1);

std::string checked_host(std::string name) {
  const auto allowed = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-' || c == '.'; };
  if (name.empty() || name.size() > kMaxHostLength || name[0] == '-' || name[0] == '.' ||
      !std::ranges::all_of(name, allowed)) {
    throw Error("'{}' is not a host name or an IPv4 address", name);
  }
  return name;
}

void load_hosts(const toml::table& table, std::span<const std::string_view> roles,
                std::string_view instrument, Facility& facility) {
  const StrictTable hosts(table, {roles.begin(), roles.end()});
  for (const std::string_view role : roles) {
    if (!hosts.has(role)) continue;
    std::vector<std::string>& list =
        facility.hosts[instrument.empty() ? std::string(role) : address_in(instrument, role)];
    for (const std::string& pattern :
         table[role].is_string() ? std::vector{hosts.text(role)} : hosts.texts(role)) {
      try {
        std::ranges::move(expand_hosts(pattern), std::back_inserter(list));
      } catch (const Error& error) {
        hosts.fail(role, error.what());
      }
    }
    if (list.empty()) hosts.fail(role, fmt::format("'{}' needs at least one host", role));
  }
}

void check_placement(const StrictTable& cluster, const Facility& facility) {
  for (size_t i = 0; i < kPlacedRoles.size(); ++i) {
    const std::string role(kPlacedRoles[i]);
    const auto placed = [&](const Instrument& instrument) {
      return facility.hosts.contains(address_in(instrument.name, role));
    };
    if (role != "archiver" && !facility.hosts.contains(role) &&
        (i < kSharedRoles || !std::ranges::all_of(facility.instruments, placed))) {
      cluster.fail("hosts", fmt::format("[cluster.hosts] must say where '{}' runs", role));
    }
  }
  const std::vector<std::string> hosts = facility.host_names();
  if (std::ranges::any_of(hosts, shell::is_loopback) &&
      !std::ranges::all_of(hosts, shell::is_loopback)) {
    cluster.fail("hosts", "a loopback address is among the hosts, and the others cannot reach it");
  }
  if (facility.credentials.empty()) {
    cluster.fail("hosts",
                 "hosts talk only through TLS, so [cluster] needs credentials = \"DIRECTORY\"; "
                 "`halvard init` then fills that directory");
  }
  if (facility.first_port + (facility.instruments.size() + 1) * kPortsPerBlock > 65536) {
    cluster.fail(
        "first_port",
        fmt::format("each instrument needs {} ports, and they would pass 65535", kPortsPerBlock));
  }
}

void add_instrument(const toml::table& table, Facility& facility) {
  Instrument instrument = load_instrument(table);
  if (std::ranges::count(facility.instruments, instrument.name, &Instrument::name) > 0) {
    fail_at(table, fmt::format("two instruments are named '{}'", instrument.name));
  }
  const ProcessCounts& counts = instrument.processes;
  for (const auto& [role, count] : {std::pair{"ingest", counts.ingests},
                                    {"root", counts.roots},
                                    {"merger", counts.mergers},
                                    {"node", counts.nodes}}) {
    if (count > most_of(role)) {
      fail_at(table, fmt::format("an instrument has at most {} {}s", most_of(role), role));
    }
  }
  if (const toml::node* hosts = table.get("hosts")) {
    if (!hosts->is_table()) fail_at(*hosts, "'hosts' must be a table of roles");
    load_hosts(*hosts->as_table(), kPlacedRoles.subspan(kSharedRoles), instrument.name, facility);
  }
  facility.instruments.push_back(std::move(instrument));
}

}  // namespace

std::vector<std::string> expand_hosts(std::string_view pattern) {
  const size_t open = pattern.find('[');
  if (open == std::string_view::npos) return {checked_host(std::string(pattern))};
  const size_t dash = pattern.find('-', open);
  const size_t close = pattern.find(']', dash);
  const size_t digits = dash - open - 1;
  const auto first = parse_number<size_t>(pattern.substr(open + 1, digits));
  const auto last = close == std::string_view::npos
                        ? std::nullopt
                        : parse_number<size_t>(pattern.substr(dash + 1, close - dash - 1));
  if (!first || !last || *last < *first || *last - *first >= kMaxHostsInRange) {
    throw Error("'{}' needs a rising range of at most {} hosts, such as rack[01-40]", pattern,
                kMaxHostsInRange);
  }
  std::vector<std::string> names;
  for (size_t step = 0; step <= *last - *first; ++step) {
    names.push_back(checked_host(fmt::format("{}{:0{}}{}", pattern.substr(0, open), *first + step,
                                             digits, pattern.substr(close + 1))));
  }
  return names;
}

Facility load_facility(const toml::table& file) {
  const StrictTable top(file, {"cluster", "instrument", "client"});
  const StrictTable cluster(top.table("cluster"),
                            {"logs", "archivers", "gateways", "log_limit_gb", "archive_limit_gb",
                             "hosts", "first_port", "credentials"});
  Facility facility;
  facility.logs = cluster.count("logs", 3, most_of("log"), facility.logs);
  facility.archivers_asked =
      cluster.count("archivers", 0, most_of("archiver"), facility.archivers_asked);
  facility.gateways = cluster.count("gateways", 1, most_of("gateway"), facility.gateways);
  for (const auto& [key, bytes] : {std::pair{"log_limit_gb", &facility.log_limit_bytes},
                                   {"archive_limit_gb", &facility.archive_limit_bytes}}) {
    if (cluster.has(key))
      *bytes = static_cast<uint64_t>(1e9 * cluster.number(key, kLeastLimitGb, 1e9));
  }
  if (cluster.has("credentials")) facility.credentials = cluster.path("credentials");
  load_hosts(cluster.table("hosts"), kPlacedRoles, {}, facility);

  for (const toml::table* table : top.tables("instrument")) add_instrument(*table, facility);
  if (facility.instruments.empty()) top.fail("instrument", "the file has no [[instrument]]");

  facility.first_port = static_cast<uint16_t>(
      cluster.count("first_port", 1024, 65535, facility.hosts.empty() ? 0 : kDefaultFirstPort));
  if (!facility.hosts.empty()) {
    check_placement(top.has("cluster") ? cluster : top, facility);
  } else if (facility.first_port != 0) {
    cluster.fail("first_port", "'first_port' goes with [cluster.hosts]");
  }
  facility.archivers = count_archivers(facility);
  return facility;
}

Facility load_facility(const std::filesystem::path& file) {
  return load_facility(parse_toml_file(file));
}

std::string to_toml(const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings |
                                          toml::format_flags::allow_multi_line_strings)
       << '\n';
  return std::move(text).str();
}

}  // namespace halvard::cluster
