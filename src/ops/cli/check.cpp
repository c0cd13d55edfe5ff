#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "cluster/access/cluster.hpp"
#include "cluster/access/descriptions.hpp"
#include "cluster/placement/advice.hpp"
#include "cluster/placement/hosts_needed.hpp"
#include "cluster/placement/load_estimate.hpp"
#include "cluster/placement/placement.hpp"
#include "cluster/placement/places.hpp"
#include "model/instrument/kept_tables.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/strict_table.hpp"
#include "model/instrument/tzero.hpp"
#include "ops/cli/command.hpp"
#include "ops/supervisor/dropped_hosts.hpp"

namespace halvard::cli {
namespace {

constexpr double kSecondsPerDay = 24 * 3600;

struct CheckArguments {
  std::filesystem::path file;
  double rate = 40e6;
  std::filesystem::path cluster;
  double cores = cluster::HostSize().cores;
  double gbit = cluster::HostSize().network_bytes * 8e-9;
  double disk_mb = cluster::HostSize().disk_bytes / 1e6;
};

void print_load(const cluster::Facility& facility, double rate) {
  fmt::print("\nWith every instrument at {:g} M events/s, and without viewers, at most about:\n",
             rate / 1e6);
  fmt::print("{:20} {:>9} {:>10} {:>10} {:>10} {:>15}\n", "host", "processes", "in Gbit/s",
             "out Gbit/s", "log MB/s", "archive GB/day");
  const std::vector<cluster::Process> logs = facility.processes("log");
  double most_writes = 0;
  for (const auto& [host, load] : cluster::estimate_load(facility, rate)) {
    fmt::print("{:20} {:9} {:10.2f} {:10.2f} {:10.1f} {:15.0f}\n", host, load.processes,
               load.network_in * 8e-9, load.network_out * 8e-9, load.log_writes / 1e6,
               load.archive_writes * kSecondsPerDay / 1e9);
    const auto local = std::ranges::count(logs, host, &cluster::Process::host);
    if (local > 0)
      most_writes = std::max(most_writes, load.log_writes / static_cast<double>(local));
  }
  fmt::print("If the archive stops, the first log node fills in {:.0f} s.\n",
             static_cast<double>(facility.log_limit_bytes) / most_writes);
}

void print_hosts_needed(const cluster::Facility& facility, const CheckArguments& options) {
  const cluster::HostsNeeded needed = cluster::hosts_needed(
      facility, options.rate, {options.cores, options.gbit * 1e9 / 8, options.disk_mb * 1e6});
  fmt::print(
      "\nOn separate machines, that takes about {:.0f} cores, {:.1f} Gbit/s and {:.0f} MB/s of "
      "writes in all.\n",
      std::ceil(needed.used.cores), needed.used.network_bytes * 8e-9, needed.used.disk_bytes / 1e6);
  fmt::print(
      "It needs {} hosts of {:g} cores, {:g} Gbit/s and {:g} MB/s, {}. The file has {}.\n",
      needed.hosts, options.cores, options.gbit, options.disk_mb,
      needed.scarce.empty() ? "for three copies" : fmt::format("for their {}", needed.scarce),
      facility.host_names().size());
}

void print_source_ports(const cluster::Facility& facility) {
  const auto ports = [&](std::string_view role, std::string_view instrument = {}) {
    std::vector<cluster::Process> processes = facility.processes(role, instrument);
    processes.resize(std::min<size_t>(processes.size(), cluster::ports_of(role)));
    return fmt::format("{} to {}", facility.port_of(processes.front()),
                       facility.port_of(processes.back()));
  };
  std::vector<std::string> ingests;
  ingests.reserve(facility.instruments.size());
  for (const Instrument& instrument : facility.instruments) {
    ingests.push_back(fmt::format("{} for {}", ports("ingest", instrument.name), instrument.name));
  }
  fmt::print("Sources must reach their ingests: {}.\n", fmt::join(ingests, ", "));
  fmt::print("For speed, they must reach the log nodes too: {}.\n", ports("log"));
}

std::string describe_changes(const CheckArguments& options, const cluster::Facility& file,
                             const cluster::Cluster& running) {
  std::string text;
  if (running.descriptions.empty())
    throw Error("--cluster needs the client.toml in a host's data directory");
  if (const auto objection = cluster::objection_to_dropping(running, file))
    text += fmt::format("warning: a reload would be refused now: {}\n", *objection);
  const std::filesystem::path scratch =
      running.run_directory() / fmt::format("check-{}", ::getpid());
  const std::shared_ptr<void> remover(nullptr, [&scratch](void* /*none*/) {
    std::error_code ignored;
    std::filesystem::remove_all(scratch, ignored);
  });
  toml::table facility = parse_toml_file(options.file);
  for (toml::node& node : *facility["instrument"].as_array()) {
    toml::table& table = *node.as_table();
    const std::string name = table["name"].value_or("");
    if (!cluster::keeps_description(running.data, name)) {
      text += fmt::format("{}: it is new.\n", name);
      continue;
    }
    keep_pixel_tables(table, scratch, [&](const toml::table& kept) {
      return cluster::keeps_same_banks(kept, running.data).value_or(false);
    });
    const Parts changed = cluster::compare_description(table, running.data).unapplied();
    if (changed.empty())
      text += fmt::format("{}: a reload leaves its description as it is.\n", name);
    for (const auto& [part_name, part] : changed) {
      std::string keys = part.keys;
      keys.erase(keys.find_last_not_of('\n') + 1);
      std::ranges::replace(keys, '\n', ' ');
      text += fmt::format("{}: a reload {} {}{}{}\n", name, keys.empty() ? "clears" : "sets",
                          part_name, keys.empty() ? "" : " to ", keys);
    }
  }
  return text;
}

void warn_of_tzero(const Instrument& instrument) {
  for (const HistogramSpec& spec : instrument.settings.histograms) {
    if (const auto note = note_on_tzero(instrument, spec))
      return fmt::print("warning: {}: {}\n", instrument.name, *note);
  }
}

int check(const CheckArguments& options) {
  cluster::Facility facility = cluster::load_facility(options.file);
  std::optional<cluster::Cluster> running;
  if (!options.cluster.empty()) running = cluster::load_cluster(options.cluster);
  for (const Instrument& instrument : facility.instruments) {
    // One that is stored already is judged as a reload would judge it.
    if (!running || !cluster::keeps_description(running->data, instrument.name))
      check_pixel_files(instrument);
  }
  const std::string changes = running ? describe_changes(options, facility, *running) : "";
  fmt::print("{} is valid. Instruments: {}. Hosts: {}. Processes: {}.\n", options.file.string(),
             facility.instruments.size(), facility.host_names().size(),
             facility.processes().size());
  std::vector<std::string> present_warnings;
  if (running) {
    fmt::print("{}", changes);
    present_warnings = cluster::placement_warnings(running->facility);
    cluster::keep_places(facility, cluster::places_of(running->facility));
    while (const auto parted = cluster::with_etcd_parted(facility))
      cluster::put_places(facility, *parted);
  }
  if (facility.first_port != 0) {
    fmt::print("The hosts must reach each other on TCP ports {} to {}.\n", facility.first_port,
               facility.first_port + (facility.numbers_used() + 1) * cluster::kPortsPerBlock - 1);
    print_source_ports(facility);
  }
  for (const std::string& warning : cluster::placement_warnings(facility)) {
    fmt::print("warning: {}\n", warning);
    std::erase(present_warnings, warning);
  }
  for (const std::string& warning : present_warnings) {
    fmt::print("warning: until `halvard reload --all`, {}\n", warning);
  }
  for (const Instrument& instrument : facility.instruments) {
    if (!running || !cluster::keeps_description(running->data, instrument.name))
      warn_of_tzero(instrument);
  }
  print_load(facility, options.rate);
  print_hosts_needed(facility, options);
  return 0;
}

Action define_check(CLI::App& command) {
  auto options = std::make_shared<CheckArguments>();
  command.add_option("config", options->file, "The facility file")->required()->type_name("FILE");
  command.add_option("--rate", options->rate, "Events a second at each instrument (default: 40M)")
      ->transform(
          CLI::AsNumberWithUnit(std::map<std::string, double>{{"k", 1e3}, {"m", 1e6}, {"g", 1e9}}))
      ->check(CLI::Range(1.0, 1e12));
  command
      .add_option("--cluster", options->cluster,
                  "Go by this client.toml's places, and say what a reload would change")
      ->type_name("FILE");
  const auto add_size = [&command](const char* name, double& size, const char* help) {
    command.add_option(name, size, help)->capture_default_str()->check(CLI::Range(0.01, 1e6));
  };
  add_size("--host-cores", options->cores, "Each host's cores");
  add_size("--host-gbit", options->gbit, "Each host's network, in Gbit/s");
  add_size("--host-disk", options->disk_mb, "What each host's disks can write, in MB/s");
  return [options] { return check(*options); };
}

const Subcommand kCheck("check", "Check a facility file, and estimate the hosts that it needs",
                        define_check);

}  // namespace
}  // namespace halvard::cli
