#include "system/lasting_storm.hpp"

#include "cluster/healing_hosts.hpp"
#include "model/shares/stripe_names.hpp"
#include "serve/recount/recount.hpp"
#include "storage/archive/messages.hpp"
#include "storage/log/placement.hpp"
#include "system/expiry.hpp"
#include "system/racked_hosts.hpp"

namespace halvard::system {
namespace {

using Hosts = RackedHosts::Hosts;

constexpr int kLastingFaults = 4;
constexpr int kHealedFaults = 3;
/// Long enough for other hosts to step in and to copy.
constexpr Duration kRepairedWithin = 20s;
constexpr Duration kReplacedAfter = 10s;
constexpr size_t kLastingPulses = 4800;

class LastingStorm {
 public:
  LastingStorm(uint64_t seed, Crowd crowd, uint32_t copies, bool trace)
      : trace_(trace),
        random_(seed),
        hosts_(seed, copies),
        cluster_(seed, kLastingPulses, hosts_.adjust(), OpenWindows::kMaxHeld, kWindowPartBytes,
                 hosts_.plan(crowd != Crowd::kLasting)) {
    if (crowd == Crowd::kLasting) return;
    if (crowd == Crowd::kExpiring) expiry_.emplace(cluster_);
    hosts_.facility().replace_after = kReplacedAfter;
    healers_.emplace(world_, hosts_.facility(), std::bind_front(&LastingStorm::move_work, this));
  }

  StormOutcome run() && {
    if (!cluster_.start()) return {.violations = {"the cluster did not start"}};
    cluster_.command({.kind = Command::Kind::kStartRun});
    world_.run_for(between(2s, 4s));
    healers_ ? archive_in_one_rack() : fill_all_racks_but_one();
    const int faults = healers_ ? kHealedFaults : kLastingFaults;
    for (int fault = 0; fault < faults && outcome_.violations.empty(); ++fault) {
      healers_&& fault + 1 == faults ? bring_back() : strike();
      const Duration early = between(0s, kRepairedWithin / 2);
      world_.run_for(early);
      restart_an_archiver();
      cluster_.command({.kind = Command::Kind::kStopRun});
      if (expiry_) {
        expiry_->disturb(random_());
        world_.run_for(1s);
      }
      cluster_.command({.kind = Command::Kind::kStartRun});
      world_.run_for(kRepairedWithin - early);
      count_copies();
    }
    if (outcome_.violations.empty()) judge();
    outcome_.fingerprint = world_.fingerprint();
    return std::move(outcome_);
  }

 private:
  void note(const std::string& text) const {
    if (trace_) fmt::print("{:8.3f} {}\n", to_seconds(world_.now() - cluster_.started_at()), text);
  }

  void fail(const std::string& violation) {
    note(outcome_.violations.emplace_back(violation));
    for (const std::string& host : hosts_.all()) {
      if (world_.find<Role>(archiver_on(host)) == nullptr) continue;
      for (const std::string& problem : world_.find<Role>(archiver_on(host))->report().problems)
        note(fmt::format("{}: {}", archiver_on(host), problem));
    }
  }

  void fired(const std::string& kind, const std::string& host) {
    ++outcome_.faults[kind];
    note(fmt::format("{}: {} with {}", kind, host, archiver_on(host)));
  }

  Duration between(Duration least, Duration most) {
    return least + Duration(random_() % (most - least).count());
  }

  template <class Items>
  auto pick(const Items& items) {
    return *std::next(items.begin(), static_cast<ptrdiff_t>(random_() % items.size()));
  }

  Address process_on(const std::string& host, std::string_view role) const {
    const std::vector<Address> all = hosts_.processes_on({host});
    return *std::ranges::find_if(all, [&](const Address& one) { return one.starts_with(role); });
  }
  Address archiver_on(const std::string& host) const { return process_on(host, "archiver"); }
  sim::Disk& log_disk_on(const std::string& host) {
    return cluster_.logs().disk(log::number_of(process_on(host, "log")).value());
  }
  bool& archive_is_full(const std::string& host) {
    return cluster_.archive_fault(archiver_on(host)).full;
  }

  /// The log must then keep what that rack's archivers take.
  void fill_all_racks_but_one() {
    const Hosts rack = std::ranges::max(hosts_.racks(), {}, &Hosts::size);
    fired("room in one rack", *rack.begin());
    for (const std::string& host : hosts_.all()) archive_is_full(host) = !rack.contains(host);
    world_.run_for(between(12s, 18s));
    count_copies();
    for (const std::string& host : hosts_.all()) archive_is_full(host) = false;
    world_.run_for(5s);
  }

  /// Two of that rack then take each stream, and the log must not trust them alone.
  void archive_in_one_rack() {
    const Hosts rack = std::ranges::max(hosts_.racks(), {}, &Hosts::size);
    fired("archivers in one rack", *rack.begin());
    for (const std::string& host : hosts_.all()) {
      if (!rack.contains(host)) world_.kill(archiver_on(host));
    }
    world_.run_for(kRepairedWithin);
    count_copies();
    world_.heal();
    world_.run_for(3s);
  }

  /// So few events leave them idle, and then they write only every 30 s unless someone asks.
  void wake_archivers() {
    Env& asker = world_.add_client("asker");
    std::vector<std::unique_ptr<Link>> links;
    for (const std::string& host : hosts_.all()) {
      Link& link = *links.emplace_back(asker.dial(archiver_on(host)));
      link.on_message = [](const Message& /*holdings*/) {};
      link.on_close = [](const std::string& /*reason*/) {};
      link.send(archive::HoldingsRequest{cluster_.instrument().name});
    }
    world_.run_for(100ms);
  }

  void move_work(const cluster::Facility& before) {
    note(describe(healers_->decisions().back()));
    hosts_.note_change();
    for (const Address& address : hosts_.processes_on(hosts_.all())) {
      const cluster::Process process = hosts_.facility().find(address).value();
      if (before.find(address) == process) continue;
      if (lost_.contains(process.host)) fail(address + " has moved to a lost host");
      ++outcome_.faults["move " + process.role];
      world_.kill(address);
      world_.restart(address);
    }
  }

  std::vector<Address> all_on(const std::string& host) const {
    std::vector<Address> all = hosts_.processes_on({host});
    all.push_back(cluster::supervisor_address(host));
    return all;
  }

  /// It aims at a root's host, and leaves each rack one. Returns false if it finds none.
  bool lose_whole_host() {
    std::vector<std::string> targets;
    for (Hosts rack : hosts_.racks()) {
      std::erase_if(rack, [this](const std::string& host) { return !sound_.contains(host); });
      if (rack.size() > 1) targets.insert(targets.end(), rack.begin(), rack.end());
    }
    if (targets.empty()) return false;
    std::string host = pick(hosts_.facility().processes("root", cluster_.instrument().name)).host;
    if (std::ranges::count(targets, host) == 0) host = pick(targets);
    sound_.erase(host);
    fired("lose whole host", *lost_.insert(host).first);
    for (const Address& address : all_on(host)) world_.kill(address, true);
    return true;
  }

  void bring_back() {
    const std::string host = lost_.extract(pick(lost_)).value();
    fired("return", *sound_.insert(host).first);
    for (const Address& address : all_on(host)) world_.restart(address);
  }

  /// It aims at the sound host that has archived most, but leaves two racks a sound host each. Of a
  /// lost host, only the roles with disks go, since nothing moves the others.
  void strike() {
    if (healers_ && lose_whole_host()) return;
    std::vector<std::string> targets;
    for (const std::string& host : sound_) {
      const auto has_another = [&](const Hosts& rack) {
        return std::ranges::any_of(
            rack, [&](const std::string& one) { return one != host && sound_.contains(one); });
      };
      if (std::ranges::count_if(hosts_.racks(), has_another) >= 2) targets.push_back(host);
    }
    if (targets.empty()) return;
    const std::string host = std::ranges::max(targets, {}, [this](const std::string& one) {
      return cluster_.archive_disks().at(archiver_on(one))->total_bytes();
    });
    sound_.erase(host);
    if (random_() % 2 == 0) {
      fired("lose host", *lost_.insert(host).first);
      for (const char* role : {"log", "archiver"}) world_.kill(process_on(host, role), true);
      return;
    }
    archive_is_full(host) = true;
    if (random_() % 2 == 0) return fired("full archive", host);
    fired("full host", host);
    log_disk_on(host).space = store::Space::kFull;
  }

  void restart_an_archiver() {
    const std::string host = pick(hosts_.all());
    if (lost_.contains(host)) return;
    fired("restart archiver", host);
    world_.kill(archiver_on(host));
    world_.restart(archiver_on(host));
  }

  void count_copies() {
    for (const std::string& host : hosts_.all()) {
      const Role* const archiver = world_.find<Role>(archiver_on(host));
      if (archiver != nullptr && archiver->report().metrics["archive_handed_on_entries_total"] > 0)
        ++outcome_.faults["hand on"];
    }
    if (healers_ && !std::ranges::equal(hosts_.facility().replaced, lost_))
      fail("the hosts that are replaced are not those that are lost");
    const PulseRanges kept = expiry_ ? expiry_->kept_pulses() : PulseRanges{{{}, Pulse::max()}};
    if (const size_t blocks = hosts_.blocks_in_too_few_racks(cluster_, 2, lost_, kept)) {
      fail(fmt::format("{} blocks of acknowledged events are in fewer than 2 racks", blocks));
    }
  }

  bool log_has_pieces() {
    return std::ranges::any_of(sound_, [this](const std::string& host) {
      return std::ranges::any_of(log_disk_on(host).contents.entries, [](const auto& segment) {
        return pieces::is_stripe(segment.first.stream) && !segment.second.empty();
      });
    });
  }

  void judge() {
    if (!cluster_.finish(60s)) fail("windows stayed incomplete");
    wake_archivers();
    if (!world_.run_until([this] { return !log_has_pieces(); }, kRepairedWithin))
      fail("the log keeps pieces for good");
    count_copies();
    world_.run_for(5s);
    if (expiry_) {
      world_.run_for(kRepairedWithin);
      count_copies();
      for (const std::string& violation : expiry_->violations()) fail(violation);
    }
    std::ranges::copy(cluster_.verdict(), std::back_inserter(outcome_.violations));
    for (const Hosts& rack : hosts_.racks()) recount_without(rack);
  }

  void recount_without(const Hosts& rack) {
    offline::Directories others;
    for (const std::string& host : hosts_.all()) {
      if (rack.contains(host) || lost_.contains(host)) continue;
      others.archives.push_back(
          {"archive", cluster_.archive_disks().at(archiver_on(host))->after_power_cut(0)});
    }
    offline::History history(cluster_.instrument(), others);
    for (const auto& [id, summary] : cluster_.retired()) {
      if (expiry_ && expiry_->has_let_go(id)) {
        ++outcome_.faults["expired run"];
        continue;
      }
      const offline::Run run = load_run(history, id, Duration::zero());
      const recount::Verdict verdict = recount::compare(
          cluster_.instrument(), run, recount::count_run(history, run, [](uint64_t /*events*/) {}));
      ++outcome_.faults["recount"];
      if (!verdict.equal()) fail(fmt::format("run {}: {}", id, verdict.differences.front()));
    }
  }

  bool trace_;
  /// Not the world's, so that changes to the protocols do not shift the faults.
  std::mt19937_64 random_;
  StormOutcome outcome_;
  RackedHosts hosts_;
  Cluster cluster_;
  sim::World& world_ = cluster_.world();
  /// Neither lost nor full.
  Hosts sound_ = hosts_.all();
  Hosts lost_;
  std::optional<cluster::HealingHosts> healers_;
  std::optional<Expiry> expiry_;
};

}  // namespace

StormOutcome run_lasting_storm(uint64_t seed, Crowd crowd, uint32_t copies, bool trace) {
  return LastingStorm(seed, crowd, copies, trace).run();
}

}  // namespace halvard::system
