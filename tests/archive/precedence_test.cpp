// A log node tells its disk which reads are the archiver's.

#include <gtest/gtest.h>

#include "log/log_nodes.hpp"
#include "log/memory_store.hpp"
#include "storage/log/archive_port.hpp"
#include "storage/log/node.hpp"

namespace halvard::archive {
namespace {

/// It has time for no reads but the archiver's.
struct CrowdedStore : sim::MemoryStore {
  using MemoryStore::MemoryStore;
  using Answer = std::function<void(std::vector<log::Entry>)>;

  Pending read(const store::SegmentId&, Offset, size_t, Answer done) override {
    return Pending::guard(std::move(done)).first;
  }
  Pending read_to_archive(const store::SegmentId& segment, Offset from, size_t max_bytes,
                          Answer done) override {
    return MemoryStore::read(segment, from, max_bytes, std::move(done));
  }
};

struct CrowdedNode {
  CrowdedNode(Env& env, const log::Roster& roster)
      : store(env, disk), node(log::make_node(env, store, roster)) {}

  sim::Disk disk;
  CrowdedStore store;
  std::unique_ptr<Role> node;
};

TEST(Precedence, AnArchiverCatchesUpFromDisksThatServeNobodyElse) {
  constexpr uint64_t kEntries = 300;
  sim::World world(1);
  const log::Roster roster{.logs = {"log-0", "log-1", "log-2"}};
  for (const Address& address : roster.logs) {
    world.add(address, [&](Env& env) { return std::make_shared<CrowdedNode>(env, roster); });
  }
  const auto client = log::make_client(world.add_client("client"), roster);
  bool open = false;
  const auto writer =
      client->write("bank", {[&](Offset, const auto&) { open = true; }, [](Offset) {}, [] {}});
  ASSERT_TRUE(world.run_until([&] { return open; }, 5s));
  for (uint64_t entry = 0; entry < kEntries; ++entry) {
    writer->append({.reach = Pulse{entry}, .wakes = true});
    world.run_for(10ms);
  }

  Env& env = world.add_client("archiver-0");
  sim::Disk disk;
  sim::MemoryStore archive(env, disk);
  const auto port = log::make_archive_port(env, archive, roster);
  uint64_t archived = 0;
  uint64_t replayed = 0;
  const auto keeper = port->follow("bank", Offset{}, [&](const log::Entry&) { ++archived; }, {});
  const auto replay = client->read({"bank", Offset{}}, [&](const log::Delivery&) { ++replayed; });
  EXPECT_TRUE(world.run_until([&] { return archived == kEntries; }, 10s));
  EXPECT_EQ(replayed, 0);
}

TEST(Precedence, AnArchiversStreamsShareAFewDeliveriesASecond) {
  sim::World world(1);
  sim::LogNodes logs(world, 3);
  const auto client = log::make_client(world.add_client("client"), logs.roster());
  Env& env = world.add_client("archiver-0");
  sim::Disk disk;
  sim::MemoryStore archive(env, disk);
  const auto port = log::make_archive_port(env, archive, logs.roster());
  std::vector<std::unique_ptr<log::Writer>> writers;
  std::vector<std::unique_ptr<log::Reader>> keepers;
  std::vector<Instant> arrivals;
  size_t open = 0;
  for (const char* stream : {"a", "b", "c", "d", "e", "f"}) {
    writers.push_back(
        client->write(stream, {[&](Offset, const auto&) { ++open; }, [](Offset) {}, [] {}}));
    keepers.push_back(port->follow(
        stream, Offset{}, [&](const log::Entry&) { arrivals.push_back(world.now()); }, {}));
  }
  ASSERT_TRUE(world.run_until([&] { return open == writers.size(); }, 5s));
  for (uint64_t entry = 0; entry < 300; ++entry) {
    writers[entry % writers.size()]->append({.reach = Pulse{entry}, .wakes = true});
    world.run_for(10ms);
  }
  EXPECT_TRUE(world.run_until([&] { return arrivals.size() == 300; }, 300ms));
  const auto together = [](Instant one, Instant next) { return next - one < 5ms; };
  // Each of three nodes may serve some.
  EXPECT_LE(std::unique(arrivals.begin(), arrivals.end(), together) - arrivals.begin(), 3 * 13);
}

}  // namespace
}  // namespace halvard::archive
