#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>

#include "runtime/env.hpp"
#include "runtime/role.hpp"
#include "sim/host.hpp"

namespace halvard::sim {

/// A whole cluster in one thread, with simulated time, network and etcd. A seed repeats a run.
class World {
 public:
  /// Starts a process. The process lasts as long as the object that this returns.
  using Boot = std::function<std::shared_ptr<void>(Env&)>;

  /// What a right wall clock adds to `now`.
  static constexpr Duration kWallOffset = 1'800'000'000s;

  /// A machine's two clocks, against the world's time.
  struct Clocks {
    /// As `Env::clock`.
    uint64_t name = 0;
    Duration wall_error{};
    Duration steady_offset{};
    /// By how many parts in a million the steady one runs fast.
    int64_t drift_ppm = 0;
  };

  explicit World(uint64_t seed);
  ~World();

  /// Says where a process that is yet to be added runs. `host` outlives the world.
  void place(const Address& address, Host& host);
  void set_cut_off(Host& host, bool cut_off);
  /// Adds a process and starts it.
  void add(const Address& address, Boot boot);
  /// Adds a process that runs nothing, for a test to act through.
  Env& add_client(const Address& address);
  /// What the process's `Boot` returned, or null while it is dead.
  template <class T>
  T* find(const Address& address) {
    return static_cast<T*>(object_of(address));
  }

  /// Its peers see their links close, unless `silently`, as when its machine loses power.
  void kill(const Address& address, bool silently = false);
  /// Starts a dead process again. Does nothing to a live one.
  void restart(const Address& address);
  /// A process that throws is killed, and `handler` is called while the exception is current.
  void catch_exceptions(std::function<void(const Address&)> handler);
  void set_paused(const Address& address, bool paused);
  /// They hold at once, and for its later lives. Only the wall clock of a live process may change.
  void set_clocks(const Address& address, const Clocks& clocks);
  /// Everything that the process does happens up to this much later.
  void set_slow(const Address& address, Duration delay);
  /// From now on `change` sees, and may alter, every message that the process sends.
  void tamper(const Address& address, std::function<void(Message&)> change);
  /// Holds what `from` sends to `to`. Either may be `*`, and etcd's address is `etcd`.
  void cut(const Address& from, const Address& to);
  void mend(const Address& from, const Address& to);
  /// Closes all the process's links, losing what was on its way.
  void reset_links(const Address& address);
  /// Ends every pause, slowness and cut, and restarts the dead.
  void heal();

  /// While etcd is down, calls time out, and some swaps take effect all the same.
  void set_etcd_up(bool up);
  /// While stale, a read gives any value that the key ever had, as an old or empty member might.
  void set_etcd_stale(bool stale);
  /// Each swap takes so long to take effect, and as long again to be answered.
  void set_etcd_sync(Duration sync);
  /// etcd loses all its keys.
  void empty_etcd();
  /// Each message takes between these two times.
  void set_latency(Duration least, Duration most);
  /// Limits what the process sends, and what it receives. Its busy links get equal parts.
  /// 0 lifts the limit.
  void set_bandwidth(const Address& address, double bytes_per_second);
  /// Also for what is on its wires, which otherwise keeps the port for as long as the old rate
  /// says.
  void set_bandwidth_at_once(const Address& address, double bytes_per_second);
  /// Whether the process lives, and finds that its port has no room.
  bool is_port_full(const Address& address);
  /// Links among the processes of which this is said stay within a machine, and pass no port.
  void bypass_port(const Address& address);
  /// How much each process's shelf holds before the oldest bytes go.
  void set_shelf_bytes(size_t bytes);

  Instant now() const;
  std::mt19937_64& random();
  /// Uniform from 0 to `bound` - 1.
  uint64_t below(uint64_t bound);
  Duration between(Duration least, Duration most);
  /// Runs `action` outside any process.
  void after(Duration delay, std::function<void()> action);
  void run_for(Duration duration);
  /// Returns whether `done` came true within `limit`.
  [[nodiscard]] bool run_until(const std::function<bool()>& done, Duration limit);
  /// A hash of every delivery so far. Two runs of one seed must agree on it.
  uint64_t fingerprint() const;

  /// What all processes have done so far.
  struct Counts {
    uint64_t dials = 0;
    uint64_t messages = 0;
    uint64_t values_listed = 0;
    /// Of shelves.
    uint64_t places_read = 0;
    uint64_t places_lost = 0;
  };
  Counts counts() const;

  struct State;

 private:
  void* object_of(const Address& address);

  std::unique_ptr<State> state_;
};

}  // namespace halvard::sim
