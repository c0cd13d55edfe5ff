#include "pipeline/windows/timing_feed.hpp"

#include <gtest/gtest.h>

#include "ingest/rig.hpp"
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

}  // namespace
}  // namespace halvard
