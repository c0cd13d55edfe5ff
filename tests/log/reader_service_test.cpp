// What a node tells a reader, given a copy of a stream that the test sets up by hand.

#include "storage/log/reader_service.hpp"

#include "log/fixture.hpp"
#include "log/memory_store.hpp"

namespace halvard::log {
namespace {

struct OneStream : ServedStreams {
  explicit OneStream(Env& env) : own_env(env) {}

  Env& env() override { return own_env; }
  store::Store& store() override { return empty_store; }
  const Replica& replica(const std::string& /*stream*/) override { return copy; }
  Pong status() const override { return {.boot = 1}; }
  bool is_archive() const override { return false; }

  Env& own_env;
  sim::Disk disk;
  sim::MemoryStore empty_store{own_env, disk};
  Replica copy;
};

TEST(AReaderService, GivesUpAnEntryThatAQuietWriterNeverSends) {
  sim::World world(1);
  OneStream node(world.add_client("node"));
  node.copy.view.chain = {.stream = kStream, .segments = {{.epoch = Epoch{1}}}};
  node.copy.view.committed = node.copy.released = Offset{1};
  node.copy.quorum = 1;
  node.copy.fed_until = world.now() + 1s;
  std::optional<ReaderService> service;
  node.env().listen([&](std::unique_ptr<Link> link) {
    service.emplace(node, std::move(link));
    service->link().on_message = [&](const Message& one) { EXPECT_TRUE(service->handle(one)); };
  });

  const std::unique_ptr<Link> link = world.add_client("reader").dial("node");
  bool missing = false;
  link->on_message = [&](const Message& one) { missing = missing || one.type == Missing::kType; };
  link->send(Subscribe{.id = 1, .stream = kStream, .turn = 1});
  world.run_for(900ms);
  EXPECT_FALSE(missing);
  world.run_for(200ms);
  EXPECT_TRUE(missing);
}

}  // namespace
}  // namespace halvard::log
