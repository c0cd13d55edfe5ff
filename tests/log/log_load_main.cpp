// Loads the log nodes of a running cluster as the reference instrument would, and times commits,
// deliveries and takeovers. It writes streams of its own, which no archiver trims.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>
#include <list>
#include <thread>

#include "base/error.hpp"
#include "cluster/access/cluster.hpp"
#include "platform/real_env.hpp"
#include "storage/log/client.hpp"

namespace halvard::log {
namespace {

constexpr Duration kPulse = Duration(1s) / 60;
constexpr uint64_t kPulsesPerWindow = 6;
constexpr uint32_t kReadersPerStream = 5;
constexpr uint32_t kSharesPerReader = 5;
constexpr uint32_t kBlockBytes = 1100;

struct Options {
  size_t streams = 8;
  size_t entry_bytes = 400'000;
  int seconds = 15;
  int takeovers = 50;
};

void print_times(const char* what, std::vector<Duration> times) {
  if (times.empty()) throw Error("no {} was timed", what);
  std::ranges::sort(times);
  const auto at = [&](size_t percent) {
    return 1e3 * to_seconds(times[(times.size() - 1) * percent / 100]);
  };
  fmt::print("{:<20} n={:<6} p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n", what, times.size(),
             at(50), at(99), at(100));
}

/// Stands for a node process: it has its own thread and links.
class NodeReader {
 public:
  NodeReader(const cluster::Cluster& cluster, const std::string& stream, uint32_t index)
      : env_(fmt::format("reader-{}-{}", stream, index), cluster.network()),
        client_(make_client(env_, cluster.facility.roster())) {
    Slice slice{.share_count = kReadersPerStream * kSharesPerReader};
    for (uint32_t share = 0; share < kSharesPerReader; ++share) {
      slice.shares.push_back(Share{index * kSharesPerReader + share});
    }
    reader_ = client_->read({.stream = stream, .slice = slice, .lazy = true}, [this](Delivery got) {
      if (got.offset.value % kPulsesPerWindow != kPulsesPerWindow - 1) return;
      delays_.push_back(env_.now().time_since_epoch() -
                        Duration(decode<int64_t>(got.head).value()));
    });
    thread_ = std::jthread([this] { env_.run(); });
  }
  ~NodeReader() { env_.stop(); }
  NodeReader(const NodeReader&) = delete;
  NodeReader& operator=(const NodeReader&) = delete;

  std::vector<Duration> finish() {
    env_.stop();
    thread_.join();
    return delays_;
  }

 private:
  shell::RealEnv env_;
  std::unique_ptr<Client> client_;
  std::unique_ptr<Reader> reader_;
  std::vector<Duration> delays_;
  std::jthread thread_;
};

struct Stream {
  std::string name;
  std::unique_ptr<Writer> writer;
  Offset committed;
  std::deque<Instant> appended;
};

Duration take_over(shell::RealEnv& env, Client& client, Stream& stream,
                   std::vector<Duration>& commits) {
  const Instant start = env.now();
  auto open = std::make_shared<bool>(false);
  stream.appended.clear();
  const auto on_open = [&stream, open](Offset next, const std::optional<Entry>& /*last*/) {
    stream.committed = next;
    *open = true;
  };
  const auto on_committed = [&](Offset end) {
    for (; stream.committed < end; ++stream.committed) {
      commits.push_back(env.now() - stream.appended.front());
      stream.appended.pop_front();
    }
  };
  stream.writer = client.write(stream.name, {on_open, on_committed});
  if (!env.run_until([&] { return *open; }, 30s)) throw Error("{}", stream.writer->trouble());
  return env.now() - start;
}

void run(const Options& options) {
  const cluster::Cluster cluster = cluster::load_cluster();
  shell::RealEnv env("log-load", cluster.network());
  const std::unique_ptr<Client> client = make_client(env, cluster.facility.roster());
  std::vector<Duration> commits;
  std::vector<Stream> streams(options.streams);
  std::list<NodeReader> readers;
  for (Stream& stream : streams) {
    stream.name = fmt::format("load/{:x}", env.random());
    take_over(env, *client, stream, commits);
    for (uint32_t index = 0; index < kReadersPerStream; ++index) {
      readers.emplace_back(cluster, stream.name, index);
    }
  }
  Entry entry{.body = Bytes(std::vector<uint8_t>(options.entry_bytes, 7))};
  for (uint32_t end = kBlockBytes; end <= options.entry_bytes; end += kBlockBytes) {
    entry.block_ends.push_back(end);
  }
  const auto append = [&](Stream& stream) {
    entry.head = encode(int64_t{env.now().time_since_epoch().count()});
    stream.appended.push_back(env.now());
    stream.writer->append(entry);
  };
  const auto wait = [&](Duration time) { env.run_until([] { return false; }, time); };

  const Instant start = env.now() + 500ms;
  for (int pulse = 0; pulse < 60 * options.seconds; ++pulse) {
    wait(start + pulse * kPulse - env.now());
    entry.phase = static_cast<uint64_t>(pulse);
    entry.wakes = entry.phase % kPulsesPerWindow == kPulsesPerWindow - 1;
    std::ranges::for_each(streams, append);
  }
  wait(1s);
  std::vector<Duration> deliveries;
  for (NodeReader& reader : readers)
    std::ranges::copy(reader.finish(), std::back_inserter(deliveries));
  print_times("append to commit", commits);
  print_times("append to delivery", deliveries);

  // Each takeover finds an entry on its way.
  std::vector<Duration> takeovers;
  for (int turn = 0; turn < options.takeovers; ++turn) {
    append(streams.front());
    takeovers.push_back(take_over(env, *client, streams.front(), commits));
    wait(20ms);
  }
  if (!takeovers.empty()) print_times("takeover", takeovers);
}

}  // namespace
}  // namespace halvard::log

int main(int argc, char** argv) {
  halvard::log::Options options;
  CLI::App app("Loads and times the log of the cluster that HALVARD_CLUSTER names.");
  app.add_option("--streams", options.streams)->check(CLI::Range(1, 64));
  app.add_option("--entry-bytes", options.entry_bytes)->check(CLI::Range(0, 100'000'000));
  app.add_option("--seconds", options.seconds)->check(CLI::Range(1, 600));
  app.add_option("--takeovers", options.takeovers);
  CLI11_PARSE(app, argc, argv);
  try {
    halvard::log::run(options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
  return 0;
}
