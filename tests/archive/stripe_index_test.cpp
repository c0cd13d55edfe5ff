// A stripe's index finds its place in a long stream with few reads, whatever is gone from it.

#include "storage/archive/stripe_index.hpp"

#include <gtest/gtest.h>

#include "sim/world.hpp"
#include "storage/store/store.hpp"

namespace halvard::archive {
namespace {

/// A stream in which record N lists piece N. It counts its readers, and what they are given.
class Records : public log::Client {
 public:
  explicit Records(Env& env) : env_(env) {}

  std::unique_ptr<log::Reader> read(log::ReadOptions options,
                                    std::function<void(log::Delivery)> on_entry) override {
    ++work;
    return std::make_unique<Reading>(*this, std::move(options), std::move(on_entry));
  }
  std::unique_ptr<log::Writer> write(const std::string&, log::WriterEvents) override { return {}; }
  std::shared_ptr<void> survey(const std::string&, std::function<void(Offset)>) override {
    return {};
  }

  Offset end;
  store::OffsetRange gone;
  bool deleted = true;
  uint64_t work = 0;
  /// The records from here on list no piece.
  Offset inline_from = Offset::max();
  /// How many have gone to paced readers.
  uint64_t paced = 0;
  /// How long a new reader waits for its first record.
  Duration start_delay{};

 private:
  struct Reading : log::Reader {
    Reading(Records& all, log::ReadOptions asked, std::function<void(log::Delivery)> take)
        : records(all), options(std::move(asked)), on_entry(std::move(take)) {
      step = records.env_.after(records.start_delay,
                                [this] { deliver_later(std::get<Offset>(options.from)); });
    }
    void set_paused(bool /*paused*/) override {}
    void set_lazy(bool /*lazy*/) override {}

    void deliver_later(Offset offset) {
      step = records.env_.after(1ms, [this, offset] { deliver(offset); });
    }
    void deliver(Offset offset) {
      if (offset >= records.end) return deliver_later(offset);
      if (offset >= records.gone.begin && offset < records.gone.end) {
        if (!options.on_gap) return std::function(options.on_gone)("gone");
        return std::function(options.on_gap)({records.gone.end, records.deleted});
      }
      ++records.work;
      deliver_later(offset + 1);
      Record record;
      record.listing = {.mark = {1, offset.value + 1}, .counts = {offset.value + 1}};
      if (offset < records.inline_from) record.listing.pieces.emplace_back();
      records.paced += options.paced ? 1 : 0;
      std::function{on_entry}({offset, encode(record)});
    }

    Records& records;
    log::ReadOptions options;
    std::function<void(log::Delivery)> on_entry;
    Pending step;
  };

  Env& env_;
};

class StripeIndexTest : public testing::Test {
 protected:
  static constexpr uint64_t kDay = 5'000'000;

  /// A log node's word that the pieces before `end` are released.
  void learn(uint64_t end) {
    index.learn({.through = {1, end}, .end = {end}, .records = {records.end}});
  }
  void expect_to_have(uint64_t first) {
    world.run_for(10s);
    EXPECT_TRUE(index.ready());
    EXPECT_EQ(index.begin(), Offset{first});
    EXPECT_EQ(index.end(), records.end);
    EXPECT_EQ(index.release().through, (pieces::Mark{1, first}));
    EXPECT_LT(records.work, 2000U);
  }

  sim::World world{1};
  Records records{world.add_client("archiver")};
  SharedRecords shared{records};
  StripeIndex index{shared, "one/bank", 0, [] {}};
};

TEST_F(StripeIndexTest, AfterAPauseItSkipsWhatWasReleasedAndDeletedMeanwhile) {
  records.end = {100};
  index.start(records.end);
  expect_to_have(0);
  records.end = {2 * kDay};
  records.gone = {{100}, {kDay}};
  learn(2 * kDay - 50);
  expect_to_have(2 * kDay - 50);
}

TEST_F(StripeIndexTest, ItReadsOnThoughTheLogLetsGoOfMoreDuringEachStepOfItsSearch) {
  records.start_delay = 30s;
  records.end = {kDay};
  index.start(records.end);
  const Offset surveyed = records.end + 600;
  for (int review = 0; review < 4 * 120; ++review) {
    records.end = records.end + 15;
    learn(records.end.value - 480);
    world.run_for(250ms);
  }
  EXPECT_GE(index.records_read(), surveyed);
}

TEST_F(StripeIndexTest, StripesThatHaveCaughtUpShareOneReader) {
  records.end = {100};
  index.start(records.end);
  world.run_for(30ms);
  StripeIndex spare(shared, "one/bank", 1, [] {});
  spare.start(records.end);
  expect_to_have(0);
  records.work = 0;
  records.end = {600};
  expect_to_have(0);
  EXPECT_EQ(spare.records_read(), records.end);
  EXPECT_EQ(records.work, 500U);
}

TEST_F(StripeIndexTest, RecordsAreNotPacedWhileTheyListItsPieces) {
  index.start({});
  records.end = records.inline_from = {1000};
  world.run_for(10s);
  EXPECT_EQ(records.paced, 1U);
  records.end = {2000};
  world.run_for(10s);
  EXPECT_EQ(records.paced, 401U);
  EXPECT_EQ(index.records_read(), records.end);
}

TEST_F(StripeIndexTest, ASpareStripesRecordsStayPaced) {
  StripeIndex spare(shared, "one/bank", 1, [] {});
  spare.start({});
  records.end = {1000};
  world.run_for(10s);
  EXPECT_EQ(records.paced, 1000U);
}

TEST_F(StripeIndexTest, AnEmptyLogNodesWordDoesNotMakeItReadEverything) {
  records.end = {2 * kDay};
  records.gone = {{100}, {kDay}};
  index.start({});
  world.run_for(200ms);
  learn(2 * kDay - 50);
  expect_to_have(2 * kDay - 50);
}

TEST_F(StripeIndexTest, ItKeepsThePiecesBeforeAnyStretchThatIsGone) {
  for (const bool deleted : {true, false}) {
    StripeIndex fresh(shared, "one/bank", 0, [] {});
    records.end = {2 * kDay + 50};
    records.gone = {{kDay}, {2 * kDay}};
    records.deleted = deleted;
    records.work = 0;
    fresh.learn({.end = {kDay - 70}});
    fresh.start(records.end);
    world.run_for(10s);
    EXPECT_EQ(fresh.begin(), Offset{kDay - 70});
    EXPECT_EQ(fresh.end(), records.end);
    EXPECT_EQ(fresh.release().through, (pieces::Mark{1, kDay - 70}));
    EXPECT_LT(records.work, 2000U);
  }
}

}  // namespace
}  // namespace halvard::archive
