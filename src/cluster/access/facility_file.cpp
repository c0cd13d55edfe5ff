#include "cluster/access/facility_file.hpp"

#include <boost/algorithm/string/case_conv.hpp>

#include <algorithm>
#include <sstream>

#include "base/error.hpp"
#include "base/parse_number.hpp"
#include "cluster/access/sign_on_settings.hpp"
#include "cluster/facility/archive_plan.hpp"
#include "cluster/placement/placement.hpp"
#include "cluster/placement/places.hpp"
#include "cluster/placement/role_groups.hpp"
#include "model/instrument/after_export.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/names.hpp"
#include "model/instrument/strict_table.hpp"
#include "platform/network.hpp"

namespace halvard::cluster {
namespace {

constexpr uint32_t kDefaultFirstPort = 7000;
constexpr size_t kMaxHostsInRange = 4096;
/// Files are named after hosts, with a suffix.
constexpr size_t kMaxHostLength = 240;
constexpr Duration kLeastReplaceAfter = 10s;
constexpr Duration kMostReplaceAfter = std::chrono::days(365);
constexpr double kLeastLimitGb = 0.03;
constexpr uint32_t kLeastTermEntries = 64;
/// Every role but the workers and the exporters, which run where their node or root does.
constexpr std::span<const std::string_view> kPlacedRoles(kRoles.data(), kRoles.size() - 2);

std::string checked_host(std::string name) {
  const auto allowed = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-' || c == '.'; };
  if (name.size() > kMaxHostLength)
    throw Error("a host's name has at most {} characters, and '{:.40}...' has more", kMaxHostLength,
                name);
  if (name.empty() || name[0] == '-' || name[0] == '.' || !std::ranges::all_of(name, allowed)) {
    throw Error("'{}' is not a host name or an IPv4 address", name);
  }
  return name;
}

/// `key` of `table` is a pattern, or a list of them.
std::vector<std::string> load_host_list(const toml::table& table, const StrictTable& strict,
                                        std::string_view key) {
  std::vector<std::string> list;
  for (const std::string& pattern :
       table[key].is_string() ? std::vector{strict.text(key)} : strict.texts(key)) {
    try {
      std::ranges::move(expand_hosts(pattern), std::back_inserter(list));
    } catch (const Error& error) {
      strict.fail(key, error.what());
    }
  }
  if (list.empty()) strict.fail(key, fmt::format("'{}' needs at least one host", key));
  return list;
}

StrictTable with_any_keys(const toml::table& table) {
  std::vector<std::string_view> keys;
  for (const auto& [key, value] : table) keys.push_back(key.str());
  return {table, keys};
}

void load_hosts(const toml::table& table, std::span<const std::string_view> roles,
                std::string_view instrument, Facility& facility) {
  const StrictTable hosts(table, {roles.begin(), roles.end()});
  for (const std::string_view role : roles) {
    if (!hosts.has(role)) continue;
    facility.hosts[instrument.empty() ? std::string(role) : address_in(instrument, role)] =
        load_host_list(table, hosts, role);
  }
}

void load_pool(const toml::table& table, const StrictTable& cluster, Facility& facility) {
  facility.pool = load_host_list(table, cluster, "hosts");
  std::ranges::sort(facility.pool);
  if (const auto twice = std::ranges::adjacent_find(facility.pool); twice != facility.pool.end()) {
    cluster.fail("hosts", fmt::format("'{}' is listed twice", *twice));
  }
  if (facility.pool.size() > most_of("log")) {
    cluster.fail("hosts", fmt::format("a cluster has at most {} hosts", most_of("log")));
  }
  for (const char* key : {"logs", "archivers"}) {
    if (!cluster.has(key)) continue;
    cluster.fail(key, fmt::format("each of the 'hosts' has a log node and an archiver, so leave "
                                  "'{}' out",
                                  key));
  }
}

/// A rack may name hosts that have left.
void load_racks(const StrictTable& cluster, Facility& facility) {
  const toml::table& table = cluster.table("racks");
  const StrictTable racks = with_any_keys(table);
  for (const auto& [rack, value] : table) {
    for (const std::string& host : load_host_list(table, racks, rack.str())) {
      const auto [placed, is_new] = facility.racks.emplace(host, rack.str());
      if (is_new) continue;
      racks.fail(rack.str(), fmt::format("'{}' is already in the rack '{}'", host, placed->second));
    }
  }
  for (const std::string& host : facility.host_names()) {
    if (table.empty() || facility.racks.contains(host)) continue;
    cluster.fail("racks", fmt::format("'{}' is in no rack", host));
  }
}

/// As a browser writes it in `Origin`.
std::string checked_origin(const std::string& url) {
  std::string origin = boost::to_lower_copy(url);
  if (origin.ends_with('/')) origin.pop_back();
  const bool secure = origin.starts_with("https://");
  if (!secure && !origin.starts_with("http://"))
    throw Error("'{}' does not begin with https://", url);
  const size_t name_at = origin.find("//") + 2;
  if (origin.find('/', name_at) != std::string::npos)
    throw Error("'{}' has a path, and gateways are served only from a site's root", url);
  const size_t colon = std::min(origin.find(':', name_at), origin.size());
  checked_host(origin.substr(name_at, colon - name_at));
  if (colon == origin.size()) return origin;
  const auto port = parse_number<uint16_t>(std::string_view(origin).substr(colon + 1));
  if (!port) throw Error("'{}' has no port number after its colon", url);
  return *port == (secure ? 443 : 80) ? origin.substr(0, colon) : origin;
}

void load_aliases(const StrictTable& cluster, Facility& facility) {
  for (const std::string& url : cluster.texts("gateway_aliases")) {
    try {
      facility.gateway_aliases.push_back(checked_origin(url));
    } catch (const Error& error) {
      cluster.fail("gateway_aliases", error.what());
    }
  }
  if (!cluster.has("gateway_certificate") && !cluster.has("gateway_key")) return;
  facility.gateway_certificate = cluster.path("gateway_certificate");
  facility.gateway_key = cluster.path("gateway_key");
  const std::vector<std::string> names = alias_names(facility);
  if (names.empty() || std::ranges::find_first_of(names, facility.host_names()) != names.end()) {
    cluster.fail("gateway_certificate",
                 "it is shown under the names in 'gateway_aliases'. Give at least one, and none "
                 "that is a host's, where clients expect the cluster's own certificate");
  }
}

/// A `client.toml` says where the processes have come to be.
Places load_places(const toml::table& file) {
  const toml::table* stored = file["client"]["places"].as_table();
  if (stored == nullptr) return {};
  const StrictTable table = with_any_keys(*stored);
  Places places;
  for (const auto& [key, value] : *stored) places[std::string(key.str())] = table.texts(key.str());
  return places;
}

void check_placement(const StrictTable& cluster, const Facility& facility) {
  for (size_t i = 0; i < kPlacedRoles.size() && facility.pool.empty(); ++i) {
    const std::string role(kPlacedRoles[i]);
    const auto placed = [&](const Instrument& instrument) {
      return (role == "merger" && instrument.processes.mergers == 0) ||
             facility.hosts.contains(address_in(instrument.name, role));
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
  if (facility.first_port + (facility.numbers_used() + 1) * kPortsPerBlock > 65536) {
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
  if (const uint32_t most = most_of("merger") - ports_of("exporter");
      counts.exporters > 0 && counts.mergers > most) {
    fail_at(table, fmt::format("an instrument with exporters has at most {} mergers", most));
  }
  if (const toml::node* hosts = table.get("hosts")) {
    if (!facility.pool.empty()) {
      fail_at(*hosts,
              "an instrument has its own 'hosts' only beside a [cluster.hosts] table of roles");
    }
    if (!hosts->is_table()) fail_at(*hosts, "'hosts' must be a table of roles");
    load_hosts(*hosts->as_table(), kPlacedRoles.subspan(kSharedRoles), instrument.name, facility);
  }
  const StrictTable keys = with_any_keys(table);
  if (keys.has("number")) {
    const uint32_t least = facility.instruments.empty() ? 0 : facility.numbers_used();
    facility.numbers[instrument.name] =
        keys.count("number", least, std::max(least, 65536 / kPortsPerBlock));
  }
  facility.retention[instrument.name] = load_retention_rule(keys);
  if (std::vector<std::string> command = load_after_export(keys); !command.empty())
    facility.after_export[instrument.name] = std::move(command);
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
  const StrictTable cluster(
      top.table("cluster"),
      {"logs", "archivers", "gateways", "log_limit_gb", "archive_limit_gb", "archive_term_entries",
       "hosts", "racks", "first_port", "credentials", "replace_after_s", "gateway_aliases",
       "gateway_certificate", "gateway_key", "sign_on", "piece_copies"});
  Facility facility;
  facility.logs = cluster.count("logs", 3, most_of("log"), facility.logs);
  facility.archivers_asked =
      cluster.count("archivers", 0, most_of("archiver"), facility.archivers_asked);
  for (const auto& [key, bytes] : {std::pair{"log_limit_gb", &facility.log_limit_bytes},
                                   {"archive_limit_gb", &facility.archive_limit_bytes}}) {
    if (cluster.has(key))
      *bytes = static_cast<uint64_t>(1e9 * cluster.number(key, kLeastLimitGb, 1e9));
  }
  facility.archive_term_entries = cluster.count("archive_term_entries", kLeastTermEntries,
                                                UINT32_MAX, facility.archive_term_entries);
  // Three copies let a paused keeper pass without the wait of a hedge, and let the last second's
  // events outlive two lost disks. They take half as much again of every port and log, so choose
  // them only where those have ample room. See journal/two-copies.md.
  facility.piece_copies =
      cluster.count("piece_copies", pieces::kQuorum, pieces::kCopies, facility.piece_copies);
  facility.replace_after = 1s * cluster.integer("replace_after_s", 0, kMostReplaceAfter / 1s,
                                                facility.replace_after / 1s);
  if (facility.replace_after != Duration() && facility.replace_after < kLeastReplaceAfter) {
    cluster.fail("replace_after_s",
                 fmt::format("'replace_after_s' is at least {}, or 0 to replace no host",
                             kLeastReplaceAfter / 1s));
  }
  if (cluster.has("credentials")) facility.credentials = cluster.path("credentials");
  if (cluster.has("hosts") && !file["cluster"]["hosts"].is_table()) {
    load_pool(top.table("cluster"), cluster, facility);
  } else {
    load_hosts(cluster.table("hosts"), kPlacedRoles, {}, facility);
  }

  for (const toml::table* table : top.tables("instrument")) add_instrument(*table, facility);
  if (facility.instruments.empty()) top.fail("instrument", "the file has no [[instrument]]");

  if (!facility.pool.empty()) {
    // A pair for every two instruments.
    const auto wanted = facility.numbers_used() / 2 * 2;
    facility.gateways = std::clamp(wanted, facility.gateways, most_of("gateway"));
  }
  facility.gateways = cluster.count("gateways", 1, most_of("gateway"), facility.gateways);

  const bool named = !facility.hosts.empty() || !facility.pool.empty();
  facility.first_port = static_cast<uint16_t>(
      cluster.count("first_port", 1024, 65535, named ? kDefaultFirstPort : 0));
  if (named) {
    check_placement(top.has("cluster") ? cluster : top, facility);
  } else if (facility.first_port != 0) {
    cluster.fail("first_port", "'first_port' goes with 'hosts'");
  }
  load_racks(cluster, facility);
  load_aliases(cluster, facility);
  if (cluster.has("sign_on")) facility.sign_on = load_sign_on(cluster.table("sign_on"));
  if (named && facility.pool.empty()) part_listed_roles(facility);
  const Places places = load_places(file);
  facility.has_two_copies = file.contains("client") ? places.contains(kTwoCopies)
                                                    : facility.piece_copies == pieces::kQuorum;
  if (!facility.pool.empty()) {
    put_places(facility, places.empty() ? next_places(facility, {}) : places);
  } else if (places.contains("archiver")) {
    put_archivers(facility, places);
  } else {
    facility.archivers = count_archivers(facility);
    if (named) check_ports(facility);
  }
  keep_drained_nodes(facility, places);
  return facility;
}

Facility load_facility(const std::filesystem::path& file) {
  return load_facility(parse_toml_file(file));
}

std::string to_toml(const toml::table& table) {
  std::ostringstream text;
  // The library's strings of several lines lose a leading newline when they are read back.
  text << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  return std::move(text).str();
}

}  // namespace halvard::cluster
