// How long a simulated instrument of the facility test takes to work off a backlog through narrow
// ports, beside the least time that its spare bandwidth allows.

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "system/facility.hpp"

namespace halvard::system {
namespace {

constexpr Duration kMeasuredFor = 3s;
/// Other instruments even the load out, so no host has a narrower port than the 16th busiest.
constexpr size_t kBusyHosts = 16;

struct Arguments {
  uint64_t seed = 0;
  size_t seconds = 5;
  double during = 0;
  double after = 1.3;
  bool verbose = false;
};

/// What another instrument's bytes would wait in the fullest port.
class QueueWatch {
 public:
  explicit QueueWatch(SimulatedFacility& facility) : facility_(facility) { look(); }

  /// Since it was last asked.
  std::string figures() {
    std::vector<Duration> queues = std::exchange(queues_, {});
    std::ranges::sort(queues);
    if (queues.empty()) return {};
    return fmt::format("the longest queue is {} ms, and at worst {}",
                       queues[queues.size() / 2] / 1ms, queues.back() / 1ms);
  }

 private:
  void look() {
    Duration& longest = queues_.emplace_back();
    for (const auto& [name, host] : facility_.hosts())
      longest = std::max(longest, host.free_at - facility_.world().now());
    facility_.world().after(10ms, [this] { look(); });
  }

  SimulatedFacility& facility_;
  std::vector<Duration> queues_;
};

/// Megabytes by type of message, since the trouble began.
void print_traffic(SimulatedFacility& facility) {
  std::map<MessageType, uint64_t> bytes;
  for (const auto& [name, host] : facility.hosts()) {
    for (const auto& [type, traffic] : host.sent) bytes[type] += traffic.bytes;
  }
  for (const auto& [type, sum] : bytes) {
    if (sum > 1'000'000) fmt::print("  {:#06x}: {}", type, sum / 1'000'000);
  }
  fmt::print("\n");
}

void print_progress(SimulatedFacility& facility, Duration since) {
  auto nodes = facility.metrics("node");
  fmt::print("{:4.1f} s: {} windows, {:.0f} M folded, {} replayed, {} batches saved;",
             to_seconds(since), facility.arrivals().size(), nodes["folded_events_total"] / 1e6,
             nodes["replayed_windows_total"],
             facility.metrics("ingest")["source_acknowledgements_total"]);
  print_traffic(facility);
  auto roots = facility.metrics("root");
  fmt::print("        {} subscriptions, {} stand-ins, {} takeovers\n", nodes["subscriptions"],
             roots["stand_ins"], roots["takeovers_total"]);
  const auto& [name, host] = *std::ranges::max_element(
      facility.hosts(), {}, [](const auto& item) { return item.second.free_at; });
  fmt::print("        longest queue {:.2f} s: {}\n",
             to_seconds(host.free_at - facility.world().now()),
             fmt::join(facility.processes_on(name), " "));
  std::ignore = std::fflush(stdout);
}

/// From the moment at which every host has power again.
void time_restart(SimulatedFacility& facility) {
  sim::World& world = facility.world();
  const Instant back = world.now();
  const size_t windows = facility.arrivals().size();
  const auto await = [&](const char* what, const std::function<bool()>& done) {
    if (world.run_until(done, 30s))
      fmt::print("{} after {:.2f} s\n", what, to_seconds(world.now() - back));
  };
  await("a root leads", [&] { return facility.leader_host().has_value(); });
  await("a frame is complete", [&] { return facility.arrivals().size() > windows; });
}

bool run(const Arguments& arguments) {
  const double backlog = static_cast<double>(arguments.seconds) * (1 - arguments.during);
  const double least = backlog / (arguments.after - 1);
  const auto limit = 1s * static_cast<int64_t>(3 * least + 5);
  const Duration length = kMeasuredFor + 1s * arguments.seconds + limit;
  SimulatedFacility facility(
      {.seed = arguments.seed, .pulses = static_cast<size_t>(length / 1s * 60)});
  sim::World& world = facility.world();
  // The ports shrink in place of that, or a backlog's small records would count tenfold too.
  for (auto& [name, host] : facility.hosts()) host.byte_weight = 1;
  if (!facility.start()) return false;
  for (auto& [name, host] : facility.hosts()) host.carried_bytes = 0;
  world.run_for(kMeasuredFor);
  std::map<std::string, double> needs;
  std::vector<double> sorted;
  for (auto& [name, host] : facility.hosts()) {
    sorted.push_back(needs[name] =
                         static_cast<double>(host.carried_bytes) / to_seconds(kMeasuredFor));
    host.sent.clear();
  }
  std::ranges::sort(sorted, std::greater());
  const auto set_ports = [&](double width) {
    for (auto& [name, host] : facility.hosts())
      host.bytes_per_second = width * std::max(needs[name], sorted[kBusyHosts - 1]);
  };
  set_ports(arguments.during > 0 ? arguments.during : arguments.after);
  for (const auto& [name, host] : facility.hosts()) {
    if (arguments.during > 0) break;
    facility.strike(name, SimulatedFacility::Fault::kPowerLoss, 1s * arguments.seconds);
  }
  QueueWatch queues(facility);
  const size_t windows_before = facility.arrivals().size();
  world.run_for(1s * arguments.seconds);
  fmt::print("meanwhile, {:.1f} windows a second; {}\n",
             static_cast<double>(facility.arrivals().size() - windows_before) /
                 static_cast<double>(arguments.seconds),
             queues.figures());
  set_ports(arguments.after);

  const Instant mended = world.now();
  const int64_t mended_ns = (mended.time_since_epoch() + sim::World::kWallOffset).count();
  const auto is_live = [&] {
    const SimulatedFacility::Arrival& last = facility.arrivals().rbegin()->second;
    return last.closed_ns > mended_ns && Duration(last.arrived_ns - last.closed_ns) < 500ms;
  };
  if (arguments.during == 0) time_restart(facility);
  bool live = false;
  while (!live && world.now() < mended + limit) {
    live = world.run_until(is_live, 1s);
    if (arguments.verbose) print_progress(facility, world.now() - mended);
  }
  const double took = to_seconds(world.now() - mended);
  fmt::print("{} after {:.1f} s; with the live path's bytes it takes {:.1f} s\n",
             live ? "live" : "NOT live", took, least);
  fmt::print("{} windows and {} takeovers in all; {}\n", facility.arrivals().size(),
             facility.metrics("root")["takeovers_total"], queues.figures());
  print_traffic(facility);
  return live && facility.miscounted() == 0;
}

}  // namespace
}  // namespace halvard::system

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  halvard::system::Arguments arguments;
  CLI::App app("One instrument of the facility test works off a backlog, simulated.");
  app.add_option("seed", arguments.seed, "It also picks the instrument; 11 has one source");
  app.add_option("--seconds", arguments.seconds, "How long the trouble lasts");
  app.add_option("--during", arguments.during,
                 "Each port's width meanwhile, in what it needs. With 0 every host is off")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--after", arguments.after, "The same afterwards")->check(CLI::Range(1.05, 100.0));
  app.add_flag("-v", arguments.verbose, "Progress and traffic, each second");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::off);
  return halvard::system::run(arguments) ? 0 : 1;
}
