#include "ops/supervisor/data_directory.hpp"

#include <netdb.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>
#include <set>

#include "base/error.hpp"
#include "cluster/access/client_file.hpp"
#include "cluster/access/credentials.hpp"
#include "cluster/access/descriptions.hpp"
#include "cluster/access/facility_file.hpp"
#include "cluster/access/former_instruments.hpp"
#include "cluster/access/label.hpp"
#include "cluster/access/level_record.hpp"
#include "cluster/access/spare_files.hpp"
#include "cluster/access/token_suspension.hpp"
#include "cluster/facility/archive_plan.hpp"
#include "cluster/placement/placement.hpp"
#include "model/instrument/filed_parts.hpp"
#include "model/instrument/kept_tables.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/makeup.hpp"
#include "model/instrument/parts.hpp"
#include "model/instrument/reach.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/strict_table.hpp"
#include "model/instrument/validate.hpp"
#include "ops/supervisor/dropped_hosts.hpp"
#include "ops/supervisor/first_descriptions.hpp"
#include "ops/supervisor/guessing.hpp"
#include "ops/supervisor/host_level.hpp"
#include "platform/files.hpp"
#include "platform/local_port.hpp"
#include "platform/sockets.hpp"
#include "platform/tls.hpp"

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

/// A directory that has been a host's stays that host's, so a start needs no name server.
std::string choose_host(const Facility& facility, const std::string& asked,
                        const std::string& earlier) {
  std::vector<std::string> hosts = facility.host_names();
  if (!asked.empty()) {
    if (std::ranges::count(hosts, asked) > 0) return asked;
    throw Error("the facility file does not name the host '{}'", asked);
  }
  if (std::ranges::count(hosts, earlier) > 0) return earlier;
  std::erase_if(hosts, std::not_fn(is_this_machine));
  if (hosts.size() == 1) return hosts.front();
  throw Error("{} of the facility file's hosts are this machine; say which to run with --host",
              hosts.size());
}

bool is_free(uint16_t port, const Process& process) {
  try {
    if (process.role == "gateway") {
      boost::asio::io_context io;
      const shell::HeldPortListener trial(io, {boost::asio::ip::make_address(kLocalHost), port});
    } else {
      shell::listen_on_port(std::string(kLocalHost), port);
    }
    return true;
  } catch (const std::runtime_error&) {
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
    if (process.role != "gateway" && process.role != "ingest" && process.role != "log") continue;
    const Address address = process.address();
    uint16_t port = earlier.contains(address) ? earlier.at(address) : 0;
    const bool available = port != 0 && reserve_port(port) && is_free(port, process);
    if (!available && !cluster.pid_of(address)) port = 0;
    for (int tries = 0; port == 0; ++tries) {
      if (tries == 1000) throw Error("there is no free port on {}", kLocalHost);
      port = any_port(random);
      if (!taken.insert(port).second || !reserve_port(port) || !is_free(port, process)) port = 0;
    }
    cluster.ports[address] = port;
  }
}

/// Sources and firewalls know an instrument's ports. And a new name in an old one's place is more
/// likely a slip than a new instrument.
std::optional<std::string> check_numbers(const Facility& before, const Facility& now) {
  for (const Instrument& old : before.instruments) {
    const uint32_t number = before.number_of(old.name);
    const bool stays = std::ranges::count(now.instruments, old.name, &Instrument::name) > 0;
    if (stays && now.first_port != 0 && now.number_of(old.name) != number) {
      return fmt::format(
          "'{}' would get other ports, since its place in the file has changed. Keep the order, "
          "and give it `number = {}`",
          old.name, number);
    }
    for (const Instrument& one : now.instruments) {
      if (stays || now.number_of(one.name) != number ||
          std::ranges::count(before.instruments, one.name, &Instrument::name) > 0) {
        continue;
      }
      return fmt::format(
          "'{}' stands where '{}' stood, and an instrument cannot be renamed. To have a new one in "
          "its place, take the old one out first",
          one.name, old.name);
    }
  }
  return std::nullopt;
}

void check_same_cluster(const Cluster& earlier, const Cluster& cluster) {
  const auto refuse = [&](const std::string& cause) {
    throw Error("{} cannot be resumed: {}", cluster.data.string(), cause);
  };
  if (earlier.facility.first_port != cluster.facility.first_port) {
    refuse("'first_port', and whether hosts are named at all, cannot change");
  }
  if (const auto cause = check_numbers(earlier.facility, cluster.facility)) refuse(*cause);
  if (earlier.host != cluster.host) refuse("it belongs to the host " + earlier.host);
  Facility placed = cluster.facility;
  keep_places(placed, places_of(earlier.facility));
  const bool asks_fewer =
      placed.pool.empty() && count_archivers(placed) < count_archivers(earlier.facility);
  if (placed.logs < earlier.facility.logs || asks_fewer) {
    refuse(
        fmt::format("saved events may be on any of its {} log nodes and {} archivers, so there "
                    "cannot be fewer",
                    earlier.facility.logs, earlier.facility.archivers));
  }
}

/// Whether the cluster has recorded under this description. A host with an empty disk must ask.
bool has_data(const Cluster& cluster, const toml::table& instrument) {
  if (const std::optional<bool> same = keeps_same_banks(instrument, cluster.data)) return *same;
  const std::string name = instrument["name"].value_or("");
  const uint64_t digest = description_digest(instrument);
  return std::ranges::any_of(ask_other_hosts(cluster), [&](const auto& answer) {
    const auto& digests = answer.second.descriptions;
    return digests.contains(name) && digests.at(name) == digest;
  });
}

/// For the instruments that this host does not keep yet.
void fetch_first_descriptions(const Cluster& cluster, const toml::table& facility,
                              const std::function<const HostRecords&()>& others) {
  for (const toml::node& node : *facility["instrument"].as_array()) {
    const std::string name = (*node.as_table())["name"].value_or("");
    if (!keeps_description(cluster.data, name))
      fetch_first_description(cluster, *node.as_table(), without_guesses(others()));
  }
}

/// The axes of an instrument that is stored already are judged by what an edit changes, since
/// releases took descriptions that a new cluster may not have.
void check_new_instruments(const Cluster& cluster, const toml::table& facility) {
  for (const toml::node& node : *facility["instrument"].as_array()) {
    const toml::table& table = *node.as_table();
    if (keeps_description(cluster.data, table["name"].value_or(""))) continue;
    const Instrument first = load_instrument(table).under(0);
    auto cause = check_new_description(first);
    if (const Level level = read_level(cluster.data).level; !cause && level != 0) {
      cause = check_level_for(parts_of(table), level);
      for (const HistogramSpec& spec : first.settings.histograms)
        cause = cause ? cause : check_level_for(spec, level);
    }
    if (cause && !has_data(cluster, table)) throw Error("{}", *cause);
  }
}

/// The program of level 3 may be gone back to until the level is raised, and must read every table.
/// `kept` has the paths of the copies of the `filed` instrument's tables.
void check_level_of_tables(const Instrument& filed, const Instrument& kept,
                           const std::function<Level()>& level) {
  const std::vector<std::string> copies = pixel_tables_of(kept);
  for (size_t index = 0; index < copies.size(); ++index) {
    if (rules_of(copies[index]) <= TableRules::kVersion3 || level() >= kLevel4) continue;
    throw Error(
        "{}: a line break within quotes needs format level {}; take it out, or run `halvard level "
        "--raise`",
        pixel_tables_of(filed).at(index), kLevel4);
  }
}

/// So that a new host's archiver never says that it is complete without them.
void learn_all_former(const Cluster& cluster, uint64_t identity, const HostRecords& others) {
  for (const auto& [host, record] : others) {
    try {
      if (record.cluster == identity) learn_former_instruments(cluster, host, record);
    } catch (const Error& error) {
      // The hosts go on comparing their records, and report it if it lasts.
      spdlog::warn("{}", error.what());
    }
  }
}

/// The record that this start carries on from: the directory's own, or else the other hosts'.
HostRecord find_basis(const Cluster& cluster, const std::optional<Cluster>& earlier,
                      uint64_t identity, const HostRecords& others) {
  HostRecord own =
      earlier ? record_of(*earlier) : HostRecord{.places = places_of(cluster.facility)};
  own.cluster = identity;
  return prevailing(others, cluster.facility).value_or(own);
}

/// A change that is taken back may have saved events meanwhile, whose records name its log nodes
/// and have as many stripes. So those stay, as they do when a host leaves, and the other hosts
/// follow.
void keep_log_nodes(Facility& facility, uint32_t logs) {
  if (facility.pool.empty() || facility.logs >= logs) return;
  Places places = places_of(facility);
  places["log"].resize(logs);
  keep_places(facility, places);
}

bool is_of_bank_or_monitor(const std::string& part) {
  const std::string_view list = PartName(part).kind->list;
  return list == "bank" || list == "monitor";
}

/// Writes the host's label and its `client.toml`, which then says where each process is. The host
/// has worked with so many `logs`.
Cluster put_in_force(Cluster cluster, toml::table description, const HostRecord& basis,
                     uint32_t logs) {
  keep_places(cluster.facility, basis.places);
  keep_log_nodes(cluster.facility, logs);
  const Places places = places_of(cluster.facility);
  if (basis.agreed) note_agreed_places(cluster, basis.agreed);
  // The label comes first, since processes read it again when the file changes.
  write_label(cluster.data,
              {basis.cluster, cluster.host, basis.changes + (places == basis.places ? 0 : 1)});
  write_client_file(cluster, std::move(description));
  if (!basis.agreed) note_agreed_places(cluster, std::nullopt);
  if (cluster.facility.first_port != 0)
    stock_spare_files(cluster.data, fs::file_size(cluster.file));
  return load_cluster(cluster.file);
}

/// For a host that has just found its cluster, and whose disks were of `own_identity`. Nothing
/// older need be able to run in one that is new.
LevelRecord first_level(const Cluster& cluster, uint64_t own_identity, const HostRecords& others) {
  const auto belongs = [&](const auto& one) { return one.second.cluster == cluster.identity; };
  if (own_identity == cluster.identity || std::ranges::any_of(others, belongs))
    return highest_level(cluster, others);
  // Tests of a raise need a cluster that is as an upgrade leaves it.
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing sets it
  if (std::getenv("HALVARD_BEGIN_UNRAISED") != nullptr) return {program_levels().oldest};
  return {program_levels().newest};
}

/// Those of a file alone are for the newest level, which the cluster may not have.
Places founding_places(Cluster cluster, const HostRecord& basis, uint64_t own_identity,
                       const HostRecords& others) {
  cluster.identity = basis.cluster;
  if (first_level(cluster, own_identity, others).level >= kLevel4) return basis.places;
  Places places = basis.places;
  places.erase(kTwoCopies);
  keep_places(cluster.facility, places);
  return places_of(cluster.facility);
}

/// What a file is applied to. A change that was this host's alone must move nothing once it is
/// taken back, or the others would take it for theirs, and abandon the disks that it had moved.
HostRecord basis_for_file(const Facility& facility, HostRecord record) {
  if (record.agreed && takes_back(facility, record.agreed->places, record.places)) {
    record.places = record.agreed->places;
    record.changes = record.agreed->changes;
    record.agreed.reset();
  }
  if (!record.agreed && !places_fit(facility, record.places))
    record.agreed = AgreedPlaces{record.places, record.changes};
  return record;
}

}  // namespace

bool reserve_port(uint16_t port) {
  static std::map<uint16_t, shell::Descriptor> reserved;
  if (reserved.contains(port)) return true;
  shell::Descriptor claim = shell::claim_name(fmt::format("halvard-port-{}", port));
  if (!claim) return false;
  reserved[port] = std::move(claim);
  return true;
}

PreparedDirectory prepare_data_directory(const fs::path& facility_file, const fs::path& data,
                                         const std::string& host,
                                         std::optional<HostRecords> records) {
  toml::table description = parse_toml_file(facility_file);
  Cluster cluster{.file = data / kClientFile, .facility = load_facility(description), .data = data};
  std::optional<Cluster> earlier;
  if (fs::exists(cluster.file)) earlier = load_cluster(cluster.file);
  cluster.host = choose_host(cluster.facility, host, earlier ? earlier->host : "");

  fs::path credentials = cluster.facility.credentials;
  if (credentials.empty()) {
    credentials = data / "credentials";
    issue_credentials(credentials, {cluster.host}, alias_names(cluster.facility));
  }
  cluster.credentials = load_credentials(credentials, cluster.host);
  shell::make_private_directory(cluster.address_directory());
  // A certificate that a gateway could not use is refused before any restarts for it.
  if (!cluster.facility.gateway_key.empty()) {
    shell::require_private(cluster.facility.gateway_key);
    shell::TlsContexts(cluster.network().credentials).https_server();
    // `client.toml` lies elsewhere than the file that these were relative to.
    toml::table& keys = *description["cluster"].as_table();
    keys.insert_or_assign("gateway_certificate",
                          fs::absolute(cluster.facility.gateway_certificate).string());
    keys.insert_or_assign("gateway_key", fs::absolute(cluster.facility.gateway_key).string());
  }

  if (is_guessing(cluster)) earlier.reset();
  if (earlier) {
    check_same_cluster(*earlier, cluster);
    if (const auto objection = objection_to_dropping(*earlier, cluster.facility))
      throw Error("{}", *objection);
  }
  const uint64_t identity = guess_identity(cluster, earlier.has_value());
  if (!earlier || (!read_label(data) && !has_disks(cluster))) {
    forget_guessed_descriptions(cluster);
    begin_guessing(cluster);
  }
  const auto others = [&]() -> const HostRecords& {
    if (records) return *records;
    // A host that guesses goes on asking. At a first start, each would otherwise ask all others.
    return records.emplace(is_guessing(cluster) ? ask_hosts(cluster, hosts_to_ask(cluster, {}))
                                                : ask_other_hosts(cluster));
  };
  // The level may have been raised while this host was off.
  const auto level = [&] { return highest_level(*earlier, others()).level; };
  if (earlier && cluster.facility.sign_on && !earlier->facility.sign_on &&
      read_level(data).level < kLevel4 && level() < kLevel4) {
    throw Error("[cluster.sign_on] needs format level {}; run `halvard level --raise`", kLevel4);
  }
  std::vector<std::string> problems;
  for (toml::node& node : *description["instrument"].as_array()) {
    toml::table& table = *node.as_table();
    std::ranges::move(
        keep_pixel_tables(table, data / "pixels", std::bind_front(has_data, std::cref(cluster))),
        std::back_inserter(problems));
    if (!earlier || read_level(data).level >= kLevel4) continue;
    const Instrument kept = load_instrument(table);
    check_level_of_tables(cluster.facility.instrument(kept.name), kept, level);
  }
  fetch_first_descriptions(cluster, description, others);
  check_new_instruments(cluster, description);
  std::vector<Edit> edits = keep_descriptions(description, data);
  for (const Edit& edit : edits) {
    for (const auto& [name, part] : edit.unlike_first) {
      const bool places_added = !edit.first.contains(name) && !part.table && !is_makeup_part(name);
      if (name.starts_with("sensor/") || name == "band" ||
          (places_added && is_of_bank_or_monitor(name)))
        cluster.filed_sensors[edit.instrument][name] = part;
    }
  }
  std::ranges::move(
      note_former_instruments(data, earlier ? &earlier->facility : nullptr, cluster.facility),
      std::back_inserter(problems));
  if (cluster.facility.first_port == 0) pick_ports(cluster, earlier.value_or(cluster).ports);
  const bool guessing = is_guessing(cluster);
  HostRecord basis =
      find_basis(cluster, earlier, identity, guessing ? without_guesses(others()) : HostRecords());
  if (guessing && without_guesses(others()).empty() && settles_guess(cluster, others())) {
    basis.cluster = founding_identity(cluster, others());
    basis.places = founding_places(cluster, basis, identity, others());
  }
  if (guessing) learn_all_former(cluster, basis.cluster, without_guesses(others()));
  cluster = put_in_force(cluster, std::move(description), basis_for_file(cluster.facility, basis),
                         earlier ? earlier->facility.logs : 0);
  if (guessing && settles_guess(cluster, others())) {
    // Or else it would vouch for the tokens of a cluster that has just been restored.
    const auto suspends = [](const auto& other) { return other.second.suspends_tokens; };
    if (std::ranges::any_of(without_guesses(others()), suspends)) suspend_tokens(data);
    raise_level(data, first_level(cluster, identity, others()));
    end_guessing(cluster);
  }
  return {std::move(cluster), problems, std::move(edits)};
}

Cluster apply_file_to(const Cluster& cluster, const HostRecord& record) {
  return adopt_places(cluster, basis_for_file(cluster.facility, record));
}

Cluster adopt_makeups(const Cluster& cluster, const std::string& instrument,
                      const std::vector<std::string>& texts) {
  toml::table description = parse_client_file(cluster.file);
  keep_makeups(description, cluster.data, instrument, texts);
  return put_in_force(cluster, std::move(description), record_of(cluster), cluster.facility.logs);
}

Cluster adopt_places(const Cluster& cluster, const HostRecord& record) {
  return put_in_force(cluster, parse_client_file(cluster.file), record, cluster.facility.logs);
}

}  // namespace halvard::cluster
