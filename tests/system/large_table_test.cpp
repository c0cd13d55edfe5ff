// A calibration that takes ports much longer than a frame may wait.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "model/instrument/load.hpp"
#include "model/instrument/revision.hpp"
#include "pipeline/worker/messages.hpp"
#include "system/cluster.hpp"

namespace halvard::system {
namespace {

class ALargeCalibration : public testing::Test {
 protected:
  static constexpr size_t kPixels = 2048 * 2048;

  /// The bank gets no events, but its source's workers cannot fold without its table.
  static void add_large_bank(Instrument& instrument) {
    const Instrument other = parse_instrument(R"(
      [[instrument]]
      name = "other"
      pulse_hz = 60
      bank = [{ name = "large", width = 2048, height = 2048, first_id = 1000 }]
    )");
    instrument.sources[1].banks.push_back(static_cast<uint32_t>(instrument.banks.size()));
    instrument.banks.push_back(other.banks.front());
    std::erase_if(instrument.settings.histograms, [](const auto& spec) { return !spec.axis; });
  }

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(cluster.start());
    for (const char* role : {"ingest", "log", "node"}) {
      for (const Address& address : cluster.processes().at(role))
        world.set_bandwidth(address, 200e6);
    }
    cluster.command({.kind = Command::Kind::kStartRun});
    world.run_for(1s);
    for (const Address& node : cluster.processes().at("node")) {
      world.tamper(node, [this](const Message& message) {
        sections += message.type == worker::ComingSection::kType ? 1 : 0;
      });
    }
  }

  void load(std::optional<Pulse> at = {}) {
    std::vector<double> difc(kPixels);
    std::iota(difc.begin(), difc.end(), 5000);
    cluster.command({.kind = Command::Kind::kSetDescription,
                     .at = at,
                     .parts = {{"calibration/large", {"difc_file = 't'", make_table(difc)}}}});
  }

  void restart(const std::string& role) {
    for (const Address& address : cluster.processes().at(role)) {
      world.kill(address);
      world.restart(address);
    }
  }

  void expect_exact_and_in_force() {
    EXPECT_TRUE(cluster.finish(10s));
    EXPECT_THAT(cluster.verdict(), testing::IsEmpty());
    EXPECT_EQ(cluster.arrivals().back().second.window.revision, 1);
  }

  Pulse soon() {
    const Pulse shown = cluster.arrivals().back().second.window.end;
    return std::next(cluster.script().pulses.lower_bound(shown), 50)->first;
  }

  double longest_wait_s() const {
    Duration longest{};
    for (const auto& [at, frame] : cluster.arrivals()) {
      if (frame.complete) longest = std::max(longest, at - cluster.closed_at(frame.window));
    }
    return to_seconds(longest);
  }

  Cluster cluster{seeds_with(true, 1).front(), size_t{60} * 7, add_large_bank};
  sim::World& world = cluster.world();
  size_t sections = 0;
};

TEST_F(ALargeCalibration, MakesNoFrameLate) {
  load();
  expect_exact_and_in_force();
  EXPECT_LT(longest_wait_s(), 0.25);
}

TEST_F(ALargeCalibration, OpenBugMakesNoFrameLateThoughItsPulseComesSoon) {
  load(soon());
  expect_exact_and_in_force();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(longest_wait_s(), 0.25), "longest_wait_s");
}

TEST_F(ALargeCalibration, IsNotLateForAPulseThatComesSoon) {
  const Pulse at = soon();
  load(at);
  expect_exact_and_in_force();
  for (const auto& [time, frame] : cluster.arrivals()) {
    if (frame.events() == 0) continue;
    EXPECT_EQ(frame.window.revision, frame.window.begin < at ? 0 : 1);
  }
}

class ALargeCalibrationOutlasts : public ALargeCalibration,
                                  public testing::WithParamInterface<std::string> {};

TEST_P(ALargeCalibrationOutlasts, ARestartWhileItIsSaved) {
  load();
  ASSERT_TRUE(world.run_until([this] { return sections > 10; }, 2s));
  restart(GetParam());
  expect_exact_and_in_force();
}

INSTANTIATE_TEST_SUITE_P(Of, ALargeCalibrationOutlasts, testing::Values("ingest", "node", "worker"),
                         [](const auto& role) { return role.param; });

}  // namespace
}  // namespace halvard::system
