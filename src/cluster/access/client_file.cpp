#include "cluster/access/client_file.hpp"

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "cluster/access/credentials.hpp"
#include "cluster/access/descriptions.hpp"
#include "cluster/access/facility_file.hpp"
#include "cluster/access/former_instruments.hpp"
#include "cluster/access/label.hpp"
#include "cluster/access/newer_keys.hpp"
#include "cluster/access/spare_files.hpp"
#include "cluster/placement/places.hpp"
#include "model/instrument/strict_table.hpp"

namespace halvard::cluster {
namespace {

constexpr int64_t kFormat = 1;

toml::table client_table(const Cluster& cluster) {
  toml::array gateways;
  for (const std::string& url : cluster.gateway_urls()) gateways.push_back(url);
  toml::table ingests;
  toml::table sockets;
  for (const Instrument& instrument : cluster.facility.instruments) {
    toml::array ports;
    toml::array paths;
    for (const Address& ingest : cluster.facility.addresses("ingest", instrument.name)) {
      const shell::Route route = cluster.route(ingest).value_or(shell::Route());
      ports.push_back(fmt::format("{}:{}", route.host, route.port));
      if (!route.socket.empty()) paths.push_back(route.socket.string());
    }
    if (paths.size() == ports.size()) sockets.insert(instrument.name, std::move(paths));
    ingests.insert(instrument.name, std::move(ports));
  }
  toml::table ports;
  for (const auto& [address, port] : cluster.ports) ports.insert(address, int64_t{port});

  toml::table client{{"format", kFormat},
                     {"token", cluster.credentials.token},
                     {"authority", cluster.credentials.authority},
                     {"gateways", gateways},
                     {"ingests", ingests},
                     {"sockets", sockets},
                     {"ports", ports}};
  toml::table sensors;
  for (const auto& [instrument, parts] : cluster.filed_sensors) {
    toml::table keys;
    for (const auto& [name, part] : parts) keys.insert(name, part.keys);
    sensors.insert(instrument, std::move(keys));
  }
  if (!sensors.empty()) client.insert("sensors", std::move(sensors));
  if (cluster.credentials.member()) {
    client.insert("certificate", cluster.credentials.certificate.string());
    client.insert("key", cluster.credentials.key.string());
    client.insert("data", cluster.data.string());
    client.insert("host", cluster.host);
  }
  return client;
}

/// A table by role gets lists with one entry for each etcd member and log node.
void write_places(const Facility& facility, toml::table& description) {
  toml::table places;
  for (const auto& [key, placed] : places_of(facility)) {
    const bool in_table = facility.pool.empty() && (key == "etcd" || key == "log");
    toml::array hosts;
    for (const std::string& host : in_table ? facility.hosts.at(key) : placed) {
      hosts.push_back(host);
    }
    (in_table ? *description["cluster"]["hosts"].as_table() : places)
        .insert_or_assign(key, std::move(hosts));
  }
  if (!places.empty()) description["client"].as_table()->insert("places", std::move(places));
}

/// Reads what a host's data directory adds to its `client.toml`.
void read_data_directory(const toml::table& table, Cluster& cluster) {
  std::error_code absent;
  // In a copy of a data directory, the file still names the original.
  const std::filesystem::path beside =
      std::filesystem::weakly_canonical(cluster.file).parent_path();
  if (std::filesystem::is_directory(beside / "instruments", absent)) cluster.data = beside;
  if (!std::filesystem::is_directory(cluster.data, absent)) return;
  const std::optional<Label> label = read_label(cluster.data);
  cluster.identity = label ? label->cluster : first_identity(cluster.credentials);
  cluster.descriptions = description_digests(table);
  cluster.facility.former = read_former_instruments(cluster.data, cluster.facility);
}

}  // namespace

uint64_t first_identity(const shell::Credentials& credentials) {
  return checksum(Bytes::copy_of(credentials.authority).span());
}

toml::table parse_client_file(const std::filesystem::path& file) {
  toml::table table = parse_toml_file(file);
  put_newer_keys_back(table);
  return table;
}

Cluster read_client_file(const toml::table& table, const std::filesystem::path& file) {
  Cluster cluster{.file = file, .facility = load_facility(table)};
  const toml::table* found = table["client"].as_table();
  if (found == nullptr) {
    if (cluster.facility.hosts.empty()) {
      throw Error(
          "{} is a facility file; name the client.toml that `halvard up` wrote in its data "
          "directory",
          file.string());
    }
    cluster.credentials = load_credentials(cluster.facility.credentials, kOperator);
    return cluster;
  }
  const StrictTable client(
      *found, {"format", "token", "authority", "gateways", "ingests", "sockets", "ports",
               "certificate", "key", "data", "host", "places", "sensors"});
  client.integer("format", kFormat, kFormat);
  cluster.credentials = {client.text("authority"), client.text("certificate", ""),
                         client.text("key", ""), client.text("token", "")};
  cluster.data = client.text("data", "");
  cluster.host = client.text("host", "");
  for (const auto& [address, port] : client.table("ports")) {
    cluster.ports[Address(address.str())] = port.value_or(uint16_t{0});
  }
  for (const auto& [instrument, parts] : client.table("sensors")) {
    if (!parts.is_table()) fail_at(parts, "this must be a table");
    for (const auto& [name, keys] : *parts.as_table()) {
      cluster.filed_sensors[std::string(instrument.str())][std::string(name.str())].keys =
          keys.value_or("");
    }
  }
  if (!cluster.data.empty()) read_data_directory(table, cluster);
  return cluster;
}

void write_client_file(const Cluster& cluster, toml::table description) {
  description.insert_or_assign("client", client_table(cluster));
  write_places(cluster.facility, description);
  set_newer_keys_apart(description, cluster.facility);
  write_despite_full_disk(
      cluster.file, "# Written by halvard. It holds a secret token.\n\n" + to_toml(description));
}

}  // namespace halvard::cluster
