#include <gtest/gtest.h>

#include <set>

#include "log/log_nodes.hpp"
#include "storage/blobs/messages.hpp"
#include "storage/store/faults.hpp"
#include "store/memory_file_system.hpp"

namespace halvard::blobs {
namespace {

Blob make_blob(uint64_t version, size_t padding = 0) {
  return {version,
          Bytes::copy_of(fmt::format("<version {}>{}", version, std::string(padding, '.')))};
}

/// The version of an intact blob, or 0 for none.
uint64_t version_of(const std::optional<Blob>& blob) {
  if (!blob) return 0;
  EXPECT_TRUE(blob->data.text().starts_with(make_blob(blob->version).data.text()));
  return blob->version;
}

class BlobStoreTest : public testing::Test {
 protected:
  std::shared_ptr<sim::MemoryFileSystem> disk = std::make_shared<sim::MemoryFileSystem>();
  std::shared_ptr<BlobStore> blob_store = open_disk_blob_store("blobs", disk);
};

TEST_F(BlobStoreTest, AgreesWithItsTwinAcrossRestartsAndStaysBounded) {
  MemoryBlobStore twin;
  std::mt19937_64 random(1);
  for (uint64_t step = 0; step < 3000; ++step) {
    const std::string name = fmt::format("../powder/{}", random() % 3);
    const Blob blob = make_blob(1 + step / 8 + random() % 8, random() % 9000);
    ASSERT_EQ(blob_store->put(name, blob), twin.put(name, blob));
    if (step % 100 == 0) blob_store = open_disk_blob_store("blobs", disk);
    const uint64_t at_most = step / 8 + random() % 9;
    ASSERT_EQ(version_of(blob_store->get(name, at_most)), version_of(twin.get(name, at_most)));
  }
  EXPECT_EQ(disk->list("blobs").size(), 3 * kKeptVersions);
  EXPECT_FALSE(blob_store->get("unknown", UINT64_MAX));
}

TEST_F(BlobStoreTest, DamageMeansAnOlderVersion) {
  for (const uint64_t version : {1, 2, 3})
    ASSERT_TRUE(blob_store->put("share", make_blob(version)));
  const auto [file, position] = disk->locate("", "<version 3>");
  disk->flip_bit(file, position);
  EXPECT_EQ(version_of(blob_store->get("share", 9)), 2);
  disk->flip_bit(disk->locate("", "<version 2>").first, 35);
  blob_store = open_disk_blob_store("blobs", disk);
  EXPECT_EQ(version_of(blob_store->get("share", 9)), 1);
}

TEST_F(BlobStoreTest, AFullDiskRefusesAndKeepsTheRest) {
  bool full = false;
  blob_store = open_disk_blob_store("blobs", store::with_faults(disk, [&] {
                                      return store::DiskFault{{}, full};
                                    }));
  ASSERT_TRUE(blob_store->put("share", make_blob(1)));
  full = true;
  EXPECT_FALSE(blob_store->put("share", make_blob(2)));
  EXPECT_EQ(version_of(blob_store->get("share", 9)), 1);
}

class ClientTest : public testing::Test {
 protected:
  bool put(uint64_t version) {
    bool held = false;
    wait_for(client->put("share", make_blob(version), [&](bool result) { held = result; }));
    return held;
  }

  uint64_t get(uint64_t at_most) {
    uint64_t version = 0;
    wait_for(client->get("share", at_most, [&](const auto& blob) { version = version_of(blob); }));
    return version;
  }

  void wait_for(const Pending& pending) {
    const Instant start = world.now();
    EXPECT_TRUE(world.run_until([&] { return !pending.waiting(); }, 30s));
    took = world.now() - start;
  }

  std::vector<Address> holders(uint64_t version) {
    std::vector<Address> found;
    for (size_t node = 0; node < logs.size(); ++node) {
      if (logs.blob_store(node).blobs["share"].contains(version))
        found.push_back(logs.address(node));
    }
    return found;
  }

  sim::World world{1};
  sim::LogNodes logs{world};
  Env& env = world.add_client("worker");
  std::unique_ptr<Client> client = blobs::make_client(env, logs.roster());
  Duration took{};
};

TEST(ClientInRacks, ABlobIsHeldOnlyOnceTwoRacksOfThreeHaveIt) {
  sim::World world{1};
  sim::LogNodes logs(world, 9, {},
                     [](log::Roster& roster) { roster.racks = {0, 0, 0, 1, 1, 1, 2, 2, 2}; });
  const auto client = blobs::make_client(world.add_client("worker"), logs.roster());
  for (size_t away = 0; away < 3; ++away) {
    for (size_t node = 0; node < 3 * away; ++node) world.kill(logs.address(node));
    for (int share = 0; share < 20; ++share) {
      const std::string name = fmt::format("share-{}-{}", away, share);
      std::optional<bool> held;
      const Pending putting = client->put(name, make_blob(1), [&](bool result) { held = result; });
      ASSERT_TRUE(world.run_until([&] { return held.has_value(); }, 10s));
      std::set<size_t> racks;
      for (size_t node = 0; node < logs.size(); ++node) {
        if (logs.blob_store(node).blobs.contains(name)) racks.insert(node / 3);
      }
      EXPECT_EQ(held, away < 2) << name;
      EXPECT_EQ(racks.size(), away < 2 ? 2 : 1) << name;
    }
  }
}

TEST_F(ClientTest, PutsTwoCopiesAndGetsTheHighestAllowed) {
  EXPECT_EQ(get(99), 0);
  ASSERT_TRUE(put(10) && put(20));
  EXPECT_EQ(holders(20).size(), 2);
  EXPECT_EQ(holders(10), holders(20));
  EXPECT_EQ(get(99), 20);
  EXPECT_EQ(get(19), 10);
  EXPECT_EQ(get(9), 0);
}

TEST_F(ClientTest, GoesRoundAPausedNode) {
  ASSERT_TRUE(put(10));
  world.set_paused(holders(10).front(), true);
  EXPECT_EQ(get(99), 10);
  EXPECT_LT(took, 50ms);
  EXPECT_TRUE(put(20));
  EXPECT_EQ(holders(20).size(), 2);
  EXPECT_EQ(get(99), 20);
}

TEST_F(ClientTest, SaysSoWhenOnlyOneNodeHoldsIt) {
  world.kill("log-0");
  world.set_paused("log-1", true);
  EXPECT_FALSE(put(10));
  EXPECT_LT(took, 5s);
  EXPECT_EQ(get(99), 10);
}

TEST_F(ClientTest, AGetWaitsForALogThatIsStillStarting) {
  ASSERT_TRUE(put(10));
  for (const Address& log : logs.roster().logs) world.kill(log);
  world.after(10s, [&] { world.heal(); });
  EXPECT_EQ(get(99), 10);
}

TEST(ManyNodes, AGetAsksThreeUnlessItHasToSearchFurther) {
  sim::World world{1};
  sim::LogNodes logs(world, 12);
  Env& env = world.add_client("worker");
  const auto near = blobs::make_client(env, logs.roster(), Search::kNoFurther);
  const auto far = blobs::make_client(env, logs.roster());
  const auto get = [&](Client& client) {
    uint64_t version = 0;
    const Pending asked = client.get("share", 99, [&](auto blob) { version = version_of(blob); });
    EXPECT_TRUE(world.run_until([&] { return !asked.waiting(); }, 1s));
    return version;
  };
  size_t found_near = 0;
  for (size_t node = 0; node < logs.size(); ++node) {
    ASSERT_TRUE(logs.blob_store(node).put("share", make_blob(7)));
    found_near += get(*near) == 7 ? 1 : 0;
    EXPECT_EQ(get(*far), 7);
    logs.blob_store(node).blobs.clear();
  }
  EXPECT_EQ(found_near, 3);
}

TEST(SharedMachines, EachHoldOneOfABlobsTwoCopies) {
  sim::World world{1};
  sim::LogNodes logs(world, 5, {}, [](log::Roster& roster) { roster.machines = {0, 0, 0, 1, 2}; });
  const auto client = blobs::make_client(world.add_client("root"), logs.roster());
  const auto put = [&](const std::string& name) {
    bool held = false;
    const Pending asked = client->put(name, make_blob(1), [&](bool result) { held = result; });
    EXPECT_TRUE(world.run_until([&] { return !asked.waiting(); }, 10s));
    return held;
  };
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    const std::string name(1, letter);
    ASSERT_TRUE(put(name));
    EXPECT_TRUE(logs.blob_store(3).blobs.contains(name) || logs.blob_store(4).blobs.contains(name));
  }
  world.kill("log-3");
  world.kill("log-4");
  EXPECT_FALSE(put("on one machine"));
}

TEST_F(ClientTest, ANodeRefusesADamagedPut) {
  const std::unique_ptr<Link> link = env.dial("log-0");
  std::optional<PutReply> reply;
  link->on_message = [&](const Message& message) { reply = decode<PutReply>(message.body); };
  link->send(Put{"share", 1, Bytes::copy_of("data"), 123});
  ASSERT_TRUE(world.run_until([&] { return reply.has_value(); }, 1s));
  EXPECT_FALSE(reply->held);
  EXPECT_TRUE(holders(1).empty());
}

}  // namespace
}  // namespace halvard::blobs
