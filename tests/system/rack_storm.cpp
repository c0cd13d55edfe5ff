#include "system/rack_storm.hpp"

#include "system/racked_hosts.hpp"

namespace halvard::system {
namespace {

using Hosts = RackedHosts::Hosts;

constexpr size_t kRackPulses = 1200;
constexpr int kPassingFaults = 2;
/// While one rack is away, the other two complete each window within this time.
constexpr Duration kCompleteWithin = 1500ms;
constexpr Duration kLogCleanWithin = 15s;
/// Longer than the log and the archive take to give a silent host's place to another.
constexpr Duration kBetweenLosses = 45s;
constexpr const char* kIdleStream = "sim/idle";

class RackStorm {
 public:
  RackStorm(uint64_t seed, uint32_t copies, bool trace)
      : seed_(seed),
        trace_(trace),
        hosts_(seed, copies),
        cluster_(seed, kRackPulses, hosts_.adjust(), OpenWindows::kMaxHeld, kWindowPartBytes,
                 hosts_.plan()) {}

  StormOutcome run() && {
    if (!cluster_.start()) return {.violations = {"the cluster did not start"}};
    cluster_.command({.kind = Command::Kind::kStartRun});
    world_.run_for(world_.between(500ms, 1500ms));
    for (int fault = 0; fault < kPassingFaults; ++fault) {
      strike_a_rack();
      // The next rack may go at the very moment when the log stops complaining.
      await_clean_log();
    }
    seed_ % 3 == 0 ? lose_hosts_in_turn() : lose_a_rack();
    open_idle_stream();
    if (!cluster_.finish(60s)) fail("windows stayed incomplete");
    count_copies(1);
    std::ranges::copy(cluster_.verdict(), std::back_inserter(outcome_.violations));
    if (trace_) print_late_frames();
    outcome_.fingerprint = world_.fingerprint();
    return std::move(outcome_);
  }

 private:
  void note(const std::string& text) const {
    if (trace_) fmt::print("{:8.3f} {}\n", to_seconds(world_.now() - cluster_.started_at()), text);
  }

  void print_late_frames() const {
    for (const auto& [at, frame] : cluster_.arrivals()) {
      const Duration wait = at - cluster_.closed_at(frame.window);
      if (wait < 250ms && frame.complete) continue;
      fmt::print("{:8.3f} frame {} waited {:.3f}, missing {}\n",
                 to_seconds(at - cluster_.started_at()), frame.window.begin, to_seconds(wait),
                 fmt::join(frame.missing, " "));
    }
  }

  void fail(const std::string& violation) { note(outcome_.violations.emplace_back(violation)); }

  void fired(const std::string& kind, const Hosts& hosts) {
    ++outcome_.faults[kind];
    note(fmt::format("{} {}: {}", kind, fmt::join(hosts, " "),
                     fmt::join(hosts_.processes_on(hosts), " ")));
  }

  template <class Items>
  auto pick(const Items& items) {
    return *std::next(items.begin(), static_cast<ptrdiff_t>(world_.below(items.size())));
  }

  Hosts all_but(const Hosts& some) const {
    Hosts others = hosts_.all();
    for (const std::string& host : some) others.erase(host);
    return others;
  }

  /// Sources and viewers still reach both sides. etcd has its majority on the other.
  void split_off(const Hosts& rack) {
    fired("split rack", rack);
    std::vector<Address> others = hosts_.processes_on(all_but(rack));
    others.emplace_back("etcd");
    for (const Address& inside : hosts_.processes_on(rack)) {
      for (const Address& outside : others) {
        world_.cut(inside, outside);
        world_.cut(outside, inside);
      }
    }
  }

  void switch_off(const std::string& kind, const Hosts& hosts) {
    fired(kind, hosts);
    for (const Address& process : hosts_.processes_on(hosts)) world_.kill(process, true);
  }

  void strike_a_rack() {
    const Hosts rack = pick(hosts_.racks());
    world_.below(3) == 0 ? switch_off("power rack", rack) : split_off(rack);
    watch_two_racks();
    open_idle_stream();
    if (world_.below(2) == 0) {
      // What is left may be a single rack, which must then acknowledge nothing.
      switch_off("power host", {pick(all_but(rack))});
      world_.run_for(world_.between(100ms, 2s));
      count_copies(2);
    }
    world_.heal();
    note("healed");
    const Instant healed = world_.now();
    if (!world_.run_until([&] { return complete_until() >= healed + 500ms; }, 6s)) {
      fail("frames did not catch up after healing");
    }
  }

  void lose_a_rack() {
    const Hosts rack = pick(hosts_.racks());
    if (world_.below(3) != 0) {
      split_off(rack);
      watch_two_racks();
    }
    switch_off("lose rack", lost_ = rack);
  }

  /// Each rack that can spare one loses a host. They may be all of a stream's log nodes.
  void lose_hosts_in_turn() {
    for (const Hosts& rack : hosts_.racks()) {
      if (rack.size() == 1) continue;
      const std::string host = pick(rack);
      lost_.insert(host);
      // Only a change of the facility file moves a process.
      if (!hosts_.can_do_without(lost_)) {
        lost_.erase(host);
        continue;
      }
      switch_off("lose host", {host});
      world_.run_for(kBetweenLosses);
      count_copies(2);
    }
  }

  void watch_two_racks() {
    const Instant began = world_.now();
    for (const Duration most : {400ms, 3500ms}) {
      world_.run_for(world_.between(most / 4, most));
      count_copies(2);
    }
    if (world_.now() - std::max(complete_until(), began) > kCompleteWithin) {
      fail("frames stopped completing while one rack was away");
    }
  }

  /// When the last window closed that viewers have seen complete.
  Instant complete_until() {
    const Pulse last = cluster_.script().pulses.rbegin()->first;
    for (const auto& [at, frame] : std::span(cluster_.arrivals()).subspan(frames_seen_)) {
      if (!frame.complete) continue;
      complete_until_ = std::max(
          complete_until_, frame.window.end > last ? at + 60s : cluster_.closed_at(frame.window));
    }
    frames_seen_ = cluster_.arrivals().size();
    return complete_until_;
  }

  void count_copies(size_t racks) {
    if (const size_t blocks = hosts_.blocks_in_too_few_racks(cluster_, racks, lost_)) {
      fail(fmt::format("{} blocks of acknowledged events are in fewer than {} racks", blocks,
                       racks));
    }
  }

  /// As a command does: it writes one entry, and leaves the stream without a writer.
  void open_idle_stream() {
    const auto client = log::make_client(desk_, cluster_.logs().roster());
    bool saved = false;
    std::unique_ptr<log::Writer> writer;
    std::function<void()> open = [&] {
      writer = client->write(kIdleStream, {.on_open = [&](auto&&... /*at*/) { writer->append({}); },
                                           .on_committed = [&](Offset /*end*/) { saved = true; },
                                           .on_fenced = [&] { open(); }});
    };
    open();
    if (!world_.run_until([&] { return saved; }, 10s))
      fail("an idle stream is stuck. " + writer->trouble());
  }

  std::string log_problem() {
    for (size_t node = 0; node < cluster_.logs().size(); ++node) {
      Report report = cluster_.logs().report(node);
      for (const std::string& problem : report.problems) {
        if (problem.find("rejoin") != std::string::npos) return problem;
      }
      if (report.metrics["log_missing_entries"] > 0) return report.problems.front();
      for (const Report& stream : report.parts) {
        if (!stream.problems.empty()) return stream.name + ": " + stream.problems.front();
      }
    }
    return {};
  }

  void await_clean_log() {
    for (const Instant began = world_.now(); !log_problem().empty(); world_.run_for(100ms)) {
      if (world_.now() - began > kLogCleanWithin)
        return fail("a complaint outlived the storm: " + log_problem());
    }
  }

  uint64_t seed_;
  bool trace_;
  StormOutcome outcome_;
  RackedHosts hosts_;
  Cluster cluster_;
  sim::World& world_ = cluster_.world();
  Env& desk_ = world_.add_client("desk");
  /// They never return.
  Hosts lost_;
  size_t frames_seen_ = 0;
  Instant complete_until_;
};

}  // namespace

StormOutcome run_rack_storm(uint64_t seed, uint32_t copies, bool trace) {
  return RackStorm(seed, copies, trace).run();
}

}  // namespace halvard::system
