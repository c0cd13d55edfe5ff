// The cost of one hop, both ends together, and of a swap in etcd while a member is paused.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <thread>

#include "platform/process_setup.hpp"
#include "shell/rig.hpp"

namespace halvard::shell {
namespace {

/// Each message is acknowledged by an empty one before the next is sent.
void one_hop(benchmark::State& state) {
  const Rig rig(state.range(0) != 0);
  RealEnv server("server", rig.network);
  std::unique_ptr<Link> accepted;
  // The log keeps recent entries, so buffers are freed in bursts and not reused at once.
  std::vector<Message> recent;
  server.listen([&](std::unique_ptr<Link> link) {
    accepted = std::move(link);
    accepted->on_message = [&](const Message& message) {
      if (recent.size() == 16) recent.clear();
      recent.push_back(message);
      accepted->send_packet({message.type});
    };
  });
  const std::jthread serving([&] { server.run(); });

  RealEnv client("client", rig.network);
  const std::unique_ptr<Link> link = client.dial("server");
  bool answered = false;
  link->on_message = [&](const Message& /*message*/) { answered = true; };
  const Bytes body(std::vector<uint8_t>(static_cast<size_t>(state.range(1)), 1));
  for ([[maybe_unused]] auto _ : state) {
    link->send_packet({0x0101, {body}});
    client.run_until([&] { return std::exchange(answered, false); });
  }
  state.SetBytesProcessed(state.iterations() * state.range(1));
  server.stop();
}
BENCHMARK(one_hop)
    ->ArgNames({"tls", "bytes"})
    ->ArgsProduct({{0, 1}, {100, 40'000, 400'000}})
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMicrosecond);

/// The wait for a small answer while `range(0)` other processes dial the same server at once.
void answer_during_handshakes(benchmark::State& state) {
  constexpr size_t kDiallers = 4;
  const Rig rig(true);
  RealEnv server("server", rig.network);
  server.answer(0x0101, [](const Message& message) { return Packet{message.type}; });
  const std::jthread serving([&] { server.run(); });
  const auto ask = [](RealEnv& env, std::span<const std::unique_ptr<Link>> links) {
    size_t answers = 0;
    for (const auto& link : links) {
      link->on_message = [&answers](const Message& /*message*/) { ++answers; };
      link->send_packet({0x0101});
    }
    env.run_until([&] { return answers == links.size(); });
  };

  RealEnv client("client", rig.network);
  const std::array link{client.dial("server")};
  ask(client, link);
  for ([[maybe_unused]] auto _ : state) {
    std::atomic<size_t> dialling = kDiallers;
    std::vector<std::jthread> crowd;
    while (crowd.size() < kDiallers) {
      crowd.emplace_back([&] {
        RealEnv env("crowd", rig.network);
        std::vector<std::unique_ptr<Link>> links(static_cast<size_t>(state.range(0)) / kDiallers);
        for (auto& each : links) each = env.dial("server");
        ask(env, links);
        --dialling;
      });
    }
    Duration longest{};
    while (dialling > 0) {
      const Instant asked = client.now();
      ask(client, link);
      longest = std::max(longest, client.now() - asked);
      client.run_for(1ms);
    }
    state.SetIterationTime(to_seconds(longest));
  }
  server.stop();
}
BENCHMARK(answer_during_handshakes)
    ->Arg(600)
    ->Iterations(5)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

/// 0 pauses no member, 1 a follower and 2 the leader. Each swap is the first after the pause began.
void swap_with_pause(benchmark::State& state) {
  const EtcdTrio etcd;
  RealEnv env("client", etcd.network());
  int64_t revision = 0;
  const auto swap = [&] {
    const Instant started = env.now();
    for (bool known = false; !known;) {
      const Pending call = env.meta().swap("key", revision, {}, [&](const SwapResult& result) {
        known = result.outcome != SwapResult::kUnknown;
        if (known) revision = result.current.revision;
      });
      env.run_until([&] { return !call.waiting(); });
    }
    return to_seconds(env.now() - started);
  };
  std::vector<double> waits;
  for ([[maybe_unused]] auto _ : state) {
    for (int i = 0; i < 10; ++i) swap();
    const size_t victim = (etcd.leader() + (state.range(0) == 2 ? 0 : 1 + waits.size() % 2)) % 3;
    if (state.range(0) != 0) etcd.signal(victim, SIGSTOP);
    env.run_for(2ms);
    state.SetIterationTime(waits.emplace_back(swap()));
    etcd.signal(victim, SIGCONT);
    env.run_for(200ms);
  }
  std::ranges::sort(waits);
  state.counters["median_ms"] = 1e3 * waits[waits.size() / 2];
  state.counters["max_ms"] = 1e3 * waits.back();
}
BENCHMARK(swap_with_pause)
    ->DenseRange(0, 2)
    ->Iterations(20)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace halvard::shell

/// `--default-malloc` shows what the allocator's tuning is worth.
int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  halvard::shell::allow_many_files();
  if (argc < 2 || std::string_view(argv[1]) != "--default-malloc") {
    halvard::shell::retain_freed_memory(halvard::shell::kUsualFreedMemory);
  }
  benchmark::RunSpecifiedBenchmarks();
}
