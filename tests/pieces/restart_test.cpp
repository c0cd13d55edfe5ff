// What hosts say of pieces after a start.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "formats/source_record.hpp"
#include "pieces/site.hpp"
#include "storage/log/messages.hpp"
#include "storage/pieces/messages.hpp"

namespace halvard::pieces {
namespace {

class AfterAStart : public testing::Test {
 protected:
  AfterAStart() { spdlog::set_level(spdlog::level::off); }

  static constexpr size_t kSent = 40;
  Site site{1, 6, kSent};
  sim::World& world = site.world();
};

// A read is always under way, so one is when the archiver begins to show what it has.
TEST_F(AfterAStart, AnArchiverNeverSaysThatItLacksAPieceOnItsDisk) {
  const Address archiver = site.logs().roster().keepers.at(site.stream() + "/stripe-00").front();
  std::optional<Fetch> archived;
  world.tamper(archiver, [&](const Message& message) {
    std::ignore = dispatch(message, [&](const Fetch& fetch) {
      if (!archived && fetch.name.stripe == 0) archived = fetch;
    });
  });
  ASSERT_TRUE(world.run_until([&] { return site.is_counted() && site.journals_are_empty(); }, 30s));
  ASSERT_TRUE(archived);
  world.kill(archiver);
  world.restart(archiver);
  world.run_for(1ms);

  std::map<Lack, size_t> lacks;
  bool served = false;
  const auto link = world.add_client("asker").dial(archiver);
  link->on_message = [&](const Message& message) {
    std::ignore = dispatch(message, [&](const Fetched& answer) {
      served = served || !answer.parts.empty();
      if (answer.parts.empty()) ++lacks[answer.lack];
      link->send(*archived);
    });
  };
  for (int ahead = 0; ahead < 8; ++ahead) link->send(*archived);
  ASSERT_TRUE(world.run_until([&] { return served; }, 10s));
  EXPECT_GT(lacks[Lack::kUnsure], 0U);
  EXPECT_EQ(lacks[Lack::kAbsent], 0U);
}

TEST_F(AfterAStart, ALogNodeIsCleanThoughIngestDiedRightAfterTheSignOff) {
  const std::vector<Address> ingests{"sim/ingest-0", "sim/ingest-1"};
  std::optional<log::Entry> sign_off;
  for (const Address& ingest : ingests) {
    world.tamper(ingest, [&](Message& message) {
      std::ignore = dispatch(Message(message), [&](log::Append append) {
        for (log::Run& run : append.runs) {
          if (run.segment.stream != site.stream()) continue;
          // No later record gets out.
          std::erase_if(run.entries, [&](const log::Entry& entry) {
            if (decode<Record>(entry.head).value().signed_off == 0) return false;
            return entry.offset != (sign_off ? *sign_off : sign_off.emplace(entry)).offset;
          });
          if (run.entries.empty()) run.entries = {sign_off.value()};
        }
        message = {log::Append::kType, encode(append)};
      });
    });
  }
  ASSERT_TRUE(world.run_until([&] { return sign_off.has_value(); }, 10s));
  world.run_for(50ms);
  for (const Address& ingest : ingests) {
    world.kill(ingest);
    world.tamper(ingest, [](const Message& /*message*/) {});
  }
  world.heal();
  ASSERT_TRUE(world.run_until([&] { return site.acknowledged() == kSent; }, 10s));
  world.run_for(1s);
  world.kill(site.logs().address(0));
  world.heal();
  world.run_for(1s);
  EXPECT_TRUE(world.run_until([&] { return site.is_clean(); }, 20s));
}

}  // namespace
}  // namespace halvard::pieces
