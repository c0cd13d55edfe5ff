#include "sim/world.hpp"

#include "base/check.hpp"
#include "runtime/port.hpp"
#include "runtime/shelf.hpp"
#include "sim/state.hpp"

namespace halvard::sim {
namespace {

class SimEnv : public Env {
 public:
  SimEnv(World::State& world, Process& process)
      : world_(world),
        process_(process),
        clocks_(world.clocks[process.address]),
        etcd_(make_etcd_client(world, process)),
        shelf_(make_shelf(world, process)),
        clock_error_(process.host != nullptr ? Duration{} : world.between(-3600s, 3600s)) {}

  const Address& address() const override { return process_.address; }
  Instant now() const override {
    if (!clocks_) return world_.now;
    const Duration drift = world_.now.time_since_epoch() / 1000 * clocks_->drift_ppm / 1000;
    return world_.now + clocks_->steady_offset + drift;
  }
  uint64_t clock() const override {
    return clocks_ ? clocks_->name : std::hash<Address>()(address()) | 1;
  }
  int64_t wall_ns() const override {
    const Duration error = clocks_ ? clocks_->wall_error : clock_error_;
    return (world_.now.time_since_epoch() + World::kWallOffset + error).count();
  }
  uint64_t random() override { return world_.random(); }

  Pending after(Duration delay, std::function<void()> callback) override {
    auto [handle, fire] = Pending::guard(std::move(callback));
    world_.in_process(process_, std::max(delay, Duration{}), std::move(fire));
    return std::move(handle);
  }

  Pending offload(std::function<void()> work, std::function<void()> done) override {
    auto [handle, fire] = Pending::guard(std::move(done));
    background_free_ = std::max(background_free_, world_.now) + world_.between(100us, 5ms);
    auto queue = background_;
    queue->emplace_back([work = std::move(work), fire = std::move(fire)] {
      work();
      fire();
    });
    // Each turn takes the oldest job, so that slowness cannot reorder them.
    world_.in_process(process_, background_free_ - world_.now, [queue] {
      const std::function<void()> job = std::move(queue->front());
      queue->pop_front();
      job();
    });
    return std::move(handle);
  }

  std::unique_ptr<Link> dial(const Address& peer) override {
    return sim::dial(world_, process_, peer);
  }
  void listen(std::function<void(std::unique_ptr<Link>)> accept) override {
    process_.accept = std::move(accept);
  }
  Port& port() override { return port_; }
  MetaStore& meta() override { return *etcd_; }
  Shelf& shelf() override { return *shelf_; }

 private:
  World::State& world_;
  Process& process_;
  const std::optional<World::Clocks>& clocks_;
  std::unique_ptr<MetaStore> etcd_;
  std::unique_ptr<Shelf> shelf_;
  Port port_{*this, [this] { return read_paths(process_); }};
  /// The wall clock of a process without a host is wrong, by its own amount.
  Duration clock_error_;
  Instant background_free_;
  std::shared_ptr<std::deque<std::function<void()>>> background_ =
      std::make_shared<std::deque<std::function<void()>>>();
};

}  // namespace

void World::State::in_process(Process& process, Duration delay, std::function<void()> action) {
  if (process.slowness > Duration{}) delay += between({}, process.slowness);
  at(now + delay, [this, &process, life = process.life, action = std::move(action)]() mutable {
    if (process.life != life) return;
    if (process.paused) {
      process.deferred.push_back(std::move(action));
    } else {
      guarded(&process, action);
    }
  });
}

void World::catch_exceptions(std::function<void(const Address&)> handler) {
  state_->on_throw = [this, handler = std::move(handler)](const Address& address) {
    kill(address);
    handler(address);
  };
}

World::World(uint64_t seed) : state_(std::make_unique<State>(seed)) {}

World::~World() {
  for (auto& [address, process] : state_->processes) kill(address);
  // Dropping an action may close a link, which adds another.
  while (!state_->agenda.empty()) std::exchange(state_->agenda, {}).clear();
}

void World::place(const Address& address, Host& host) {
  state_->hosts[address] = &host;
}

void World::set_clocks(const Address& address, const Clocks& clocks) {
  state_->clocks[address] = clocks;
}

void World::set_cut_off(Host& host, bool cut_off) {
  host.cut_off = cut_off;
  if (!cut_off) retry_connections(*state_);
}

void World::add(const Address& address, Boot boot) {
  HALVARD_CHECK(!state_->processes.contains(address));
  state_->processes[address] = {
      .address = address, .boot = std::move(boot), .host = state_->hosts[address]};
  restart(address);
}

Env& World::add_client(const Address& address) {
  add(address, [](Env& /*env*/) { return nullptr; });
  return *state_->processes.at(address).env;
}

void* World::object_of(const Address& address) {
  return state_->processes.at(address).object.get();
}

void World::kill(const Address& address, bool silently) {
  Process& process = state_->processes.at(address);
  if (!process.env) return;
  process.died_silently = silently;
  process.paused = false;
  process.accept = nullptr;
  process.object.reset();
  process.deferred.clear();
  process.env.reset();
  ++process.life;
  retry_connections(*state_);
}

void World::restart(const Address& address) {
  Process& process = state_->processes.at(address);
  if (process.env) return;
  if (std::exchange(process.died_silently, false)) retry_connections(*state_);
  process.env = std::make_unique<SimEnv>(*state_, process);
  process.object = process.boot(*process.env);
}

void World::set_paused(const Address& address, bool paused) {
  Process& process = state_->processes.at(address);
  if (!process.env || process.paused == paused) return;
  process.paused = paused;
  if (paused) return;
  // What was deferred goes ahead of anything that falls due from now on.
  for (auto& action : std::exchange(process.deferred, {})) {
    const Duration slowness = std::exchange(process.slowness, {});
    state_->in_process(process, {}, std::move(action));
    process.slowness = slowness;
  }
  retry_connections(*state_);
}

void World::set_slow(const Address& address, Duration delay) {
  state_->processes.at(address).slowness = delay;
}

void World::tamper(const Address& address, std::function<void(Message&)> change) {
  state_->processes.at(address).tamper = std::move(change);
}

void World::cut(const Address& from, const Address& to) {
  state_->cuts.emplace(from, to);
}

void World::mend(const Address& from, const Address& to) {
  state_->cuts.erase({from, to});
  retry_connections(*state_);
}

void World::reset_links(const Address& address) {
  reset_connections(*state_, state_->processes.at(address));
}

void World::heal() {
  state_->cuts.clear();
  state_->etcd_up = true;
  state_->etcd_stale = false;
  for (auto& [address, process] : state_->processes) {
    process.slowness = {};
    set_paused(address, false);
    restart(address);
  }
  retry_connections(*state_);
}

void World::set_etcd_up(bool up) {
  state_->etcd_up = up;
}

void World::set_etcd_stale(bool stale) {
  state_->etcd_stale = stale;
}

void World::set_etcd_sync(Duration sync) {
  state_->etcd_sync = sync;
}

void World::empty_etcd() {
  ++state_->etcd_life;
  state_->etcd.clear();
  state_->etcd_past.clear();
}

void World::set_latency(Duration least, Duration most) {
  state_->least_latency = least;
  state_->most_latency = most;
}

void World::set_bandwidth(const Address& address, double bytes_per_second) {
  Process& process = state_->processes.at(address);
  process.outward.bytes_per_second = process.inward.bytes_per_second = bytes_per_second;
}

void World::set_bandwidth_at_once(const Address& address, double bytes_per_second) {
  set_rate(*state_, state_->processes.at(address), bytes_per_second);
}

bool World::is_port_full(const Address& address) {
  const std::unique_ptr<Env>& env = state_->processes.at(address).env;
  return env && !env->port().has_room();
}

void World::bypass_port(const Address& address) {
  state_->processes.at(address).bypasses_port = true;
}

void World::set_shelf_bytes(size_t bytes) {
  state_->shelf_bytes = bytes;
}

Instant World::now() const {
  return state_->now;
}

std::mt19937_64& World::random() {
  return state_->random;
}

uint64_t World::below(uint64_t bound) {
  return state_->below(bound);
}

Duration World::between(Duration least, Duration most) {
  return state_->between(least, most);
}

void World::after(Duration delay, std::function<void()> action) {
  state_->at(state_->now + delay, std::move(action));
}

void World::run_for(Duration duration) {
  const Instant end = state_->now + duration;
  while (!state_->agenda.empty() && state_->agenda.begin()->first <= end) {
    auto next = state_->agenda.extract(state_->agenda.begin());
    state_->now = next.key();
    next.mapped()();
  }
  state_->now = end;
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  const Instant end = state_->now + limit;
  while (!done()) {
    if (state_->now >= end) return false;
    run_for(1ms);
  }
  return true;
}

World::Counts World::counts() const {
  return state_->counts;
}

uint64_t World::fingerprint() const {
  return state_->fingerprint;
}

}  // namespace halvard::sim
