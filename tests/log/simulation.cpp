#include "log/simulation.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <set>

#include "log/actors.hpp"
#include "log/changing_hosts.hpp"
#include "log/log_nodes.hpp"
#include "storage/log/chain_editor.hpp"
#include "storage/log/messages.hpp"
#include "storage/log/placement.hpp"
#include "storage/log/recovery_orders.hpp"

namespace halvard::log {
namespace {

constexpr int kStorms = 2;
constexpr int kFaultsPerStorm = 40;
constexpr Duration kRecoveryLimit = 5s;
constexpr Duration kRepairLimit = 20s;

class Simulation {
 public:
  explicit Simulation(uint64_t seed)
      : seed_(seed),
        world_(seed),
        logs_(world_, draw_node_count(), draw_archivers(), [this](Roster& roster) {
          if (changes_hosts()) hosts_.plan(world_, roster, has_racks());
        }) {
    if (seed_ >= kFirstMixUpSeed) logs_.check_disks();
    const Roster& roster = logs_.roster();
    everyone_ = roster.logs;
    for (const Address& writer : writers_) {
      add(writer, [this](Env& env) {
        return std::make_shared<WritingActor>(env, logs_.roster(), subject_);
      });
    }
    for (const Address& reader : readers_) {
      add(reader, [this](Env& env) {
        Roster known = logs_.roster();
        if (!known.archivers.empty()) known.keepers[subject_.stream] = {pick(known.archivers)};
        return std::make_shared<ReadingActor>(env, known, subject_);
      });
    }
    add(surveyor_, [this](Env& env) {
      return std::make_shared<SurveyingActor>(env, logs_.roster(), subject_);
    });
    for (size_t archiver = 0; archiver < roster.archivers.size(); ++archiver) {
      add(roster.archivers[archiver], [this, archiver](Env& env) {
        return std::make_shared<ArchivingActor>(env, logs_.roster(), subject_.stream,
                                                archives_.at(archiver), kept_from_.at(archiver));
      });
    }

    if (world_.below(4) == 0) world_.set_latency(100us, world_.between(1ms, 8ms));
  }

  Outcome run() {
    try {
      for (int storm = 0; storm < kStorms; ++storm) {
        if (storm > 0 && mixes_up()) fork(false);
        rage();
        recover();
      }
    } catch (const Violation& violation) {
      outcome_.failure = violation.what();
    }
    outcome_.counts["entries"] = subject_.history.end().value;
    outcome_.counts["takeovers"] = subject_.takeovers;
    outcome_.counts["surveys"] = subject_.surveys;
    for (size_t node = 0; node < logs_.size(); ++node) {
      outcome_.counts["failed sync"] += logs_.disk(node).failed_syncs;
      outcome_.counts["full disk"] += logs_.disk(node).refused_writes;
      outcome_.counts["damaged entry"] += logs_.disk(node).damaged_reads;
    }
    outcome_.fingerprint = world_.fingerprint();
    return outcome_;
  }

 private:
  using Fault = void (Simulation::*)();

  bool mixes_up() const { return seed_ >= kFirstMixUpSeed && !changes_hosts(); }
  bool has_racks() const { return seed_ >= kFirstRacksSeed; }
  bool changes_hosts() const { return seed_ >= kFirstHostsSeed; }

  size_t draw_node_count() {
    if (has_racks()) return 5 + world_.below(5);
    if (changes_hosts()) return 3 + world_.below(5);
    return world_.below(3) == 0 ? 4 + world_.below(seed_ < kFirstWideSeed ? 2 : 5) : 3;
  }

  /// The cluster is copied while it writes. One of the two goes on, and the other starts from its
  /// disks: the copy is a clone, or else this one has been restored and the copy is its lost
  /// future.
  void fork(bool copy) {
    subject_.quiet = false;
    world_.run_for(span(10));
    const bool restored = world_.below(2) == 0;
    if (copy) world_.random().seed(~seed_);
    may_mix_up_ = !copy;
    if (restored == copy) return;
    for (const Address& process : everyone_) world_.kill(process, true);
    recover();
  }

  /// A node's disk, after this cluster has run by itself from the fork on.
  sim::Disk::Contents disk_of_copy(size_t node) {
    rage();
    recover();
    fork(true);
    if (world_.below(2) == 0) rage();
    recover();
    // Its views are saved within this time.
    world_.run_for(2s);
    return logs_.disk(node % logs_.size()).contents;
  }

  std::vector<Address> draw_archivers() {
    if (world_.below(2) == 0) return {};
    if (world_.below(2) == 0) return {"archiver-0"};
    return {"archiver-0", "archiver-1"};
  }

  void add(const Address& address, sim::World::Boot boot) {
    everyone_.push_back(address);
    world_.add(address, std::move(boot));
  }

  const Address& pick(const std::vector<Address>& from) { return from[world_.below(from.size())]; }
  /// Mostly a log node or a writer.
  const Address& victim() {
    const uint64_t pulse_random = world_.below(4);
    return pick(pulse_random < 2 ? logs_.roster().logs : pulse_random == 2 ? writers_ : everyone_);
  }
  /// From microseconds to seconds, with the scale of a takeover well covered.
  Duration span(int longest) { return world_.between({}, 1ms * (1 << world_.below(longest + 1))); }

  void note(const std::string& kind, const std::string& detail = {}) {
    spdlog::debug("{:.4f} {} {}", to_seconds(world_.now().time_since_epoch()), kind, detail);
    ++outcome_.counts[kind];
  }

  /// Ends a fault later in this storm.
  void undo(std::function<void()> action) {
    world_.after(span(12), [this, storm = storm_, action = std::move(action)] {
      if (storm == storm_) action();
    });
  }

  void rage() {
    weak_node_ = world_.below(logs_.size());
    weak_disk_hurt_ = false;
    lone_terms_.clear();
    terms_taken_out_.clear();
    old_copy_ = logs_.disk(weak_node_).contents;
    subject_.quiet = false;
    std::vector<Fault> faults(4, &Simulation::take_over);
    for (const Fault fault : {&Simulation::kill, &Simulation::pause, &Simulation::slow,
                              &Simulation::cut, &Simulation::isolate, &Simulation::reset,
                              &Simulation::lose_power, &Simulation::upset_etcd,
                              &Simulation::swap_disk, &Simulation::damage, &Simulation::upset_disk,
                              &Simulation::give_up, &Simulation::hand_over, &Simulation::narrow}) {
      faults.insert(faults.end(), world_.below(4), fault);
    }
    if (may_mix_up_) faults.insert(faults.end(), 3, &Simulation::mix_up_disk);
    if (changes_hosts()) {
      faults.insert(faults.end(),
                    {&Simulation::empty_etcd, &Simulation::drain, &Simulation::drain});
    }
    const int pace = 5 + static_cast<int>(world_.below(6));
    take_over();
    for (int fault = 0; fault < kFaultsPerStorm; ++fault) {
      world_.run_for(span(pace));
      check_objections();
      if (changes_hosts()) check_copies();
      (this->*faults[world_.below(faults.size())])();
    }
    world_.run_for(span(pace));
    if (world_.below(20) == 0) pause_for_long();
    ++storm_;
  }

  void take_over() {
    const Address& writer = pick(writers_);
    note("takeover tried", writer);
    world_.restart(writer);
    world_.set_paused(writer, false);
    world_.find<WritingActor>(writer)->take_over();
  }

  void kill() {
    const Address& process = victim();
    note("kill", process);
    world_.kill(process, world_.below(3) == 0);
    undo([this, process] { world_.restart(process); });
  }

  void pause() {
    const Address& process = victim();
    note("pause", process);
    world_.set_paused(process, true);
    undo([this, process] { world_.set_paused(process, false); });
  }

  /// Long enough for a log node to count as lost for good.
  void pause_for_long() {
    const Address& process = victim();
    note("long pause", process);
    world_.set_paused(process, true);
    world_.run_for(world_.between(20s, 60s));
  }

  void slow() {
    const Address& process = victim();
    note("slow process", process);
    world_.set_slow(process, span(7));
    undo([this, process] { world_.set_slow(process, {}); });
  }

  void narrow() {
    const Address& process = pick(everyone_);
    note("narrow network", process);
    world_.set_bandwidth(process, 2e5 * (1 << world_.below(8)));
    undo([this, process] { world_.set_bandwidth(process, 0); });
  }

  void cut_for_a_while(const Address& from, const Address& to) {
    note("cut", fmt::format("from {} to {}", from, to));
    world_.cut(from, to);
    undo([this, from, to] { world_.mend(from, to); });
  }

  void cut() {
    Address from = world_.below(3) == 0 ? victim() : pick(writers_);
    Address to = world_.below(4) == 0 ? "etcd" : pick(logs_.roster().logs);
    if (world_.below(3) == 0) std::swap(from, to);
    cut_for_a_while(from, to);
  }

  void isolate() {
    const Address& process = victim();
    const uint64_t ways = world_.below(3);
    if (ways != 0) cut_for_a_while(process, "*");
    if (ways != 1) cut_for_a_while("*", process);
  }

  void reset() {
    const Address& process = victim();
    note("reset links", process);
    world_.reset_links(process);
  }

  void lose_power() {
    if (world_.below(2) == 0) return;
    const bool everything = world_.below(2) == 0;
    note("power loss", everything ? "of everything" : "of the log nodes");
    for (const Address& process : everything ? everyone_ : logs_.roster().logs) {
      world_.kill(process, true);
      world_.after(span(7), [this, process] { world_.restart(process); });
    }
  }

  void upset_etcd() {
    if (world_.below(2) == 0) {
      note("etcd down");
      world_.set_etcd_up(false);
      undo([this] { world_.set_etcd_up(true); });
    } else {
      note("etcd stale");
      world_.set_etcd_stale(true);
      undo([this] { world_.set_etcd_stale(false); });
    }
  }

  /// As the runbook has it, but the hosts lose power in place of being stopped.
  void empty_etcd() {
    note("emptied etcd");
    for (size_t stops = world_.below(everyone_.size()); stops > 0; --stops) {
      world_.kill(victim());
      world_.run_for(span(10));
    }
    operator_.reset();
    for (const Address& process : everyone_) {
      world_.kill(process, true);
      undo([this, process] { world_.restart(process); });
    }
    world_.empty_etcd();
    note_lone_terms();
  }

  /// Empty if the disk has none.
  Segment last_segment(const sim::Disk::Contents& disk) const {
    const Chain chain = saved_views(disk.notes)[subject_.stream].chain;
    return chain.segments.empty() ? Segment() : chain.segments.back();
  }

  void note_lone_terms() {
    Epoch elsewhere;
    for (size_t node = 0; node < logs_.size(); ++node) {
      if (node == weak_node_) continue;
      elsewhere = std::max(elsewhere, last_segment(logs_.disk(node).contents).epoch);
    }
    const Segment inside = last_segment(logs_.disk(weak_node_).contents);
    if (inside.epoch > elsewhere) lone_terms_.insert(inside.writer);
    const Segment outside = last_segment(old_copy_);
    if (outside.epoch > std::max(elsewhere, inside.epoch)) terms_taken_out_.insert(outside.writer);
  }

  /// Whether the weak node's disk ends in a term that etcd was refounded without.
  bool has_a_forgotten_term() {
    const uint64_t writer = last_segment(logs_.disk(weak_node_).contents).writer;
    for (size_t node = 0; node < logs_.size(); ++node) {
      if (node == weak_node_) continue;
      const Chain chain = saved_views(logs_.disk(node).contents.notes)[subject_.stream].chain;
      for (const std::vector<Segment>& known : {chain.past, chain.segments}) {
        if (std::ranges::count(known, writer, &Segment::writer) > 0) return false;
      }
    }
    return terms_taken_out_.contains(writer);
  }

  void drain() {
    const size_t node = world_.below(logs_.size());
    if (hosts_.toggle(node)) note("change of hosts", logs_.address(node));
  }

  void swap_disk() {
    const Address& node = logs_.address(weak_node_);
    const bool empty = world_.below(2) == 0;
    note(empty ? "empty disk" : "old disk", node);
    weak_disk_hurt_ = true;
    sim::Disk::Contents now = logs_.disk(weak_node_).contents;
    terms_taken_out_.merge(lone_terms_);
    logs_.replace_disk(weak_node_, empty ? sim::Disk::Contents{} : old_copy_);
    if (!std::exchange(has_stranger_, false) && world_.below(2) == 0) old_copy_ = std::move(now);
    world_.after(span(7), [this, node] { world_.restart(node); });
  }

  /// There are no labels here, so only its history gives another cluster's disk away.
  void mix_up_disk() {
    const bool cloned = world_.below(3) != 0;
    const Address& node = logs_.address(weak_node_);
    note(cloned ? "cloned disk" : "foreign disk", node);
    std::optional<sim::Disk::Contents>& disk = cloned ? cloned_disk_ : foreign_disk_;
    if (!disk) disk = Simulation(cloned ? seed_ : seed_ + 1).disk_of_copy(weak_node_);
    logs_.replace_disk(weak_node_, *disk);
    has_stranger_ = true;
    world_.after(span(7), [this, node] { world_.restart(node); });
  }

  void check_objections() {
    for (size_t node = 0; node < logs_.size(); ++node) {
      if (logs_.objection(node).empty()) continue;
      if (node == weak_node_ && has_a_forgotten_term()) has_stranger_ = true;
      if (node != weak_node_ || !has_stranger_) {
        throw Violation(
            fmt::format("{} refuses its own disk: {}", logs_.address(node), logs_.objection(node)));
      }
      outcome_.counts["excluded disk"] = 1;
    }
  }

  void damage() {
    weak_disk_hurt_ = true;
    if (logs_.disk(weak_node_).damage(world_.random()())) note("bit flipped");
  }

  void upset_disk() {
    const size_t node = world_.below(logs_.size());
    sim::Disk& disk = logs_.disk(node);
    const uint64_t pulse_random = world_.below(4);
    note(pulse_random == 0 ? "slow disk" : "disk upset", logs_.address(node));
    if (pulse_random == 0) disk.slowness = span(10);
    if (pulse_random == 1) disk.space = store::Space::kReserve;
    if (pulse_random == 2) disk.space = store::Space::kFull;
    if (pulse_random == 3) disk.fail_next_sync = true;
    undo([this, node] { mend_disk(node); });
  }

  void mend_disk(size_t node) {
    sim::Disk& disk = logs_.disk(node);
    disk.slowness = {};
    disk.space = store::Space::kPlenty;
    disk.fail_next_sync = false;
    if (std::exchange(failed_syncs_[node], disk.failed_syncs) == disk.failed_syncs) return;
    world_.kill(logs_.address(node));
    world_.restart(logs_.address(node));
  }

  /// Giving up the one disk that may have lost data anyway must be safe at any time.
  void give_up() {
    operator_.emplace(operator_env_, subject_.stream);
    operator_->edit(
        [this](Chain& chain) { return give_up_node(chain, {.node = logs_.address(weak_node_)}); },
        [this](bool changed) {
          if (changed) note("operator's order");
        });
  }

  /// The stream is dealt to the second archiver. The first keeps what it has.
  void hand_over() {
    const std::vector<Address>& archivers = logs_.roster().archivers;
    if (archivers.size() < 2 || !kept_from_[0]) return;
    const auto* former = world_.find<ArchivingActor>(archivers[0]);
    if (former == nullptr || former->synced_end() == Offset{}) return;
    note("new archiver");
    kept_from_ = {std::nullopt, former->synced_end() - 1};
    for (const Address& archiver : archivers) {
      world_.kill(archiver);
      undo([this, archiver] { world_.restart(archiver); });
    }
  }

  void await(
      const std::string& what, Duration limit, const std::function<bool()>& done,
      const std::function<void()>& nudge = [] {}) {
    for (const Instant end = world_.now() + limit; !done(); world_.run_for(20ms)) {
      nudge();
      if (world_.now() < end) continue;
      std::string troubles;
      for (const Address& writer : writers_) {
        troubles += fmt::format(" [{}: {}]", writer, world_.find<WritingActor>(writer)->trouble());
      }
      throw Violation(fmt::format("no progress: {}{}", what, troubles));
    }
  }

  bool any_writer(bool (WritingActor::*is)() const) {
    return std::ranges::any_of(writers_, [&](const Address& writer) {
      return (world_.find<WritingActor>(writer)->*is)();
    });
  }

  /// The operator gives up the weak node only when told that it has lost what it acknowledged.
  void obey_pleas() {
    std::string troubles;
    for (const Address& writer : writers_) troubles += world_.find<WritingActor>(writer)->trouble();
    for (size_t node = 0; node < logs_.size(); ++node) {
      for (const Report& stream : logs_.report(node).parts) {
        troubles += fmt::to_string(fmt::join(stream.problems, ""));
      }
    }
    const bool asked =
        troubles.find(logs_.address(weak_node_) + " acknowledged") != std::string::npos;
    if (asked && !(operator_ && operator_->busy())) give_up();
  }

  bool all_read() {
    return std::ranges::all_of(readers_, [&](const Address& reader) {
      return world_.find<ReadingActor>(reader)->caught_up();
    });
  }

  void recover() {
    note("calm");
    subject_.quiet = false;
    world_.heal();
    for (const Address& process : everyone_) world_.set_bandwidth(process, 0);
    for (size_t node = 0; node < logs_.size(); ++node) mend_disk(node);
    if (world_.below(2) == 0) {
      note("abandoned");
      for (const Address& writer : writers_) {
        world_.kill(writer);
        world_.restart(writer);
      }
      // Readers that keep starting afresh may never reach the end of a long stream, so just one
      // does, once.
      subject_.quiet = true;
      world_.find<ReadingActor>(readers_.front())->start(true);
      await(
          "an abandoned stream hides entries", 2 * kRecoveryLimit, [&] { return all_read(); },
          [this] { obey_pleas(); });
      subject_.quiet = false;
    }
    const auto nudge = [this] {
      if (!any_writer(&WritingActor::writing)) take_over();
      obey_pleas();
    };
    const Offset goal = subject_.history.end() + 3;
    await(
        "nothing commits", kRecoveryLimit, [&] { return subject_.history.end() >= goal; }, nudge);
    check_objections();
    if (std::exchange(has_stranger_, false)) {
      logs_.replace_disk(weak_node_);
      world_.restart(logs_.address(weak_node_));
    }
    subject_.quiet = true;
    await(
        "a writer is stuck", kRecoveryLimit, [&] { return any_writer(&WritingActor::settled); },
        nudge);
    world_.find<ReadingActor>(readers_.front())->start(true);
    await(
        "a reader is stuck", kRecoveryLimit, [&] { return all_read(); }, nudge);
    await(
        "no survey finds the end", kRecoveryLimit,
        [&] { return world_.find<SurveyingActor>(surveyor_)->exact(); }, nudge);
    await(
        "an entry lacks three copies", kRepairLimit, [&] { return repaired(); }, nudge);
    if (logs_.roster().archivers.empty()) return;
    await(
        "archived entries are not trimmed", kRepairLimit, [&] { return trimmed(); }, nudge);
  }

  bool trimmed() {
    for (size_t node = 0; node < logs_.size(); ++node) {
      for (const auto& [segment, entries] : logs_.disk(node).contents.entries) {
        if (entries.begin()->first + 1 < subject_.history.end()) return false;
      }
    }
    return true;
  }

  bool repaired() { return !first_in_too_few(&racks::Site::host, kCopies, {}); }

  void check_copies() {
    std::set<uint64_t> excused;
    if (weak_disk_hurt_) excused.insert(site_of(logs_.roster(), logs_.address(weak_node_)).rack);
    if (const auto offset = first_in_too_few(&racks::Site::rack, kSyncsToCommit, excused)) {
      throw Violation(fmt::format("entry {} is not in two racks", *offset));
    }
  }

  /// Of the committed entries that are in no archive. The `excused` places count for each. Where
  /// there are no racks, each machine is one.
  std::optional<Offset> first_in_too_few(uint64_t racks::Site::*level, size_t wanted,
                                         const std::set<uint64_t>& excused) {
    const std::map<Offset, uint64_t>& committed = subject_.history.committed();
    std::vector places(committed.size(), excused);
    for (size_t node = 0; node < logs_.size(); ++node) {
      const sim::Disk& disk = logs_.disk(node);
      const uint64_t place = site_of(logs_.roster(), logs_.address(node)).*level;
      for (const auto& [segment, entries] : disk.contents.entries) {
        for (const auto& [offset, entry] : entries) {
          const auto known = committed.find(offset);
          if (known == committed.end() || !disk.holds(segment, offset)) continue;
          if (History::number_of(entry.head) == known->second) {
            places[offset.value].insert(place);
          }
        }
      }
    }
    const auto short_one = std::ranges::find_if(committed, [&](const auto& known) {
      return places[known.first.value].size() < wanted &&
             std::ranges::none_of(archives_, [&](const sim::Disk& archive) {
               return archive.holds(archive_segment(subject_.stream), known.first);
             });
    });
    return short_one == committed.end() ? std::nullopt : std::optional(short_one->first);
  }

  Subject subject_{.stream = "powder/bank"};
  std::array<sim::Disk, 2> archives_;
  /// Where each archiver began to follow the stream, if it does.
  std::array<std::optional<Offset>, 2> kept_from_{Offset{}, std::nullopt};
  const std::vector<Address> writers_{"writer-0", "writer-1", "writer-2"};
  const std::vector<Address> readers_{"reader-0", "reader-1"};
  const Address surveyor_ = "surveyor";
  uint64_t seed_;
  sim::World world_;
  sim::ChangingHosts hosts_;
  sim::LogNodes logs_;
  std::vector<Address> everyone_;
  Env& operator_env_ = world_.add_client("operator");
  std::optional<ChainEditor> operator_;
  int storm_ = 0;
  size_t weak_node_ = 0;
  bool weak_disk_hurt_ = false;
  sim::Disk::Contents old_copy_;
  /// Writers whose segment only the weak node's disk had when etcd was emptied. If that disk is out
  /// while the others refound etcd, their epoch is used again, and the disk is of another history.
  std::set<uint64_t> lone_terms_;
  /// Those whose disk was out when etcd was emptied, or has been since.
  std::set<uint64_t> terms_taken_out_;
  bool may_mix_up_ = false;
  /// Whether the weak node's disk came from another history.
  bool has_stranger_ = false;
  std::optional<sim::Disk::Contents> cloned_disk_;
  std::optional<sim::Disk::Contents> foreign_disk_;
  std::map<size_t, uint64_t> failed_syncs_;
  Outcome outcome_;
};

}  // namespace

Outcome simulate(uint64_t seed) {
  return Simulation(seed).run();
}

}  // namespace halvard::log
