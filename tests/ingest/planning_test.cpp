#include "pipeline/ingest/orders/planning.hpp"

#include <gtest/gtest.h>

#include "base/cpu_time.hpp"
#include "model/instrument/load.hpp"
#include "pipeline/ingest/timeline/timeline.hpp"

namespace halvard::ingest {
namespace {

using Kind = Command::Kind;

TEST(Planning, OfRegionsAndMasksOnListedIdsTakesLessThanLoadingThemOnce) {
  constexpr uint32_t kSide = 256;
  std::string ids;
  for (uint32_t at = 0; at < kSide * kSide; ++at)
    ids += fmt::format("{},", 1 + at % kSide * kSide + at / kSide);
  Instrument instrument;
  const auto loading = cpu_time_of([&] {
    instrument = parse_instrument(
        fmt::format("[[instrument]]\nname = 'x'\npulse_hz = 60\n"
                    "bank = [{{ name = 'b', width = {0}, height = {0}, ids = [{1}] }}]",
                    kSide, ids));
  });

  TimingState state = first_timing_state(instrument);
  const auto planning = cpu_time_of([&] {
    for (uint32_t id = 1; id <= 16; ++id) {
      Command command{.kind = Kind::kSetMask, .id = id, .at = Pulse{id}, .mask = {{id, id}}};
      if (id <= 8) {
        command.kind = Kind::kSetHistogram;
        command.histogram = {.name = fmt::format("spot{}", id),
                             .axis = Axis{.high = 16000, .bins = 100},
                             .region = std::exchange(command.mask, {})};
      }
      Record record;
      ASSERT_EQ(check_command(instrument, command), std::nullopt);
      ASSERT_EQ(plan(instrument, instrument.settings, {}, command, state, record).error, "");
    }
  });
  EXPECT_EQ(state.planned.size(), 16);
  EXPECT_LT(planning, loading);
}

}  // namespace
}  // namespace halvard::ingest
