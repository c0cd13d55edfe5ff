#include "pipeline/root/sensor_history.hpp"

#include <gtest/gtest.h>

#include <ranges>

#include "formats/commands.hpp"
#include "log/log_nodes.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/sensor_generations.hpp"
#include "pipeline/root/composer.hpp"
#include "pipeline/root/undated_edits.hpp"

namespace halvard::root {
namespace {

TEST(ASensorsHistory, EndsTheReadingsThatAReleaseLeftInForce) {
  const Instrument instrument = parse_instrument(R"(
    [[instrument]]
    name = "test"
    pulse_hz = 60
    bank = [{ name = "bank", width = 4, height = 4, first_id = 1 }]
    sensor = [{ name = "unit", source = "one" }, { name = "back", source = "one" },
              { name = "kept", source = "one" }, { name = "since", source = "one" },
              { name = "stood", source = "one" }]
  )");
  // By entry, which is saved at its number and closes the pulses before that. From 15 to 25 timing
  // stands.
  const std::map<uint64_t, Parts> edits{{22, {{"sensor/stood", {"source = 'one'\nunit = 'K'"}}}},
                                        {20, {{"sensor/since", {"source = 'one'\nunit = 'K'"}}}},
                                        {50, {{"sensor/unit", {"source = 'one'\nunit = 'K'"}}}},
                                        {70, {{"sensor/back", {}}}},
                                        {71, {{"sensor/back", {"source = 'one'"}}}}};
  sim::World world(1);
  const sim::LogNodes logs(world);
  const auto client = log::make_client(world.add_client("root"), logs.roster());
  bool open = false;
  const auto writer = client->write(instrument.stream_of(kTimingSource),
                                    {[&open](Offset, const auto&) { open = true; }, [](Offset) {}});
  ASSERT_TRUE(world.run_until([&open] { return open; }, 5s));
  FrameState state{.published = {99}, .window_at = {99}};
  Ordered ordered;
  for (uint64_t entry = 0; entry < 100; ++entry) {
    Record record{.closed = {entry > 15 && entry <= 25 ? 15 : entry}};
    record.received_ns = static_cast<int64_t>(entry);
    if (edits.contains(entry)) revise(state.settings.revision, edits.at(entry), false);
    if (edits.contains(entry) || entry % 30 == 0) {
      record.settings = state.settings;
      ordered.settings_at = {entry};
    }
    record.ordered = ordered;
    writer->append({.reach = record.closed, .head = encode(record)});
  }
  const SourceIndex one = instrument.find_source("one").value();
  state.readings.resize(one + 1);
  for (const char* name : {"unit", "back", "kept", "since"})
    state.readings[one][name] = {{30}, name};
  state.readings[one]["stood"] = {{30}, "stood"};
  open = false;
  const auto sensors = client->write(
      instrument.stream_of(one), {[&open](Offset, const auto&) { open = true; }, [](Offset) {}});
  ASSERT_TRUE(world.run_until([&open] { return open; }, 5s));
  for (const Reading& reading : state.readings[one] | std::views::values) {
    Record record{.readings = {reading}};
    record.received_ns = 21;
    sensors->append({.reach = {31}, .head = encode(record)});
  }

  std::optional<std::vector<SensorChange>> found;
  const SensorHistory history(*client, instrument, state, [&found](auto all) { found = all; });
  ASSERT_TRUE(world.run_until([&found] { return found.has_value(); }, 5s));
  state.apply({.sensors = found.value()});
  Gathered gathered;
  gathered.covers = {
      {.source = one, .shares = {Share{0}}, .sensors = sensors_by_name(instrument.sources[one])}};
  EXPECT_EQ(compose(instrument, state, {{99}, {102}}, gathered, {}).frame.value().in_force,
            (std::vector{state.readings[one]["kept"], state.readings[one]["since"]}));
}

TEST(ASensorsHistory, HasAPlannedEditAtItsOwnPulseThoughItsEntryClosesMore) {
  const Instrument instrument = parse_instrument(R"(
    [[instrument]]
    name = "test"
    pulse_hz = 60
    bank = [{ name = "bank", width = 4, height = 4, first_id = 1 }]
    sensor = [{ name = "field", source = "one", unit = "T" }]
  )");
  Revision now;
  revise(now, {{"sensor/field", {"source = 'one'\nunit = 'mT'"}}}, false);
  const auto edit = static_cast<uint8_t>(Command::Kind::kSetDescription);
  const std::vector<PlannedChange> planned{{660, edit}, {720, edit}, {900, edit}};
  const std::vector<SensorChange> changes =
      dated_sensor_changes(instrument, {}, planned, now, Pulse{720}, 1);
  ASSERT_EQ(changes.size(), 2);
  for (const SensorChange& change : changes) {
    EXPECT_EQ(change.at, Pulse{660});
    EXPECT_EQ(change.ordered_ns, 0);
  }
}

}  // namespace
}  // namespace halvard::root
