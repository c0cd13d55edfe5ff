// Copy this to tests/log/probe_main.cpp, and run probe_main SEED.
// Log readers on a network that is too narrow for a while. Simulated time.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "log/log_nodes.hpp"
#include "log/placement.hpp"

using namespace halvard;
using namespace halvard::log;

struct Case {
  std::string name;
  int readers = 12, streams = 1;
  bool whole = false;
  size_t entry_bytes = 50'000;
  double log_port = 0, reader_port = 0;  // in multiples of the need
  double squeeze = 0.5, squeeze_s = 3;
  int only = -1;  // squeeze this log node alone
  bool pauses = false, outage = false, stalls = false, only_slow = false;
};

std::string run(const Case& c, uint64_t seed) {
  sim::World world(seed);
  sim::LogNodes logs(world, 3);
  world.set_latency(500us, 1500us);
  auto wc = make_client(world.add_client("w"), logs.roster());
  std::vector<std::unique_ptr<Writer>> writers;
  int open = 0;
  for (int s = 0; s < c.streams; ++s)
    writers.push_back(
        wc->write(fmt::format("s{}", s), {[&](Offset, auto) { ++open; }, [](Offset) {}, [] {}}));
  std::ignore = world.run_until([&] { return open == c.streams; }, 5s);
  std::vector<std::unique_ptr<Client>> clients;
  std::vector<std::unique_ptr<Reader>> readers;
  std::vector<Instant> made;
  std::vector<double> worst;  // per pulse
  std::vector<int> got;
  double useful = 0;
  for (int r = 0; r < c.readers; ++r) {
    clients.push_back(make_client(world.add_client(fmt::format("r{}", r)), logs.roster()));
    for (int s = 0; s < c.streams; ++s) {
      Slice slice{.share_count = 2, .shares = {Share(r % 2)}};
      if (c.whole) slice = {.whole = true};
      readers.push_back(clients.back()->read(
          {.stream = fmt::format("s{}", s), .slice = slice, .lazy = true}, [&](Delivery d) {
            useful += d.parts[0].size() + 256;
            ++got[d.offset.value];
            worst[d.offset.value] = to_seconds(world.now() - made[d.offset.value]);
          }));
    }
  }
  const size_t size = c.entry_bytes * (c.whole ? 1 : 2);
  const Bytes body{std::vector<uint8_t>(size)};
  const double need = 60.0 * c.entry_bytes * c.streams;
  const auto ports = [&](double f) {
    for (int n = 0; n < 3; ++n)
      world.set_bandwidth(logs.address(n), (c.only < 0 || c.only == n ? f : 1) * c.log_port * need *
                                               c.readers / (c.whole ? 3 : 2));
    for (int r = 0; r < c.readers; ++r)
      world.set_bandwidth(fmt::format("r{}", r), (c.only < 0 ? f : 1) * c.reader_port * need);
  };
  ports(1);
  const int begin = 180, end = begin + 60 * c.squeeze_s, total = 60 * 30;
  for (int p = 0; p < total; ++p) {
    if (p == begin && !c.pauses && !c.outage) ports(c.squeeze);
    if (p == end) ports(1);
    if (p == end && c.only_slow)
      for (auto& a : {preferred_nodes(logs.roster(), "s0")[1]})
        world.set_bandwidth(a, c.squeeze * c.log_port * need * c.readers / 2);
    if (c.outage && (p == begin || p == end))
      for (int r = 0; r < c.readers; ++r) world.set_paused(fmt::format("r{}", r), p == begin);
    if (c.pauses && p % 300 == 180) world.set_paused(logs.address(p / 300 % 3), true);
    if (c.pauses && p % 300 == 299) world.heal();
    // Congestion loses packets: while windows are late, each link stalls for 200 ms every 2 s.
    for (int r = 0; c.stalls && p > 30 && got[p - 18] < c.readers * c.streams && r < c.readers * 3;
         ++r) {
      if (world.below(120) != 0) continue;
      const Address from = logs.address(r % 3), to = fmt::format("r{}", r / 3);
      world.cut(from, to);
      world.after(200ms, [&world, from, to] { world.mend(from, to); });
    }
    made.push_back(world.now());
    worst.push_back(0);
    got.push_back(0);
    for (auto& w : writers)
      w->append({.reach = Pulse(p + 1),
                 .wakes = p % 6 == 5,
                 .body = body,
                 .block_ends = {uint32_t(size / 2), uint32_t(size)}});
    world.run_for(16667us);
  }
  double sent = 0;
  for (int n = 0; n < 3; ++n) sent += logs.report(n).metrics.at("log_sent_bytes_total");
  int last_late = 0;
  double most = 0, calm = 0;
  std::vector<double> all;
  for (int p = 5; p < total - 30; p += 6) {
    const double d = got[p] == c.readers * c.streams ? worst[p] : 99;
    if (d > 0.25) last_late = p;
    if (p > 120 && p < begin - 6) calm = std::max(calm, d);
    if (p > 120) {
      most = std::max(most, d);
      all.push_back(d);
    }
  }
  std::ranges::sort(all);
  return fmt::format(
      "{:34} sent x{:.2f}  calm {:4.0f} p50 {:5.0f} worst {:5.0f} ms  on time after {:4.1f} s",
      c.name, sent / useful, calm * 1e3, all[all.size() / 2] * 1e3, most * 1e3,
      std::max(0, last_late - end) / 60.0);
}

int main(int argc, char** argv) {
  spdlog::set_level(spdlog::level::err);
  const std::vector<Case> cases{
      {.name = "log ports 1.3", .log_port = 1.3},
      {.name = "log ports 2, whole", .whole = true, .log_port = 2, .squeeze = 0.25},
      {.name = "log ports 2, to 0.2", .log_port = 2, .squeeze = 0.2},
      {.name = "log ports 1.3, small", .readers = 48, .entry_bytes = 5000, .log_port = 1.3},
      {.name = "reader ports 1.3", .reader_port = 1.3},
      {.name = "reader ports 1.3, 4 streams",
       .streams = 4,
       .entry_bytes = 12000,
       .reader_port = 1.3},
      {.name = "reader ports 1.3, 12 streams",
       .streams = 12,
       .entry_bytes = 4000,
       .reader_port = 1.3},
      {.name = "reader ports 2, to 0.1", .reader_port = 2, .squeeze = 0.1},
      {.name = "reader ports 2, 4 streams, 0.1",
       .streams = 4,
       .entry_bytes = 12000,
       .reader_port = 2,
       .squeeze = 0.1},
      {.name = "both 1.5, 4 streams",
       .streams = 4,
       .entry_bytes = 12000,
       .log_port = 1.5,
       .reader_port = 1.5},
      {.name = "both 2, stalls", .log_port = 2, .reader_port = 2, .squeeze = 0.25, .stalls = true},
      {.name = "both 2, 4 streams, stalls",
       .streams = 4,
       .entry_bytes = 12000,
       .log_port = 2,
       .reader_port = 2,
       .squeeze = 0.25,
       .stalls = true},
      {.name = "outage, reader ports 2", .reader_port = 2, .outage = true},
      {.name = "outage, both 2, 4 streams",
       .streams = 4,
       .entry_bytes = 12000,
       .log_port = 2,
       .reader_port = 2,
       .outage = true},
      {.name = "one log port 10 to 0.5",
       .log_port = 10,
       .squeeze = 0.05,
       .squeeze_s = 15,
       .only = 1},
      {.name = "one log port 10 to 0.5 (2)",
       .log_port = 10,
       .squeeze = 0.05,
       .squeeze_s = 15,
       .only = 2},
      {.name = "outage, one log port slow",
       .log_port = 4,
       .squeeze = 0.15,
       .outage = true,
       .only_slow = true},
      {.name = "pauses, wide", .pauses = true},
      {.name = "pauses, ports 10", .log_port = 10, .reader_port = 10, .pauses = true},
      {.name = "pauses, ports 3", .log_port = 3, .reader_port = 3, .pauses = true},
  };
  std::vector<std::string> lines(cases.size());
  {
    std::vector<std::jthread> threads;
    for (size_t i = 0; i < cases.size(); ++i)
      threads.emplace_back([&, i] { lines[i] = run(cases[i], argc > 1 ? atoi(argv[1]) : 1); });
  }
  for (auto& line : lines) fmt::print("{}\n", line);
}
