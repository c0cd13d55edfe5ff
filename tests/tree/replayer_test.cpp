// Reading a share again for a worker, where events between or after what it wants were deleted.

#include "pipeline/tree/replayer.hpp"

#include <gmock/gmock.h>

#include "ingest/rig.hpp"
#include "windows/scripted_log.hpp"

namespace halvard::tree {
namespace {

/// It also keeps each reader's `on_gone`.
struct WatchedLog : ScriptedLog {
  std::unique_ptr<log::Reader> read(log::ReadOptions options,
                                    std::function<void(log::Delivery)> on_entry) override {
    on_gone.push_back(options.on_gone);
    return ScriptedLog::read(std::move(options), std::move(on_entry));
  }
  std::vector<std::function<void(const std::string&)>> on_gone;
};

/// Its log has the windows that begin at 0, 6 and 12, and the events of the second are deleted.
class AReplayer : public testing::Test {
 protected:
  AReplayer() {
    auto scripted = std::make_unique<WatchedLog>();
    log_ = scripted.get();
    context_.log = std::move(scripted);
    world_.add_client("worker").listen([this](std::unique_ptr<Link> link) {
      link->on_message = [this](const Message& message) {
        EXPECT_TRUE(dispatch(
            message,
            [&](const worker::ReplayTask& task) {
              replayed_.push_back(task.begin.value);
              tell(worker::Replayed{task.id});
            },
            [&](worker::EndReplay /*end*/) { given_up_ = true; }));
      };
      far_end_ = std::move(link);
    });
    worker_ = context_.env.dial("worker");
  }

  template <class T>
  void tell(const T& message) {
    EXPECT_TRUE(replayer_.handle(*worker_, {T::kType, encode(message)}));
  }

  void ask(worker::Gaps gaps) {
    tell(worker::Replay{.id = 1, .share = ShareSet::all(1, 1), .gaps = std::move(gaps)});
    world_.run_for(500ms);
  }

  /// Both of these feed the newest pass.
  void give_windows() {
    Record record{.settings = Settings()};
    for (const uint64_t begin : {0, 6, 12})
      record.windows.push_back({.begin = {begin}, .end = {begin + 6}, .joins = {1, 1, 1, 1, 1}});
    const auto deliver = log_->readers.end()[-2];
    deliver({.head = encode(record)});
    world_.run_for(500ms);
  }
  void give_events() {
    const auto deliver = log_->readers.back();
    deliver({.head = encode(Record{.closed = {18}, .pulse = {7}, .events = 1})});
    world_.run_for(500ms);
  }

  sim::World world_{1};
  const Instrument instrument_ = sim::ingest_instrument();
  Context context_{world_.add_client("node"), instrument_, {}};
  WatchedLog* log_ = nullptr;
  std::unique_ptr<Link> worker_;
  std::unique_ptr<Link> far_end_;
  Replayer replayer_{context_};
  std::vector<uint64_t> replayed_;
  bool given_up_ = false;
};

TEST_F(AReplayer, BeginsAgainAtOnceBehindDeletedEventsThatNobodyWants) {
  ask({{.begin = {0}, .end = {6}}, {.begin = {12}, .end = {18}}});
  for (int pass = 0; pass < 2; ++pass) {
    give_windows();
    give_events();
  }
  EXPECT_THAT(replayed_, testing::ElementsAre(0, 12));
}

TEST_F(AReplayer, GivesNothingUpForDeletedEventsThatItOnlyReadAhead) {
  ask({{.begin = {0}, .end = {6}}});
  const auto deliver = log_->readers.end()[-2];
  deliver({.head = encode(Record{.settings = Settings()})});
  give_events();
  world_.run_for(15s);
  EXPECT_FALSE(given_up_);
}

TEST_F(AReplayer, GivesUpAtOnceAWindowWhoseEventsWereDeleted) {
  ask({{.begin = {6}, .end = {12}}});
  give_windows();
  give_events();
  EXPECT_TRUE(given_up_);
}

TEST_F(AReplayer, GivesUpAtOnceAWindowWhoseEventsAreLost) {
  ask({{.begin = {0}, .end = {6}}});
  give_windows();
  log_->on_gone.back()("Its first entry is gone.");
  world_.run_for(1s);
  EXPECT_TRUE(given_up_);
}

TEST_F(AReplayer, GivesUpAtOnceAWindowWhoseTimingIsLost) {
  ask({{.begin = {0}, .end = {6}}});
  log_->on_gone.end()[-2]("Its first entry is gone.");
  world_.run_for(1s);
  EXPECT_TRUE(given_up_);
}

TEST_F(AReplayer, GivesNothingUpForLostTimingThatItOnlyReadAhead) {
  ask({{.begin = {0}, .end = {6}}});
  give_windows();
  log_->on_gone.end()[-2]("A later entry is gone.");
  world_.run_for(15s);
  EXPECT_FALSE(given_up_);
}

}  // namespace
}  // namespace halvard::tree
