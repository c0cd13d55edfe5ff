#include "pipeline/windows/assembler.hpp"

#include <gtest/gtest.h>

#include "ingest/rig.hpp"
#include "pipeline/windows/listed_readings.hpp"
#include "windows/scripted_log.hpp"

namespace halvard {
namespace {

/// Its log has one window, of the pulses 0 to 5.
class AnAssembler : public testing::Test {
 protected:
  void assemble(const ShareSet& shares) {
    auto scripted = std::make_unique<ScriptedLog>();
    log_ = scripted.get();
    context_.log = std::move(scripted);
    assembler_.emplace(context_, shares, Pulse{}, [this] {
      while (auto input = assembler_->take()) taken_.push_back(std::move(*input));
    });
    const Window window{.end = {6}, .joins = {1, 1, 1, 1, 1}, .records_gaps = true};
    log_->readers.front()({.head = encode(Record{.windows = {window}, .settings = Settings()})});
  }

  /// Plays the source's stream from its start to each new reader, and returns how many there were.
  size_t play(const std::vector<Record>& records) {
    size_t reader = 1;
    for (; reader < log_->readers.size(); ++reader) {
      for (size_t at = 0; at < records.size() && reader + 1 == log_->readers.size(); ++at) {
        const auto deliver = log_->readers[reader];
        deliver({.head = encode(records[at]), .parts = {encode(at)}});
      }
    }
    return reader - 1;
  }

  sim::World world_{1};
  const Instrument instrument_ = sim::ingest_instrument();
  Context context_{world_.add_client("node"), instrument_, {}};
  ScriptedLog* log_ = nullptr;
  std::optional<Assembler> assembler_;
  std::vector<WindowInput> taken_;
};

TEST_F(AnAssembler, GivesNoWindowWhoseEventsWereDeleted) {
  assemble(ShareSet::all(1, 1));
  log_->readers.back()({.head = encode(Record{.closed = {6}, .pulse = {5}, .events = 1})});
  EXPECT_TRUE(taken_.empty());
}

TEST_F(AnAssembler, GivesAWindowThatIsClosedByALaterPulsesDeletedEvents) {
  assemble(ShareSet::all(1, 1));
  log_->readers.back()({.head = encode(Record{.closed = {6}, .pulse = {6}, .events = 1})});
  EXPECT_EQ(taken_.size(), 1);
}

TEST_F(AnAssembler, ReadsEachRecordAtOnceOnlyWhileItHasPiecesToFetch) {
  assemble(ShareSet::all(1, 1));
  const auto deliver = log_->readers.back();
  deliver({.head = encode(Record{.closed = {1}})});
  EXPECT_TRUE(log_->is_lazy);
  Record listed{.closed = {2}, .pulse = {1}, .events = 1};
  listed.listing = {.mark = {1, 1}, .counts = {1}, .pieces = {{.blocks = 1}}};
  deliver({.head = encode(listed)});
  EXPECT_FALSE(log_->is_lazy);
  for (size_t record = 0; record < EventReader::kEagerRecords; ++record)
    deliver({.head = encode(Record{.closed = {2}})});
  EXPECT_TRUE(log_->is_lazy);
}

TEST_F(AnAssembler, StampsAWindowWithTheRecordThatClosedIt) {
  assemble(ShareSet::all(1, 1));
  for (const uint64_t closed : {6, 12, 18}) {
    Record record{.closed = {closed}};
    record.received_ns = static_cast<int64_t>(closed);
    log_->readers.back()({.head = encode(record)});
  }
  const Window second{.begin = {6}, .end = {12}, .joins = {1, 1, 1, 1, 1}};
  log_->readers.front()({.head = encode(Record{.windows = {second}})});
  ASSERT_EQ(taken_.size(), 2);
  EXPECT_EQ(taken_.back().ingested_ns, 12);
}

TEST_F(AnAssembler, ReadsAgainTheOpenPulsesThatItCannotHoldAndGivesEachEntryOnce) {
  context_.part_bytes = 200;
  assemble(ShareSet::all(1, 1));
  std::vector<Record> records;
  for (uint64_t entry = 0; entry < 300; ++entry)
    records.push_back({.pulse = {entry % 6}, .events = 1});
  records.push_back({.closed = {6}, .gaps = {.not_live = {{{4}, {5}}}}});
  EXPECT_GT(play(records), 1);

  std::vector<int> times_given(300);
  for (const WindowInput& part : taken_) {
    EXPECT_LT(part.bytes, 2 * context_.part_bytes);
    EXPECT_EQ(part.more, &part != &taken_.back());
    for (const PulseBlocks& blocks : part.blocks.front()) {
      const size_t entry = decode<size_t>(blocks.blocks).value();
      ++times_given.at(entry);
      EXPECT_EQ(blocks.not_live, entry % 6 == 4);
    }
  }
  EXPECT_EQ(times_given, std::vector<int>(300, 1));
}

TEST_F(AnAssembler, GivesOnlyEachSensorsLastOfMoreReadingsThanAFrameCanHold) {
  assemble({instrument_.find_source("sensors").value()});
  std::vector<Record> records;
  for (uint64_t pulse = 0; pulse < 6; ++pulse) {
    Record& record = records.emplace_back(Record{.closed = {pulse + 1}});
    record.readings.assign(kMaxWindowReadings / 5, {{pulse}, "temperature"});
  }
  records.front().readings.front() = {{0}, "field", 2};
  records.back().readings.back().value = 7;
  play(records);
  ASSERT_EQ(taken_.size(), 1);
  EXPECT_EQ(taken_.front().readings,
            (std::vector<Reading>{{{0}, "field", 2}, {{5}, "temperature", 7}}));
  EXPECT_EQ(taken_.front().gaps.unlisted, kMaxWindowReadings / 5 * 6 - 2);
}

}  // namespace
}  // namespace halvard
