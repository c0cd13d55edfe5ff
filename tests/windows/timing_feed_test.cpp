#include "pipeline/windows/timing_feed.hpp"

#include <gtest/gtest.h>

#include "ingest/rig.hpp"
#include "model/instrument/revision.hpp"
#include "windows/scripted_log.hpp"

namespace halvard {
namespace {

TEST(TimingFeed, TellsOfAWindowWhoseSettingsAnotherReaderHasFetched) {
  sim::World world(1);
  const Instrument instrument = sim::ingest_instrument();
  Context context(world.add_client("worker"), instrument, {});
  auto scripted = std::make_unique<ScriptedLog>();
  const auto& readers = scripted->readers;
  context.log = std::move(scripted);
  bool told = false;
  const TimingFeed feed(context, {}, std::nullopt, [&] { told = true; });

  readers.front()(
      {.offset = {5}, .head = encode(Record{.windows = {{.end = {6}, .settings_version = 3}}})});
  ASSERT_EQ(feed.front(), nullptr);
  told = false;
  context.settings[3] = std::make_shared<const Settings>();
  readers.front()({.offset = {6}, .head = encode(Record{.idle = true})});
  ASSERT_NE(feed.front(), nullptr);
  EXPECT_TRUE(told);
}

TEST(TimingFeed, ReadsEachForgottenVersionThoughOneIsForgottenWhileItsTableIsFetched) {
  sim::World world(1);
  const Instrument instrument = sim::ingest_instrument();
  Context context(world.add_client("node"), instrument, {});
  auto scripted = std::make_unique<ScriptedLog>();
  const auto& readers = scripted->readers;
  context.log = std::move(scripted);
  TimingFeed feed(context, {}, std::nullopt, [] {});
  feed.need_tables_of(*instrument.find_source("left"));

  const PixelTable table = make_table(std::vector<double>{5000});
  const Parts parts{{"calibration/left", {"difc_file = 'table'", PixelTable{table.hash}}}};
  const auto entry = [&parts](uint64_t version) {
    const Window window{
        .begin = {6 * version}, .end = {6 * version + 6}, .settings_version = version};
    const Settings settings{.version = version, .revision = {.parts = parts}};
    return log::Delivery{.head = encode(Record{.windows = {window}, .settings = settings})};
  };
  for (uint64_t version = 1; version <= 12; ++version) readers.front()(entry(version));
  readers.at(1)({.parts = {table.values}});
  ASSERT_NE(feed.front(), nullptr);

  const size_t before = readers.size();
  feed.pop();
  ASSERT_EQ(readers.size(), before + 1);
  readers.back()(entry(2));
  EXPECT_NE(feed.front(), nullptr);
}

}  // namespace
}  // namespace halvard
