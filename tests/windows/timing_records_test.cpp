#include "pipeline/windows/timing_records.hpp"

#include <gtest/gtest.h>

#include "formats/source_record.hpp"
#include "windows/scripted_log.hpp"

namespace halvard {
namespace {

TEST(TimingRecords, ReadersShareASubscriptionUntilOnePauses) {
  ScriptedLog log;
  TimingRecords records;
  using Offsets = std::vector<uint64_t>;
  const auto read_into = [&](Offsets& seen) {
    return records.read(log, {"timing", Offset{}}, [&seen](Offset offset, const Record& /*any*/) {
      seen.push_back(offset.value);
    });
  };
  const auto deliver = [&](size_t subscription, uint64_t offset) {
    log.readers.at(subscription)({Offset{offset}, encode(Record())});
  };
  Offsets first_seen;
  Offsets second_seen;
  const auto first = read_into(first_seen);
  const auto second = read_into(second_seen);
  for (const size_t subscription : {0, 1}) {
    for (const uint64_t offset : {0, 1}) deliver(subscription, offset);
  }
  deliver(0, 2);
  EXPECT_EQ(second_seen, (Offsets{0, 1, 2}));

  second->set_paused(true);
  deliver(0, 3);
  EXPECT_EQ(second_seen.size(), 3);
  second->set_paused(false);
  deliver(2, 3);
  EXPECT_EQ(first_seen, (Offsets{0, 1, 2, 3}));
  EXPECT_EQ(second_seen, first_seen);
}

}  // namespace
}  // namespace halvard
