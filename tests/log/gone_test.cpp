// A reader says that an entry is gone only if nobody can ever serve it.

#include <gmock/gmock.h>

#include <array>

#include "log/actors.hpp"
#include "log/fixture.hpp"

namespace halvard::log {
namespace {

using testing::HasSubstr;

/// Of 30 entries the log keeps the last. "old" has those before 20, and "own" those from 19 on.
class GoneTest : public LogTest {
 protected:
  GoneTest() : LogTest(3, {"old", "own"}) {
    for (size_t archiver = 0; archiver < 2; ++archiver) {
      world.add(logs.roster().archivers[archiver], [this, archiver](Env& env) {
        return std::make_shared<ArchivingActor>(env, logs.roster(), kStream, disks_.at(archiver),
                                                follows_from_.at(archiver));
      });
    }
    write(writer_, 20);
    world.run_for(3s);
    follows_from_ = {std::nullopt, Offset{19}};
    reboot_archivers();
    write(writer_, 10);
    world.run_for(3s);
    EXPECT_EQ(entries_on(0), 1);
  }
  void TearDown() override { kill_archivers(); }

  void kill_archivers() {
    for (const Address& archiver : logs.roster().archivers) world.kill(archiver);
  }
  void reboot_archivers() {
    kill_archivers();
    world.heal();
  }
  void delete_from_old(Offset offset) {
    disks_[0].contents.entries.at(archive_segment(kStream)).erase(offset);
    reboot_archivers();
  }

  TestReader& read(std::variant<Offset, Pulse> from) {
    return start_reader(
        fmt::format("reader-{}", ++readers_),
        {.stream = kStream, .from = from, .on_gone = [this](const auto& why) { told_ += why; }});
  }

  std::array<sim::Disk, 2> disks_;
  std::array<std::optional<Offset>, 2> follows_from_{Offset{}, std::nullopt};
  TestWriter& writer_ = open_writer("a");
  std::string told_;
  int readers_ = 0;
};

TEST_F(GoneTest, NotWhileAnArchiverThatMayHaveItIsAway) {
  world.kill("old");
  const TestReader& by_offset = read(Offset{5});
  const TestReader& by_pulse = read(Pulse{55});
  world.run_for(20s);
  world.restart("old");
  world.run_for(2s);
  EXPECT_EQ(told_, "");
  EXPECT_EQ(by_offset.heads(), names(5, 30));
  EXPECT_EQ(by_pulse.heads(), names(5, 30));
}

TEST_F(GoneTest, OnceEveryArchiverLacksIt) {
  delete_from_old(Offset{7});
  const TestReader& reader = read(Offset{5});
  EXPECT_LT(time_until([&] { return !told_.empty(); }), 100ms);
  EXPECT_THAT(told_, HasSubstr("Entry 7 of stream powder/bank has left the log"));
  EXPECT_EQ(reader.heads(), names(5, 7));
  told_.clear();
  read(Pulse{85});
  EXPECT_LT(time_until([&] { return !told_.empty(); }), 100ms);
  EXPECT_THAT(told_, HasSubstr("Pulse 85 of"));
}

TEST_F(GoneTest, NotWhenOnlyAHoleHidesThePulse) {
  kill_archivers();
  write(writer_, 10);
  world.run_for(1s);
  // The log's copy of entry 34 is out of reach, and the archive has a gap where it would be.
  world.kill("log-2");
  for (size_t node = 0; node < 2; ++node) {
    world.kill(logs.address(node));
    logs.disk(node).contents.entries.begin()->second.erase(Offset{34});
    world.restart(logs.address(node));
  }
  disks_[1].contents.entries.begin()->second[Offset{39}] =
      logs.disk(0).contents.entries.begin()->second.at(Offset{39});
  disks_[0].contents = {};
  follows_from_ = {};
  for (const Address& archiver : logs.roster().archivers) world.restart(archiver);
  const TestReader& reader = read(Pulse{355});
  world.run_for(3s);
  world.heal();
  time_until([&] { return !reader.deliveries.empty(); });
  EXPECT_EQ(told_, "");
}

}  // namespace
}  // namespace halvard::log
