#pragma once

#include <deque>
#include <list>

#include "runtime/path_state.hpp"
#include "sim/world.hpp"

namespace halvard::sim {

/// One direction of a process's network port.
struct Wire {
  /// 0 means no limit.
  double bytes_per_second = 0;
  Instant free_at;

  /// Queues some bytes, and returns when they will have passed.
  Instant carry(Instant now, size_t bytes) {
    if (bytes_per_second == 0) return now;
    const double nanoseconds = 1e9 * static_cast<double>(bytes) / bytes_per_second;
    return free_at = std::max(free_at, now) + Duration(static_cast<int64_t>(nanoseconds));
  }
};

class Connection;

struct Process {
  Address address;
  World::Boot boot;
  Host* host = nullptr;
  /// Rises at each death, so that what was meant for an earlier life is dropped.
  uint64_t life = 0;
  bool paused = false;
  bool died_silently = false;
  Duration slowness{};
  Wire outward;
  Wire inward;
  bool bypasses_port = false;
  std::function<void(Message&)> tamper;
  /// Its open links, each with its own side.
  std::list<std::pair<const Connection*, size_t>> links;
  std::unique_ptr<Env> env;
  std::shared_ptr<void> object;
  std::function<void(std::unique_ptr<Link>)> accept;
  /// What fell due during a pause.
  std::vector<std::function<void()>> deferred;
};

struct World::State {
  explicit State(uint64_t seed) : random(seed) {}

  uint64_t below(uint64_t bound) { return random() % bound; }
  Duration between(Duration least, Duration most) {
    return least + Duration(below(static_cast<uint64_t>((most - least).count()) + 1));
  }
  Duration latency() { return between(least_latency, most_latency); }
  bool is_cut(const Address& from, const Address& to) const {
    return !cuts.empty() &&
           (cuts.contains({from, to}) || cuts.contains({from, "*"}) || cuts.contains({"*", to}));
  }

  void at(Instant when, std::function<void()> action) { agenda.emplace(when, std::move(action)); }
  /// Runs `action` in the process's present life, once it is awake.
  template <class Action>
  void guarded(const Process* process, const Action& action) const {
    if (!on_throw || process == nullptr) return action();
    try {
      action();
    } catch (...) {
      on_throw(process->address);
    }
  }
  void in_process(Process& process, Duration delay, std::function<void()> action);

  std::mt19937_64 random;
  Instant now{1000s};
  uint64_t fingerprint = 0;
  std::function<void(const Address&)> on_throw;
  Counts counts;
  Duration least_latency = 50us;
  Duration most_latency = 500us;
  std::set<std::pair<Address, Address>> cuts;
  bool etcd_up = true;
  bool etcd_stale = false;
  Duration etcd_sync{};
  /// A call ends with the life of etcd that it was made in.
  uint64_t etcd_life = 0;
  int64_t etcd_revision = 0;
  /// What each key held before each change.
  std::map<std::string, std::vector<MetaValue>> etcd_past;
  std::map<std::string, MetaValue> etcd;
  size_t shelf_bytes = size_t{64} << 20;
  uint64_t last_shelf = 0;
  std::map<uint64_t, const Shelf*> shelves;
  std::map<Address, Host*> hosts;
  std::map<Address, std::optional<World::Clocks>> clocks;
  std::map<Address, Process> processes;
  std::list<std::weak_ptr<Connection>> connections;
  std::multimap<Instant, std::function<void()>> agenda;
};

std::unique_ptr<Link> dial(World::State& world, Process& from, const Address& to);
/// What a kernel would know of the process's links that pass a port.
std::vector<PathState> read_paths(const Process& process);
/// Delivers whatever a pause, a cut or a silent death has been holding up.
void retry_connections(World::State& world);
/// Gives the process's port another rate, also for what is already on its wires.
void set_rate(World::State& world, Process& process, double bytes_per_second);
void reset_connections(World::State& world, const Process& process);

std::unique_ptr<Shelf> make_shelf(World::State& world, const Process& process);
std::unique_ptr<MetaStore> make_etcd_client(World::State& world, Process& process);

}  // namespace halvard::sim
