#include "serve/pictures/past_frames.hpp"

#include <gmock/gmock.h>

#include "gateway/toy.hpp"
#include "sim/world.hpp"

namespace halvard::gateway {
namespace {

/// A frame stream without end that has lost one entry.
class LogWithALoss : public log::Client {
 public:
  static constexpr Offset kLost{3};

  explicit LogWithALoss(Env& env) : env_(env) {}

  std::unique_ptr<log::Reader> read(log::ReadOptions options,
                                    std::function<void(log::Delivery)> on_entry) override {
    return std::make_unique<Reading>(env_, std::move(options), std::move(on_entry));
  }
  std::unique_ptr<log::Writer> write(const std::string& /*stream*/,
                                     log::WriterEvents /*events*/) override {
    return nullptr;
  }
  std::shared_ptr<void> survey(const std::string& /*stream*/,
                               std::function<void(Offset)> /*on_bound*/) override {
    return nullptr;
  }

 private:
  class Reading : public log::Reader {
   public:
    Reading(Env& env, log::ReadOptions options, std::function<void(log::Delivery)> on_entry)
        : env_(env), options_(std::move(options)), on_entry_(std::move(on_entry)) {}

    void set_paused(bool paused) override {
      if (paused) return stepping_.cancel();
      stepping_ = env_.after(1ms, [this] {
        auto& next = std::get<Offset>(options_.from);
        if (next == kLost) return options_.on_gone("lost");
        const Offset at = std::exchange(next, next + 1);
        on_entry_({.offset = at, .head = encode(frame_commit(at.value + 1, at.value, true))});
      });
    }
    void set_lazy(bool /*lazy*/) override {}

   private:
    Env& env_;
    log::ReadOptions options_;
    std::function<void(log::Delivery)> on_entry_;
    Pending stepping_;
  };

  Env& env_;
};

TEST(PastFrames, AreGoneOnlyForAReadThatNeedsTheLostOne) {
  sim::World world(1);
  Env& env = world.add_client("gateway");
  LogWithALoss log(env);
  PastFrames past(env, log, toy(), false);
  const auto first_from = [&](uint64_t offset) {
    std::string found;
    std::shared_ptr<void> reading;
    const auto end = [&](std::string text) {
      found = std::move(text);
      reading.reset();
    };
    reading = past.read(
        Offset{offset},
        {[&](const log::Delivery& entry) { end(std::to_string(entry.offset.value)); }, end});
    world.run_for(100ms);
    return found;
  };
  EXPECT_EQ(first_from(1), "1");
  EXPECT_EQ(first_from(5), "5");
  EXPECT_EQ(first_from(2), "2");
  EXPECT_EQ(first_from(3), "lost");
}

}  // namespace
}  // namespace halvard::gateway
