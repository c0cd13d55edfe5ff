#include "system/storm.hpp"

#include <set>

#include "model/instrument/names.hpp"
#include "storage/pieces/messages.hpp"
#include "system/cluster.hpp"
#include "system/keeping.hpp"
#include "system/lasting_storm.hpp"
#include "system/meddling.hpp"
#include "system/rack_storm.hpp"

namespace halvard::system {
namespace {

constexpr size_t kPulses = 240;
constexpr Duration kStormLength = 4s;
constexpr int kLingeringStretch = 20;
constexpr int kKeepingStorms = 3;
/// Promise 4.
constexpr Duration kCorrectedWithin = 5s;
/// By then every share is back at its home.
constexpr Duration kSettledWithin = 15s;

class Storm {
 public:
  /// The storm, the gaps in it and its faults all last `stretch` times as long as usual.
  Storm(Cluster& cluster, StormOutcome& outcome, int stretch, bool trace)
      : cluster_(cluster),
        world_(cluster.world()),
        outcome_(outcome),
        stretch_(stretch),
        trace_(trace) {}

  /// For when something else may lose a log disk.
  void spare_log_disks() { wiped_ = true; }

  void run() {
    healed_ = std::make_shared<bool>(false);
    const Duration mean_gap = stretch_ * world_.between(40ms, 600ms);
    const Instant end = world_.now() + stretch_ * kStormLength;
    for (Duration at{}; at < stretch_ * kStormLength; at += stretch_ * world_.between({}, 1s)) {
      world_.after(at, [this] { steer(); });
    }
    while (world_.now() < end) {
      world_.run_for(std::min(world_.between({}, 2 * mean_gap), end - world_.now()));
      strike();
    }
    *healed_ = true;
    for (size_t node = 0; node < cluster_.logs().size(); ++node) mend_disk(node);
    world_.heal();
    note("healed");
  }

 private:
  void note(const std::string& text) const {
    if (trace_) fmt::print("{:8.3f} {}\n", to_seconds(world_.now() - cluster_.started_at()), text);
  }

  void steer() {
    using Kind = Command::Kind;
    const uint64_t choice = world_.below(8);
    if (choice < 3) return cluster_.command({.kind = Kind::kStartRun, .name = "run"});
    if (choice < 5) return cluster_.command({.kind = Kind::kStopRun});
    if (choice < 6) {
      const auto first = static_cast<uint32_t>(1 + world_.below(50));
      return cluster_.command({.kind = Kind::kSetMask, .mask = {{first, first + 9}}});
    }
    const Axis axis{Quantity::kTimeOfFlight, 0, 16000, 2U << world_.below(4)};
    cluster_.command({.kind = Kind::kSetHistogram,
                      .histogram = {.name = fmt::format("extra{}", ++histograms_), .axis = axis},
                      .backfill = true});
  }

  template <class Items>
  const auto& pick(const Items& items) {
    return *std::next(items.begin(), static_cast<ptrdiff_t>(world_.below(items.size())));
  }

  void fired(const std::string& kind, const std::string& role, const Address& victim,
             std::function<void()> undo) {
    ++outcome_.faults[kind + " " + role];
    const Duration length = stretch_ * world_.between(5ms, world_.below(3) == 0 ? 3s : 400ms);
    note(fmt::format("{} {} for {:.3f}", kind, victim, to_seconds(length)));
    world_.after(length, [healed = healed_, undo = std::move(undo)] {
      if (!*healed) undo();
    });
  }

  void strike() {
    const uint64_t choice = world_.below(40);
    if (choice == 0) return lose_power();
    if (choice == 1) {
      world_.set_etcd_up(false);
      return fired("stop", "etcd", "etcd", [this] { world_.set_etcd_up(true); });
    }
    if (choice == 2) return trouble_disk(world_.below(cluster_.logs().size()));
    const auto& [role, addresses] = pick(cluster_.processes());
    Address victim = pick(addresses);
    if (role == "root" && world_.below(2) == 0) victim = cluster_.leader().value_or(victim);
    if (choice < 14) return kill(role, victim);
    if (choice < 24) {
      world_.set_paused(victim, true);
      return fired("pause", role, victim, [this, victim] { world_.set_paused(victim, false); });
    }
    if (choice < 28) {
      world_.set_slow(victim, world_.between(1ms, 150ms));
      return fired("slow", role, victim, [this, victim] { world_.set_slow(victim, {}); });
    }
    if (choice < 30) {
      world_.reset_links(victim);
      return fired("reset", role, victim, [] {});
    }
    cut(role, victim);
  }

  void kill(const std::string& role, const Address& victim) {
    std::vector<Address> dead{victim};
    const ProcessCounts& counts = cluster_.instrument().processes;
    for (uint32_t worker = 0; role == "node" && worker < counts.workers; ++worker) {
      if (victim.ends_with(node_name(node_of_worker(worker, counts.workers, counts.nodes)))) {
        dead.push_back(cluster_.processes().at("worker")[worker]);
      }
    }
    const bool silently = world_.below(3) == 0;
    for (const Address& address : dead) world_.kill(address, silently);
    // Promise 1 needs two disks to keep what they synced, so a storm wipes at most one.
    const bool wipes = role == "log" && world_.below(2) == 0 && !std::exchange(wiped_, true);
    if (wipes) cluster_.logs().replace_disk(std::stoul(victim.substr(victim.find('-') + 1)));
    fired(wipes ? "wipe" : "kill", role, victim, [this, dead] {
      for (const Address& address : dead) world_.restart(address);
    });
  }

  void cut(const std::string& role, const Address& victim) {
    const Address other = world_.below(2) == 0 ? "*" : pick(pick(cluster_.processes()).second);
    const uint64_t ways = 1 + world_.below(3);
    if ((ways & 1U) != 0) world_.cut(victim, other);
    if ((ways & 2U) != 0) world_.cut(other, victim);
    fired("cut", role, fmt::format("{} and {} (ways {})", victim, other, ways),
          [this, victim, other] {
            world_.mend(victim, other);
            world_.mend(other, victim);
          });
  }

  void trouble_disk(size_t node) {
    sim::Disk& disk = cluster_.logs().disk(node);
    const bool fills = world_.below(2) == 0;
    if (fills) {
      disk.space = store::Space::kFull;
    } else {
      disk.slowness = world_.between(10ms, 500ms);
    }
    fired(fills ? "fill" : "slow", "disk", cluster_.logs().address(node),
          [this, node] { mend_disk(node); });
  }

  void mend_disk(size_t node) {
    cluster_.logs().disk(node).space = store::Space::kPlenty;
    cluster_.logs().disk(node).slowness = {};
  }

  void lose_power() {
    for (const auto& [role, addresses] : cluster_.processes()) {
      for (const Address& address : addresses) {
        world_.kill(address, true);
        fired("power", "all", address, [this, address = address] { world_.restart(address); });
      }
    }
  }

  Cluster& cluster_;
  sim::World& world_;
  StormOutcome& outcome_;
  int stretch_;
  bool trace_;
  bool wiped_ = false;
  uint32_t histograms_ = 0;
  std::shared_ptr<bool> healed_;
};

/// Each port of some roles carries 20 to 640 kB/s until the storm ends.
void narrow_ports(Cluster& cluster, StormOutcome& outcome) {
  sim::World& world = cluster.world();
  for (const auto& [role, addresses] : cluster.processes()) {
    if (world.below(2) == 0) continue;
    for (const Address& address : addresses) {
      world.set_bandwidth(address, static_cast<double>(20'000U << world.below(6)));
      world.after(kStormLength, [&world, address] { world.set_bandwidth(address, 0); });
      ++outcome.faults["narrow " + role];
    }
  }
}

/// Every port gets a new width of 10 to 320 kB/s, again and again until the storm ends.
void fill_ports(Cluster& cluster, StormOutcome& outcome) {
  sim::World& world = cluster.world();
  for (const auto& [role, addresses] : cluster.processes()) {
    for (const Address& address : addresses) {
      uint64_t& found_full = outcome.faults["full port " + role];
      for (Duration at{}; at < kStormLength; at += world.between(100ms, 1s)) {
        world.after(at, [&world, &found_full, address] {
          found_full += world.is_port_full(address) ? 1 : 0;
          world.set_bandwidth_at_once(address, static_cast<double>(10'000U << world.below(6)));
        });
      }
      world.after(kStormLength, [&world, address] { world.set_bandwidth_at_once(address, 0); });
    }
  }
}

/// Counts the answers with which log nodes tell background work to give way to a backlog.
void count_giving_way(Cluster& cluster, StormOutcome& outcome) {
  for (const Address& node : cluster.logs().roster().logs) {
    cluster.world().tamper(node, [&outcome](const Message& message) {
      std::ignore = dispatch(
          message, [&](const pieces::Fetched& answer) { outcome.gave_way += answer.busy ? 1 : 0; });
    });
  }
}

StormOutcome weather(uint64_t seed, Crowd crowd, uint32_t copies, bool trace) {
  StormOutcome outcome;
  const bool keeping = crowd == Crowd::kKeeping;
  // In the calms between storms, runs are audited, and can then be deleted.
  const int spells = keeping ? 2 * kKeepingStorms - 1 : 1;
  const int stretch = crowd == Crowd::kLingering ? kLingeringStretch : 1;
  const bool bursting = crowd == Crowd::kBursting;
  const bool meddling = crowd == Crowd::kMeddling || crowd == Crowd::kNarrow || bursting;
  const bool restarting = crowd == Crowd::kRestarting;
  sim::ChangingHosts hosts;
  const Cluster::Plan plan = bursting ? keep_small_batches_inline : Cluster::Plan();
  const auto adjust = [&](Instrument& instrument) {
    if (meddling) vary(seed)(instrument);
    if (bursting) cut_finely(instrument, seed);
  };
  Cluster cluster(seed, restarting ? kPulses / 2 : kPulses * stretch * spells, adjust,
                  OpenWindows::kMaxHeld, restarting ? size_t{128} << (seed % 4) : kWindowPartBytes,
                  keeping ? Keeper::plan(hosts) : plan, false, copies);
  if (bursting) outcome.faults["burst"] = add_bursts(cluster.script(), cluster.instrument(), seed);
  if (meddling) add_gaps(cluster.script(), cluster.instrument(), seed, outcome.faults);
  if (restarting) add_era(cluster.script(), cluster.instrument(), seed, kPulses / 2);
  if (seed % 3 == 0) {
    cluster.logs().always_backlog();
    for (const Address& ingest : cluster.processes().at("ingest")) {
      cluster.world().kill(ingest);
      cluster.world().restart(ingest);
    }
  }
  if (!cluster.start()) return {.violations = {"the cluster did not start"}};
  count_giving_way(cluster, outcome);
  // So small that named bytes are often gone.
  if (seed % 3 == 0) cluster.world().set_shelf_bytes(size_t{8} << 10);
  if (restarting) cluster.restart_timing_in_time();
  if (meddling) meddle(cluster, kStormLength, outcome.faults);
  if (crowd == Crowd::kNarrow) narrow_ports(cluster, outcome);
  if (crowd == Crowd::kFull) fill_ports(cluster, outcome);
  std::optional<Keeper> keeper;
  if (keeping) {
    // Its restarts end with the storms.
    keeper.emplace(cluster, hosts, seed, spells * kStormLength - 1s, outcome.faults, trace);
  }
  Storm storm(cluster, outcome, stretch, trace);
  if (keeping) storm.spare_log_disks();
  for (int spell = 0; spell < spells; ++spell) {
    spell % 2 == 0 ? storm.run() : cluster.world().run_for(kStormLength);
  }
  const std::optional<Duration> taken = cluster.finish(60s);
  outcome.violations = cluster.verdict();
  if (!taken || *taken > kCorrectedWithin) {
    outcome.violations.push_back(fmt::format("windows were still incomplete {:.1f} s after healing",
                                             to_seconds(taken.value_or(60s))));
  }
  if (!cluster.world().run_until([&] { return cluster.tree_problems().empty(); }, kSettledWithin)) {
    outcome.violations.push_back("a complaint outlived the storm: " +
                                 cluster.tree_problems().front());
  }
  if (keeper) std::ranges::copy(keeper->verdict(), std::back_inserter(outcome.violations));
  for (const auto& [at, frame] : cluster.arrivals()) {
    if (era_of(frame.window.begin) > 0) outcome.faults["timing restart"] = 1;
    outcome.partial_frames += frame.complete ? 0 : 1;
    if (!trace) continue;
    fmt::print("{:8.3f} frame {} run {} {}..{} events {} missing {}\n",
               to_seconds(at - cluster.started_at()), frame.seq, frame.window.run,
               frame.window.begin, frame.window.end, frame.events(), fmt::join(frame.missing, " "));
  }
  outcome.window_parts = cluster.metric("node", "window_parts_total");
  if (trace) cluster.print_reports();
  outcome.fingerprint = cluster.world().fingerprint();
  return outcome;
}

}  // namespace

StormOutcome run_storm(uint64_t seed, Crowd crowd, uint32_t copies, bool trace) {
  try {
    if (crowd == Crowd::kLasting || crowd == Crowd::kHealing || crowd == Crowd::kExpiring)
      return run_lasting_storm(seed, crowd, copies, trace);
    return crowd == Crowd::kRacks ? run_rack_storm(seed, copies, trace)
                                  : weather(seed, crowd, copies, trace);
  } catch (const std::exception& error) {
    return {.violations = {fmt::format("a role failed: {}", error.what())}};
  }
}

}  // namespace halvard::system
