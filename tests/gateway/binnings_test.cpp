#include "serve/pictures/binnings.hpp"

#include <gtest/gtest.h>

#include "gateway/toy.hpp"
#include "log/log_nodes.hpp"

namespace halvard::gateway {
namespace {

/// Each window has a version of its own, which masks one pixel.
class BinningsTest : public testing::Test {
 protected:
  static constexpr uint32_t kLastWindow = 999;

  /// As a look-up in the log would.
  void teach(uint32_t window) {
    state_.settings = {.version = window + 1, .mask = {{2 * window, 2 * window}}};
    Commit commit = frame_commit(window + 1, window, true);
    commit.frame.value().window.settings_version = window + 1;
    binnings_.note(commit);
  }

  const Masked* masked_in(uint32_t first, uint32_t last) {
    for (const uint32_t window : {first, last, first}) teach(window);
    return binnings_.masked_in({uint64_t{6} * first}, {uint64_t{6} * (last + 1)});
  }

  sim::World world_{1};
  sim::LogNodes logs_{world_};
  Env& env_ = world_.add_client("gateway-0");
  std::unique_ptr<log::Client> log_ = log::make_client(env_, logs_.roster());
  FrameState state_;
  Orders orders_;
  Binnings binnings_{env_, *log_, toy(), state_, orders_, [] {}};
};

TEST_F(BinningsTest, ALongSumsMasksAreFoundInOnePassWhateverElseIsAsked) {
  const Masked* masked = nullptr;
  for (uint32_t window = 1; window < kLastWindow; ++window) {
    ASSERT_EQ(masked, nullptr);
    for (uint32_t other = 0; window % 100 == 0 && other < 70; ++other)
      ASSERT_NE(masked_in(other + 1, other + 2), nullptr);
    teach(window);
    masked = masked_in(0, kLastWindow);
  }
  ASSERT_NE(masked, nullptr);
  EXPECT_EQ(masked->partly.size(), kLastWindow + 1);
}

}  // namespace
}  // namespace halvard::gateway
