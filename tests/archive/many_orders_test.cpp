// The gaps between a scan's short runs give hundreds of orders for one chunk.

#include "archive/site.hpp"
#include "formats/source_record.hpp"

namespace halvard::archive {
namespace {

TEST(ManyOrders, ReadTheirChunkOnlyAFewTimes) {
  Site site;
  site.chunk_entries = StreamFiles::Limits().entries;
  for (const Address& archiver : kArchivers) site.world.kill(archiver);
  site.world.heal();
  ASSERT_TRUE(site.archive_runs({300}));
  const std::vector<log::Entry>& bank = site.story.streams[kBank];
  const auto pulse_of = [&](size_t entry) { return decode<Record>(bank[entry].head)->pulse; };
  std::vector<Deletion> orders;
  for (size_t entry = 0; entry + 10 < bank.size(); entry += 20) {
    orders.push_back({kNoRun, pulse_of(entry), pulse_of(entry + 10), "ada"});
  }
  ASSERT_GT(orders.size(), 50U);

  const uint64_t size = site.disks[0]->total_bytes();
  const uint64_t read = site.disks[0]->bytes_read();
  ASSERT_TRUE(site.give_all(orders).done);
  EXPECT_LT(site.disks[0]->bytes_read() - read, 10 * size);

  const offline::History history(site.instrument, {.archives = {{"archive", site.disks[0]}}});
  for (size_t entry = 0; entry < bank.size(); ++entry) {
    const bool deleted = std::ranges::any_of(orders, [&](const Deletion& order) {
      return order.begin <= pulse_of(entry) && pulse_of(entry) < order.end;
    });
    EXPECT_TRUE(history.find(kBank, Offset{entry}).value().body ==
                (deleted ? Bytes() : bank[entry].body))
        << entry;
  }
}

}  // namespace
}  // namespace halvard::archive
