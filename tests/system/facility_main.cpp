// The facility test in simulated time, for comparing designs. Its figures are not the machines'.

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "storage/pieces/messages.hpp"
#include "system/facility.hpp"
#include "system/host_load.hpp"

namespace halvard::system {
namespace {

using Fault = SimulatedFacility::Fault;

struct Arguments {
  SimulatedFacility::Options facility;
  size_t seconds = 30;
  size_t slow_hosts = 3;
  double alone_on_mb_s = 0;
  bool first_start = false;
  bool slow_leader = false;
  bool strike_leader = false;
  std::vector<std::string> faults{"pause", "cut", "power"};
  size_t fault_every_ms = 5017;
  bool verbose = false;

  Duration fault_every() const { return 1ms * fault_every_ms; }
  Duration fault_length() const { return std::min<Duration>(2s, fault_every() * 2 / 5); }
};

double milliseconds(int64_t nanoseconds) {
  return static_cast<double>(nanoseconds) / 1e6;
}

std::array<int64_t, 6> moments_of(const SimulatedFacility::Arrival& arrival) {
  const Stamps& stamps = arrival.frame.stamps;
  std::array moments{arrival.closed_ns, stamps.ingested_ns, stamps.read_ns,
                     stamps.folded_ns,  stamps.gathered_ns, arrival.arrived_ns};
  for (size_t i = 1; i < moments.size(); ++i) moments[i] = std::max(moments[i], moments[i - 1]);
  return moments;
}

void print_waits(const SimulatedFacility& facility, bool verbose) {
  const std::array names{"ingest", "read", "fold", "gather", "commit", "WHOLE"};
  std::array<std::vector<double>, names.size()> waits;
  for (const auto& [begin, arrival] : facility.arrivals()) {
    const auto moments = moments_of(arrival);
    std::vector<double> own;
    for (size_t i = 1; i < moments.size(); ++i)
      own.push_back(milliseconds(moments[i] - moments[i - 1]));
    own.push_back(milliseconds(moments.back() - moments.front()));
    for (size_t i = 0; i < own.size(); ++i) waits.at(i).push_back(own[i]);
    if (verbose && own.back() > 80) {
      fmt::print("window {}: {:.0f}\n", waits.back().size(), fmt::join(own, " "));
    }
  }
  for (size_t i = 0; i < names.size(); ++i) {
    std::vector<double>& sorted = waits.at(i);
    std::ranges::sort(sorted);
    fmt::print("  {:<8} p50 {:5.0f}  p90 {:5.0f}  p99 {:5.0f}  max {:5.0f} ms\n", names.at(i),
               sorted[sorted.size() / 2], sorted[sorted.size() * 9 / 10],
               sorted[sorted.size() * 99 / 100], sorted.back());
  }
}

void print_traffic(SimulatedFacility& facility, const Arguments& arguments) {
  std::map<MessageType, sim::Host::Traffic> by_type;
  sim::Host::Traffic all;
  for (const auto& [name, host] : facility.hosts()) {
    for (const auto& [type, traffic] : host.sent) {
      for (sim::Host::Traffic* sum : {&by_type[type], &all}) {
        sum->messages += traffic.messages;
        sum->bytes += traffic.bytes;
      }
    }
  }
  const size_t seconds = arguments.seconds;
  fmt::print("  hosts sent {} messages and {} MB a second, of which {:.1f} were fetched pieces\n",
             all.messages / seconds, all.bytes / seconds / 1'000'000,
             static_cast<double>(by_type[pieces::Fetched::kType].bytes) /
                 static_cast<double>(seconds) / 1e6);
  if (!arguments.verbose) return;
  for (const auto& [type, traffic] : by_type) {
    fmt::print("    type {:#06x}: {:6} messages, {:7} kB\n", type, traffic.messages / seconds,
               traffic.bytes / seconds / 1000);
  }
  for (const char* role : {"ingest", "node", "root"}) {
    for (const auto& [name, value] : facility.metrics(role)) {
      if (value != 0) fmt::print("    {} {} {:.0f}\n", role, name, value);
    }
  }
}

void print_slow_hosts(SimulatedFacility& facility, const HostLoad& load) {
  for (const auto& [name, host] : facility.hosts()) {
    if (load.is_slow(name)) fmt::print("slow: {}\n", fmt::join(facility.processes_on(name), " "));
  }
}

void strike(SimulatedFacility& facility, const Arguments& arguments, size_t window) {
  std::mt19937_64 random(arguments.facility.seed << 32 | window);
  const std::vector<std::string>& hosts = facility.plan().pool;
  std::string host = hosts[random() % hosts.size()];
  if (arguments.strike_leader) host = facility.leader_host().value_or(host);
  const std::string& kind = arguments.faults[random() % arguments.faults.size()];
  if (arguments.verbose) {
    fmt::print("window {}: {} of {}\n", window, kind, fmt::join(facility.processes_on(host), " "));
  }
  const std::map<std::string, Fault> kinds{
      {"pause", Fault::kPause}, {"cut", Fault::kCut}, {"power", Fault::kPowerLoss}};
  facility.strike(host, kinds.at(kind), arguments.fault_length());
}

/// The log nodes must first learn that none of their disks has a history.
void found_log(SimulatedFacility& facility) {
  sim::LogNodes& logs = facility.logs();
  logs.check_disks();
  for (size_t node = 0; node < logs.size(); ++node) {
    logs.replace_disk(node);
    facility.world().restart(logs.address(node));
  }
}

/// What each host has carried in each second, summed over the seeds' instruments.
using Loads = std::map<Duration, std::map<std::string, uint64_t>>;

void watch_loads(SimulatedFacility& facility, Duration length, Loads& loads) {
  for (auto& [name, host] : facility.hosts()) host.carried_bytes = 0;
  for (Duration at = 1s; at <= length; at += 1s) {
    facility.world().after(at, [&facility, &loads, at] {
      for (auto& [name, host] : facility.hosts())
        loads[at][name] += std::exchange(host.carried_bytes, 0);
    });
  }
}

void print_loads(const Loads& loads) {
  std::vector<double> ratios;
  for (const auto& [at, by_host] : loads) {
    uint64_t sum = 0;
    uint64_t most = 0;
    for (const auto& [name, bytes] : by_host) {
      sum += bytes;
      most = std::max(most, bytes);
    }
    ratios.push_back(static_cast<double>(most * by_host.size()) / static_cast<double>(sum));
  }
  fmt::print("the busiest host over the mean, by second: {:.2f}\n", fmt::join(ratios, " "));
}

bool run(Arguments arguments, Loads& loads) {
  arguments.facility.pulses = arguments.seconds * 60;
  SimulatedFacility facility(arguments.facility);
  sim::World& world = facility.world();
  const Instant born = world.now();
  if (arguments.first_start) found_log(facility);
  if (!facility.start()) {
    fmt::print("seed {} did not start\n", arguments.facility.seed);
    return false;
  }
  if (arguments.first_start) {
    fmt::print("a run began after {:.1f} s, with {} links for each host\n",
               to_seconds(world.now() - born), world.counts().dials / arguments.facility.hosts);
  }
  for (auto& [name, host] : facility.hosts()) host.sent.clear();
  std::map<std::string, sim::Host> none;
  const bool alone = arguments.alone_on_mb_s > 0;
  HostLoad load(world, alone ? none : facility.hosts(), alone ? 0 : arguments.slow_hosts,
                arguments.facility.seed);
  for (auto& [name, host] : facility.hosts()) {
    if (alone) host.bytes_per_second = 1e6 * arguments.alone_on_mb_s;
  }
  if (arguments.slow_leader) load.slow_down(facility.leader_host().value());
  const Duration length = 1s * arguments.seconds;
  for (Duration at = arguments.fault_every() / 2;
       at + arguments.fault_length() < length && arguments.faults[0] != "none";
       at += arguments.fault_every()) {
    world.after(at, [&, at] { strike(facility, arguments, static_cast<size_t>(at / 100ms)); });
  }
  for (Duration at = 1s; at < length && arguments.verbose; at += HostLoad::kDrawInterval) {
    world.after(at, [&] { print_slow_hosts(facility, load); });
  }
  watch_loads(facility, length, loads);
  const bool finished = facility.finish(length + 30s);
  fmt::print("seed {}: {} windows, {} miscounted{}\n", arguments.facility.seed,
             facility.arrivals().size(), facility.miscounted(), finished ? "" : ", STALLED");
  if (!facility.arrivals().empty()) print_waits(facility, arguments.verbose);
  print_traffic(facility, arguments);
  return finished && facility.miscounted() == 0;
}

}  // namespace
}  // namespace halvard::system

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  halvard::system::Arguments arguments;
  std::vector<uint64_t> seeds{0};
  CLI::App app("One instrument of the facility test, simulated.");
  app.add_option("seeds", seeds, "Each also picks the instrument; 11 has one source");
  app.add_option("--seconds", arguments.seconds);
  app.add_option("--hosts", arguments.facility.hosts);
  app.add_option("--processes", arguments.facility.processes, "Such as 'workers = 40, nodes = 40'");
  app.add_option("--faults", arguments.faults, "One of them strikes a host for 2 s, every 5 s")
      ->delimiter(',')
      ->check(CLI::IsMember({"pause", "cut", "power", "none"}));
  app.add_option("--every", arguments.fault_every_ms,
                 "Faults come so many ms apart, and are shorter")
      ->check(CLI::PositiveNumber);
  app.add_option("--hot-bank", arguments.facility.hot_share,
                 "The share of one bank, which changes every 3 s")
      ->check(CLI::Range(0.0, 0.99));
  app.add_option("--slow-hosts", arguments.slow_hosts);
  app.add_option("--alone", arguments.alone_on_mb_s,
                 "No other traffic, and hosts that carry so many MB/s, in and out together");
  app.add_option("--copies", arguments.facility.piece_copies)->check(CLI::Range(2, 3));
  app.add_flag("--first-start", arguments.first_start, "Found the log, and time the start");
  app.add_flag("--slow-leader", arguments.slow_leader, "The first leading root's host is slow");
  app.add_flag("--strike-leader", arguments.strike_leader, "Faults hit the leading root's host");
  app.add_flag("-v", arguments.verbose, "Faults, late windows, messages by type, and metrics");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::off);
  bool passed = true;
  halvard::system::Loads loads;
  for (const uint64_t seed : seeds) {
    arguments.facility.seed = seed;
    passed = halvard::system::run(arguments, loads) && passed;
  }
  halvard::system::print_loads(loads);
  return passed ? 0 : 1;
}
