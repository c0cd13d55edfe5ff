#include "sim/state.hpp"

namespace halvard::sim {
namespace {

constexpr Duration kTimeout = 800ms;

class EtcdClient : public MetaStore {
 public:
  EtcdClient(World::State& world, Process& process) : world_(world), process_(process) {}

  Pending get(const std::string& key, std::function<void(std::optional<MetaValue>)> done) override {
    return call<std::optional<MetaValue>>([key](World::State& world) { return read(world, key); },
                                          std::move(done));
  }

  Pending get_latest(const std::string& key,
                     std::function<void(std::optional<MetaValue>)> done) override {
    return call<std::optional<MetaValue>>([key](World::State& world) { return value(world, key); },
                                          std::move(done));
  }

  Pending list(const std::string& prefix,
               std::function<void(std::optional<std::vector<MetaValue>>)> done) override {
    return get_all(prefix, false, std::move(done));
  }

  Pending list_latest(const std::string& prefix,
                      std::function<void(std::optional<std::vector<MetaValue>>)> done) override {
    return get_all(prefix, true, std::move(done));
  }

  Pending swap(const std::string& key, int64_t revision, Bytes bytes,
               std::function<void(SwapResult)> done) override {
    return call<SwapResult>(
        [=](World::State& world) -> SwapResult {
          if (value(world, key).revision != revision) {
            return {SwapResult::kConflict, value(world, key)};
          }
          world.etcd_past[key].push_back(value(world, key));
          world.etcd[key] = {key, bytes, ++world.etcd_revision};
          return {SwapResult::kSwapped, value(world, key)};
        },
        std::move(done), world_.etcd_sync);
  }

 private:
  static MetaValue value(const World::State& world, const std::string& key) {
    const auto found = world.etcd.find(key);
    return found == world.etcd.end() ? MetaValue{.key = key} : found->second;
  }

  static MetaValue read(World::State& world, const std::string& key) {
    const std::vector<MetaValue>& past = world.etcd_past[key];
    return world.etcd_stale && !past.empty() ? past[world.below(past.size())] : value(world, key);
  }

  Pending get_all(const std::string& prefix, bool latest,
                  std::function<void(std::optional<std::vector<MetaValue>>)> done) {
    return call<std::optional<std::vector<MetaValue>>>(
        [prefix, latest](World::State& world) {
          std::vector<MetaValue> values;
          for (const auto& [key, value] : world.etcd) {
            if (!key.starts_with(prefix)) continue;
            if (MetaValue seen = latest ? value : read(world, key); seen.revision != 0)
              values.push_back(seen);
          }
          world.counts.values_listed += values.size();
          return values;
        },
        std::move(done));
  }

  /// A call that times out answers with a default `Result`. It may take effect even after that.
  template <class Result>
  Pending call(std::function<Result(World::State&)> operation, std::function<void(Result)> done,
               Duration sync = {}) {
    operation = [life = world_.etcd_life, act = std::move(operation)](World::State& world) {
      return world.etcd_life == life ? act(world) : Result{};
    };
    auto [handle, answer] = Pending::guard(std::move(done));
    const bool arrives = world_.etcd_up && !world_.is_cut(process_.address, "etcd") &&
                         (process_.host == nullptr || !process_.host->cut_off);
    if (arrives && !world_.is_cut("etcd", process_.address)) {
      auto result = std::make_shared<Result>();
      // The request waits in its host's queue, and the answer for about as long.
      const Duration queued = process_.host == nullptr
                                  ? Duration{}
                                  : std::max(process_.host->free_at, world_.now) - world_.now;
      const Duration there = queued + world_.latency() + 1ms + sync;
      world_.at(world_.now + there,
                [&world = world_, operation, result] { *result = operation(world); });
      world_.in_process(process_, there + sync + queued + world_.latency(),
                        [answer = answer, result] { answer(*result); });
    } else {
      if (arrives || world_.below(4) == 0) {
        world_.at(world_.now + world_.between({}, 2 * kTimeout),
                  [&world = world_, operation] { operation(world); });
      }
      world_.in_process(process_, kTimeout, [answer = answer] { answer(Result{}); });
    }
    return std::move(handle);
  }

  World::State& world_;
  Process& process_;
};

}  // namespace

std::unique_ptr<MetaStore> make_etcd_client(World::State& world, Process& process) {
  return std::make_unique<EtcdClient>(world, process);
}

}  // namespace halvard::sim
