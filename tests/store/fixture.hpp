#pragma once

#include <gtest/gtest.h>

#include <atomic>

#include "storage/store/faults.hpp"
#include "store/mailbox.hpp"
#include "store/memory_file_system.hpp"

namespace halvard::store {

using Held = std::vector<OffsetRange>;

inline const SegmentId kBank{"powder/bank", Epoch{1}};
inline const SegmentId kTiming{"powder/timing", Epoch{3}};

inline OffsetRange range(uint64_t begin, uint64_t end) {
  return {Offset{begin}, Offset{end}};
}

/// A text that occurs only in that entry.
inline std::string tag_of(uint64_t offset) {
  return fmt::format("<entry {}>", offset);
}

/// Its reach is ten times its offset.
inline log::Entry make_entry(uint64_t offset, size_t body_bytes = 100) {
  return {.offset = Offset{offset},
          .reach = Pulse{10 * offset},
          .wakes = offset % 2 == 0,
          .head = Bytes::copy_of(tag_of(offset)),
          .state = Bytes::copy_of("state"),
          .body = Bytes(std::vector<uint8_t>(body_bytes, static_cast<uint8_t>(offset))),
          .block_ends = {static_cast<uint32_t>(body_bytes)},
          .phase = offset};
}

/// A disk store of 8 MiB, in files of 256 KiB, that caches nothing, on a disk in memory.
class StoreTest : public testing::Test {
 protected:
  StoreTest() { open(); }

  void open() {
    store.reset();
    DiskOptions own = options;
    if (!own.file_system) {
      own.file_system = with_faults(disk, [this] { return DiskFault{{}, full, fail_sync}; });
    }
    store = open_disk_store(own, mailbox.post());
  }

  /// Appends all at once, and returns the status of the last.
  WriteStatus append(const SegmentId& segment, uint64_t begin, uint64_t end, size_t bytes = 100) {
    std::vector<WriteStatus> statuses;
    for (uint64_t offset = begin; offset < end; ++offset) {
      store->append(segment, make_entry(offset, bytes), [&, offset](WriteStatus status) {
        EXPECT_EQ(offset, begin + statuses.size());
        statuses.push_back(status);
      });
    }
    EXPECT_TRUE(mailbox.run_until([&] { return statuses.size() == end - begin; }));
    return statuses.back();
  }

  /// Gives each entry a batch of its own.
  void append_singly(const SegmentId& segment, uint64_t begin, uint64_t end, size_t bytes = 100) {
    for (uint64_t offset = begin; offset < end; ++offset) {
      ASSERT_EQ(append(segment, offset, offset + 1, bytes), WriteStatus::kSynced);
    }
  }

  std::vector<log::Entry> read(const SegmentId& segment, uint64_t from,
                               size_t max_bytes = 1 << 20) {
    std::vector<log::Entry> entries;
    const Pending reading =
        store->read(segment, Offset{from}, max_bytes,
                    [&](std::vector<log::Entry> got) { entries = std::move(got); });
    EXPECT_TRUE(reading.waiting());
    EXPECT_TRUE(mailbox.run_until([&] { return !reading.waiting(); }));
    return entries;
  }

  void expect_entries(const SegmentId& segment, uint64_t begin, uint64_t end, size_t bytes = 100) {
    while (begin < end) {
      const std::vector<log::Entry> entries = read(segment, begin);
      ASSERT_FALSE(entries.empty()) << "at " << begin;
      for (const log::Entry& entry : entries) {
        ASSERT_TRUE(encode(entry) == encode(make_entry(begin++, bytes))) << "before " << begin;
      }
    }
  }

  double metric(const std::string& name) const {
    Report report;
    store->add_to(report);
    return report.metrics[name];
  }

  std::shared_ptr<sim::MemoryFileSystem> disk = std::make_shared<sim::MemoryFileSystem>();
  std::atomic<bool> full = false;
  std::atomic<bool> fail_sync = false;
  DiskOptions options{.directory = "log", .limit_bytes = 8 << 20, .cache_bytes = 0};
  Mailbox mailbox;
  std::unique_ptr<Store> store;
};

}  // namespace halvard::store
