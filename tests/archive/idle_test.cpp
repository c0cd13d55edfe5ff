#include "archive/site.hpp"
#include "storage/archive/compression.hpp"

namespace halvard::archive {
namespace {

constexpr uint64_t kPulseHz = 60;

log::Entry watermark(uint64_t index) {
  const Pulse closed{9'100'000'000 + index};
  const auto jitter = static_cast<int64_t>(checksum(encode(index).span()) % 1'000'000);
  const Record record{
      .closed = closed,
      .received_ns = 1'800'000'000'000'000'000 + static_cast<int64_t>(index) * 16'666'667 + jitter};
  return {
      .offset = Offset{index}, .reach = closed, .head = encode(record), .state = encode(closed)};
}

class IdleArchive : public testing::Test, public Site {
 protected:
  void pulse_for(int seconds) {
    for (int second = 0; second < seconds; ++second) {
      for (uint64_t pulse = 0; pulse < kPulseHz; ++pulse) bank.push_back(watermark(bank.size()));
      commit();
      world.run_for(1s);
    }
  }

  uint64_t archived() {
    return StreamFiles(disks[0]->after_power_cut(0), stream_directory("archive", kBank),
                       FileSystem::Mode::kRead, {})
        .end()
        .value;
  }

  void become_idle() {
    chunk_entries = StreamFiles::Limits().entries;
    restart_all();
    pulse_for(65);
    ASSERT_LT(archived() + 2 * kPulseHz, bank.size());
  }

  std::vector<log::Entry>& bank = story.streams[kBank];
};

TEST_F(IdleArchive, GrowsByAFewBytesForEachPulse) {
  become_idle();
  const uint64_t before = disks[0]->total_bytes();
  pulse_for(60);
  EXPECT_LE(disks[0]->total_bytes() - before, 7 * 60 * kPulseHz);
  EXPECT_GE(archived() + 31 * kPulseHz, bank.size());
  EXPECT_TRUE(calm(1s));
  EXPECT_EQ(replay(Offset{}), Offset{});
}

TEST_F(IdleArchive, CatchesUpAtOnceWhenEventsCome) {
  become_idle();
  bank.push_back(watermark(bank.size()));
  bank.back().body = Bytes(std::vector<uint8_t>(100'000));
  commit();
  world.run_for(2s);
  EXPECT_EQ(archived(), bank.size());
}

TEST_F(IdleArchive, IsNotOneWhoseEventsWaitForRoom) {
  faults[0].full = true;
  world.run_for(2s);
  bank.push_back(watermark(bank.size()));
  bank.back().body = Bytes(std::vector<uint8_t>(100'000));
  commit();
  world.run_for(70s);
  ASSERT_EQ(archived(), 0);
  faults[0].full = false;
  world.run_for(3s);
  EXPECT_EQ(archived(), bank.size());
}

TEST_F(IdleArchive, CatchesUpAtOnceForAnOrder) {
  become_idle();
  EXPECT_TRUE(give({kNoRun, Pulse{1}, Pulse{2}, "ada"}).done);
  world.run_for(2s);
  EXPECT_EQ(archived(), bank.size());
}

TEST(CompressedEntries, AreReadSinglyByTableOrByScanAndDamageCostsOneRecord) {
  const auto disk = std::make_shared<sim::MemoryFileSystem>();
  std::vector<log::Entry> entries;
  for (uint64_t index = 0; index < 150; ++index) entries.push_back(watermark(index));
  entries[70].body = Bytes(std::vector<uint8_t>(5000, 1));
  entries[70].block_ends = {5000};
  StreamFiles written(disk, "stream", FileSystem::Mode::kWrite, {.entries = 100});
  written.write(entries);
  written.secure();

  StreamFiles files(disk, "stream", FileSystem::Mode::kRead, {});
  for (const log::Entry& entry : entries) {
    EXPECT_EQ(encode(files.read(entry.offset, 1)), encode(std::vector{entry}));
  }
  EXPECT_EQ(encode(files.read_all({Offset{}, Offset{150}})), encode(entries));
  EXPECT_LE(files.read(Offset{}, 10 * encode(entries[0]).size()).size(), 10);

  disk->flip_bit(disk->find(".entries").front(), store::kHeaderBytes + 20);
  EXPECT_TRUE(files.read(Offset{69}, 1).empty());
  EXPECT_EQ(files.read_all({Offset{70}, Offset{150}}).size(), 80);
}

TEST(CompressedEntries, AreNeverTakenForPlainOnes) {
  const Bytes entry = encode(watermark(1));
  EXPECT_FALSE(decompress(entry));
  EXPECT_FALSE(decompress(encode(Table(1))));
  EXPECT_FALSE(decompress(encode(Table())));
  EXPECT_FALSE(decode<log::Entry>(Bytes::join(compress(std::vector{entry, entry}))));
}

}  // namespace
}  // namespace halvard::archive
