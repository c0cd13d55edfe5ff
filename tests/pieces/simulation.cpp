#include "pieces/simulation.hpp"

#include "model/shares/stripe_names.hpp"
#include "pieces/site.hpp"
#include "storage/log/placement.hpp"

namespace halvard::pieces {
namespace {

constexpr size_t kBatches = 200;
constexpr Duration kTimeToSettle = 40s;

class Simulation {
 public:
  Simulation(uint64_t seed, SimulationOptions options)
      : site_(seed, 5 + seed % 8, kBatches, 1, options.copies,
              options.at_keepers && seed % 2 == 1 ? 3 : 0),
        world_(site_.world()),
        options_(options) {}

  SimulationOutcome run() {
    const Instant end = world_.now() + Site::kPeriod * kBatches;
    const Duration mean_gap = world_.between(200ms, 1s);
    while (world_.now() < end && site_.violations().empty()) {
      watch_until([] { return false; }, world_.between({}, 2 * mean_gap));
      options_.at_keepers&& world_.below(2) == 0 ? strike_keepers() : strike();
    }
    await([this] { return under_way_ == 0 && site_.acknowledged() == kBatches; },
          "not every batch was acknowledged");
    await([this] { return site_.is_counted(); }, "not every event was counted");
    await([this] { return site_.is_clean(); }, "a complaint outlived the faults");
    await([this] { return site_.journals_are_empty(); }, "pieces stayed in a journal");
    world_.kill(Site::kReader);
    world_.restart(Site::kReader);
    world_.run_for(1ms);
    await([this] { return site_.is_counted(); }, "not every event can be read again");
    return {site_.violations(), site_.seen()};
  }

 private:
  void note(const std::string& text) const {
    if (options_.trace)
      fmt::print("{:8.3f} {}\n", to_seconds(world_.now().time_since_epoch()), text);
  }

  void await(const std::function<bool()>& done, const char* failure) {
    if (!watch_until(done, kTimeToSettle)) site_.violations().emplace_back(failure);
  }

  /// Counts the copies at each step, and at the moment when a repair is said to be done.
  bool watch_until(const std::function<bool()>& done, Duration limit) {
    const Instant end = world_.now() + limit;
    while (!done() && site_.violations().empty()) {
      if (world_.now() >= end) return false;
      for (int part = 0; part < 10; ++part) {
        world_.run_for(20ms);
        if (!repair_due_ || !site_.is_clean()) continue;
        repair_due_ = false;
        ++site_.seen()["repair"];
        note("repaired");
        break;
      }
      if (const size_t copies = site_.fewest_copies(); copies < (repair_due_ ? 1 : kQuorum)) {
        site_.violations().push_back(fmt::format("acknowledged events are on {} disks", copies));
        note(site_.violations().back());
      }
    }
    return true;
  }

  void fired(const std::string& kind, const std::string& victim, std::function<void()> undo,
             Duration least = 5ms) {
    ++site_.seen()[kind];
    const Duration length = least + world_.between({}, world_.below(3) == 0 ? 2s : 400ms);
    note(fmt::format("{}: {} for {:.3f}", kind, victim, to_seconds(length)));
    ++under_way_;
    world_.after(length, [this, undo = std::move(undo)] {
      undo();
      --under_way_;
    });
  }

  void strike() {
    const size_t host = world_.below(site_.logs().size());
    switch (world_.below(14)) {
      case 0:
        return kill_source();
      case 1:
        return replace_paused_source();
      case 2:
        return cut_source();
      case 3:
        return slow_disks();
      case 4:
        return restart("reader restarts", {Site::kReader});
      case 5:
        return restart("ingest restarts", {fmt::format("sim/ingest-{}", host % 2)});
      case 6:
        return restart("host loses power", site_.processes_on(host));
      case 7:
        return cut_one_way(host);
      case 8:
      case 9:
        return hold_up(host);
      case 10:
        old_disks_[host] = site_.copy_disks(host);
        return;
      default:
        return lose_disks(host);
    }
  }

  void strike_keepers() {
    const std::vector<Stripe>& stripes = site_.layout().stripes;
    const std::vector<Address>& keepers = stripes[world_.below(stripes.size())].keepers;
    const log::Roster& roster = site_.logs().roster();
    std::vector<size_t> hosts{log::number_of(keepers[0]).value(),
                              log::number_of(keepers[1]).value()};
    if (world_.below(2) == 0) std::swap(hosts[0], hosts[1]);
    switch (world_.below(roster.racks.empty() ? 3 : 4)) {
      case 0:
        return pause("both keepers are paused", processes_on(hosts));
      case 1:
        return restart("both keepers lose power", processes_on(hosts));
      case 2:
        if (repair_due_ || !site_.is_clean()) return;
        repair_due_ = true;
        pause("a keeper is paused while the other's disks are lost", site_.processes_on(hosts[0]));
        site_.replace_disks(hosts[1], {});
        return restart("disks are empty", site_.processes_on(hosts[1]));
      default:
        hosts = {hosts[0]};
        for (size_t host = 0; host < roster.racks.size(); ++host) {
          if (host != hosts[0] && roster.racks[host] == roster.racks[hosts[0]])
            hosts.push_back(host);
        }
        return restart("a rack loses power", processes_on(hosts));
    }
  }

  std::vector<Address> processes_on(const std::vector<size_t>& hosts) const {
    std::vector<Address> processes;
    for (const size_t host : hosts)
      std::ranges::copy(site_.processes_on(host), std::back_inserter(processes));
    return processes;
  }

  void pause(const std::string& kind, const std::vector<Address>& processes) {
    for (const Address& process : processes) world_.set_paused(process, true);
    fired(kind, processes.front(), [this, processes] {
      for (const Address& process : processes) world_.set_paused(process, false);
    });
  }

  void restart(const std::string& kind, const std::vector<Address>& processes) {
    for (const Address& process : processes) world_.kill(process, true);
    fired(kind, processes.front(), [this, processes] {
      for (const Address& process : processes) world_.restart(process);
    });
  }

  /// Its next batch gets to only some of the hosts.
  void kill_source() {
    const Address source = site_.source();
    for (const Address& host : site_.layout().hosts) {
      if (world_.below(2) == 0) world_.cut(source, host);
    }
    world_.run_for(Site::kPeriod);
    world_.kill(source, world_.below(2) == 0);
    fired("source dies", source, [this] { site_.replace_source(); });
  }

  void replace_paused_source() {
    const Address source = site_.source();
    world_.set_paused(source, true);
    site_.replace_source();
    fired("replaced source wakes", source, [this, source] { world_.set_paused(source, false); });
  }

  void cut_source() {
    const Address source = site_.source();
    for (const Address& host : site_.layout().hosts) world_.cut(source, host);
    const auto mend = [this, source] {
      for (const Address& host : site_.layout().hosts) world_.mend(source, host);
    };
    fired("source reaches no log node", source, mend, 3s);
  }

  void slow_disks() {
    for (size_t host = 0; host < site_.logs().size(); ++host) {
      if (world_.below(2) == 0) site_.logs().disk(host).slowness = world_.between(10ms, 800ms);
    }
    fired("disks are slow", "half", [this] {
      for (size_t host = 0; host < site_.logs().size(); ++host)
        site_.logs().disk(host).slowness = {};
    });
  }

  void cut_one_way(size_t host) {
    std::vector<std::pair<Address, Address>> ways;
    const bool inward = world_.below(2) == 0;
    for (const Address& process : site_.processes_on(host)) {
      auto& [from, to] = ways.emplace_back(process, "*");
      if (inward) std::swap(from, to);
      world_.cut(from, to);
    }
    fired("host is cut off one way", ways[0].first + " to " + ways[0].second, [this, ways] {
      for (const auto& [from, to] : ways) world_.mend(from, to);
    });
  }

  void hold_up(size_t host) {
    const bool pauses = world_.below(2) == 0;
    const auto set = [this, host, pauses](bool held) {
      for (const Address& process : site_.processes_on(host)) {
        pauses ? world_.set_paused(process, held) : world_.set_slow(process, held ? 80ms : 0ms);
      }
    };
    set(true);
    fired(pauses ? "host is paused" : "host is slow", site_.logs().address(host),
          [set] { set(false); });
  }

  void lose_disks(size_t host) {
    if (repair_due_ || !site_.is_clean()) return;
    repair_due_ = true;
    std::string kind = "disks are empty";
    Site::Disks disks;
    if (!old_disks_.empty()) {
      kind = "disks are old";
      host = old_disks_.begin()->first;
      disks = std::move(old_disks_.extract(host).mapped());
    } else if (world_.below(2) == 0) {
      kind = "pieces are damaged";
      disks = site_.copy_disks(host);
      for (const auto& [segment, entries] : disks.log.entries) {
        for (const auto& [offset, entry] : entries) {
          if (is_stripe(segment.stream) && world_.below(2) == 0) {
            disks.log.damaged.emplace(segment, offset);
          }
        }
      }
    }
    site_.replace_disks(host, std::move(disks));
    restart(kind, site_.processes_on(host));
  }

  Site site_;
  sim::World& world_;
  SimulationOptions options_;
  bool repair_due_ = false;
  size_t under_way_ = 0;
  std::map<size_t, Site::Disks> old_disks_;
};

}  // namespace

SimulationOutcome simulate(uint64_t seed, SimulationOptions options) {
  return Simulation(seed, options).run();
}

}  // namespace halvard::pieces
