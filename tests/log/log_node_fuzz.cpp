// Sends a log node that holds a small stream any series of messages, on one link.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "log/log_nodes.hpp"
#include "storage/log/chain.hpp"

// Each message is the low byte of its type, its length in one byte, and its body.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halvard;
  spdlog::set_level(spdlog::level::off);
  Bytes rest = Bytes::copy_of(std::span(data, size));
  std::ignore = log::load_view(rest);

  sim::World world(1);
  sim::LogNodes logs(world, 2);
  Env& env = world.add_client("peer");
  const std::unique_ptr<log::Client> client = log::make_client(env, logs.roster());
  std::unique_ptr<log::Writer> writer;
  writer = client->write("", {.on_open = [&](Offset /*next*/, const std::optional<log::Entry>&) {
                           writer->append({.body = rest, .block_ends = {0}});
                           writer->append({.reach = Pulse{5}, .wakes = true});
                         }});
  world.run_for(30ms);

  const std::unique_ptr<Link> link = env.dial(logs.address(0));
  while (rest.size() >= 2) {
    const size_t length = std::min<size_t>(rest.data()[1], rest.size() - 2);
    link->send_packet({static_cast<MessageType>(0x0100 | rest.data()[0]), {rest.slice(2, length)}});
    rest = rest.slice(2 + length, rest.size() - 2 - length);
    world.run_for(2ms);
  }
  world.run_for(1100ms);
  std::ignore = logs.report(0);
  return 0;
}
