#include "pipeline/windows/watermarks.hpp"

#include <gtest/gtest.h>

#include "ingest/rig.hpp"
#include "windows/scripted_log.hpp"

namespace halvard {
namespace {

class AFreshWatermarks : public testing::Test {
 protected:
  /// In the order in which the readers are opened.
  enum Reader { kSource, kLiveTiming, kLookUp };

  AFreshWatermarks() {
    auto scripted = std::make_unique<ScriptedLog>();
    log_ = scripted.get();
    context_.log = std::move(scripted);
    watermarks_.emplace(context_, 1, [] {});
  }

  void give(Reader reader, const Record& record) {
    ASSERT_LT(reader, log_->readers.size());
    log_->readers[reader]({.head = encode(record)});
    world_.run_for(1s);
  }

  static Record window(uint64_t begin, uint64_t end, uint64_t joins) {
    return {.closed = {end}, .windows = {{.begin = {begin}, .end = {end}, .joins = {1, joins}}}};
  }
  uint64_t available() const { return watermarks_->available().value; }

  sim::World world_{1};
  const Instrument instrument_ = sim::ingest_instrument();
  Context context_{world_.add_client("parent"), instrument_, {}};
  ScriptedLog* log_ = nullptr;
  std::optional<Watermarks> watermarks_;
};

TEST_F(AFreshWatermarks, DoesNotTakeAnEarlierSignOffForTheLast) {
  give(kSource, {.closed = {597}, .signed_off = 1});
  give(kLiveTiming, {.closed = {600}});
  EXPECT_LE(available(), 594);
  give(kLookUp, window(594, 600, 2));
  EXPECT_EQ(available(), 594);
}

TEST_F(AFreshWatermarks, SeesASignOffThoughNoFurtherWindowComes) {
  give(kSource, {.closed = {63}, .signed_off = 2});
  give(kLiveTiming, {.closed = {600}, .idle = true});
  give(kLookUp, window(594, 600, 2));
  EXPECT_EQ(available(), 600);
}

TEST_F(AFreshWatermarks, FindsThatASilentSourceStoppedInASkippedStretch) {
  give(kSource, {.closed = {80}});
  give(kLiveTiming, window(594, 600, 1));
  give(kLookUp, window(54, 60, 1));
  give(kLookUp, window(60, 300, 1));
  EXPECT_EQ(available(), 60);
}

}  // namespace
}  // namespace halvard
