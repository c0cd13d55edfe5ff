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

  explicit ALargeCalibration(size_t seconds = 7)
      : cluster(seeds_with(true, 1).front(), 60 * seconds, add_large_bank) {}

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

  Cluster cluster;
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

class ALargeCalibrationThatLosesASection : public ALargeCalibration {
 protected:
  ALargeCalibrationThatLosesASection() : ALargeCalibration(22) {}

  /// Flips a bit in the middle of timing's largest file, which is nearly all table.
  void damage(sim::MemoryFileSystem& disk) {
    std::pair<uint64_t, store::Path> largest;
    for (const store::Path& file : timing_files(disk))
      largest = std::max(largest, {disk.open(file, Mode::kRead)->size(), file});
    if (largest.first > 0) disk.flip_bit(largest.second, largest.first / 2);
  }

  void copy_timing_back(sim::MemoryFileSystem& backup, sim::MemoryFileSystem& disk) {
    for (const store::Path& file : timing_files(backup)) {
      const auto from = backup.open(file, Mode::kRead);
      const auto to = disk.open(file, Mode::kWrite);
      const Bytes all = from->read(0, from->size());
      const std::shared_ptr<uint8_t> blocks = store::allocate_blocks(all.size());
      std::ranges::copy(all.span(), blocks.get());
      to->write(0, {blocks.get(), all.size()});
      to->sync();
      disk.sync_directory(file.parent_path());
    }
  }

 private:
  using Mode = store::FileSystem::Mode;

  std::vector<store::Path> timing_files(const sim::MemoryFileSystem& disk) {
    std::vector<store::Path> files = disk.find("");
    std::erase_if(files, [this](const store::Path& file) {
      return file.string().find(cluster.instrument().stream_of(kTimingSource)) == std::string::npos;
    });
    return files;
  }
};

TEST_F(ALargeCalibrationThatLosesASection, CountsNothingWithTheRestUntilACopyIsRestored) {
  load();
  world.run_for(12s);
  std::map<Address, std::shared_ptr<sim::MemoryFileSystem>> backups;
  for (const auto& [archiver, disk] : cluster.archive_disks()) {
    backups[archiver] = disk->after_power_cut(0);
    damage(*disk);
  }
  for (const char* role : {"archiver", "ingest", "node", "worker", "root"}) restart(role);
  world.run_for(6s);
  const Frame newest = cluster.arrivals().back().second;
  EXPECT_LT(world.now() - cluster.closed_at(newest.window), 1s);
  EXPECT_THAT(newest.incomplete_sources, testing::ElementsAre(1));
  EXPECT_EQ(newest.tallies.at(1).saved, 0);
  for (const auto& [archiver, disk] : cluster.archive_disks()) {
    world.kill(archiver);
    copy_timing_back(*backups.at(archiver), *disk);
  }
  world.heal();
  expect_exact_and_in_force();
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
