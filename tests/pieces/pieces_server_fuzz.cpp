// Sends a log node any series of the pieces' messages, on one link, and ingest any manifest.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "compute/events/blocks.hpp"
#include "log/log_nodes.hpp"
#include "storage/pieces/receipts.hpp"

// Each message is a byte that picks its type, its length in one byte, and its body. The stream is
// named "a/b". A `Put` is also sent with sound blocks, which the fuzzer could not make.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halvard;
  using namespace halvard::pieces;
  spdlog::set_level(spdlog::level::off);
  sim::World world(1);
  sim::LogNodes logs(world, 3, {}, [](log::Roster& roster) {
    roster.layouts["a/b"] = {1, {{Share{}, roster.logs}}, roster.logs};
    roster.keepers["a/b/stripe-00"] = {"archiver"};
  });
  world.add_client("archiver");
  Bytes rest = Bytes::copy_of(std::span(data, size));
  std::ignore = list(decode<Manifest>(rest).value_or(Manifest{}), "a/b", {1, 1}, logs.roster());

  constexpr std::array kTypes{Watch::kType,    Put::kType,   Fetch::kType,
                              Releases::kType, Greet::kType, Receipt::kType};
  const Bytes blocks = events::pack(std::vector{1U}, std::vector{1});
  const std::unique_ptr<Link> link = world.add_client("peer").dial(logs.address(0));
  link->send(Watch{"a/b", {1, 1}, 1});
  link->send(Put{{{"a/b", {1, 1}, 0, checksum(blocks.span())}, 1, 1}, {}, blocks});
  while (rest.size() >= 2) {
    const MessageType type = kTypes.at(rest.data()[0] % kTypes.size());
    const Bytes body = rest.slice(2, std::min<size_t>(rest.data()[1], rest.size() - 2));
    if (const auto put = type == Put::kType ? decode<Put>(body) : std::nullopt) {
      const Name& name = put->label.name;
      link->send(Put{
          {{"a/b", name.mark, name.stripe, checksum(blocks.span())}, 1, 1}, put->others, blocks});
    }
    link->send_packet({type, {body}});
    rest = rest.slice(2 + body.size(), rest.size() - 2 - body.size());
    world.run_for(2ms);
  }
  world.run_for(600ms);
  std::ignore = logs.report(0);
  return 0;
}
