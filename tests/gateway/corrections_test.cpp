// What old windows cost a gateway that has restarted since they were corrected.

#include <gtest/gtest.h>

#include <array>

#include "gateway/toy.hpp"
#include "log/log_nodes.hpp"
#include "serve/pictures/sums.hpp"

namespace halvard::gateway {
namespace {

class CorrectionsTest : public testing::Test {
 protected:
  /// Publishes the windows as partial, then corrects each, and saves a checkpoint after that.
  /// Each frame has one event in every pixel, `parts` times. Returns the bytes of one.
  size_t publish_outage(uint64_t windows, size_t parts) {
    bool open = false;
    const auto writer =
        log_->write(toy().frame_stream(),
                    {[&open](Offset, const auto&) { open = true; }, [](Offset) {}, [] {}});
    EXPECT_TRUE(world_.run_until([&open] { return open; }, 5s));
    std::map<uint32_t, uint64_t> counts;
    for (uint32_t bin = 0; bin < kToyPixels; ++bin) counts[bin] = 1;
    const Bytes body = encode(CommitBody{std::vector(parts, counts_of(1, kToyPixels, counts))});
    Follower root(env_, *log_, *blobs_, toy(), {});
    for (uint64_t seq = 0; seq < 2 * windows; ++seq) {
      Commit commit = frame_commit(seq + 1, seq % windows, seq >= windows);
      if (seq == 0) commit.settings = toy().settings;
      writer->append({.reach = {6 * std::min(seq + 1, windows)},
                      .wakes = true,
                      .head = encode(commit),
                      .body = body});
      world_.run_for(10ms);
    }
    world_.run_for(1s);
    root.checkpoint();
    world_.run_for(1s);
    return body.size();
  }

  double sent_by_the_log() {
    double bytes = 0;
    for (size_t node = 0; node < logs_.size(); ++node) {
      bytes += logs_.report(node).metrics.at("log_sent_bytes_total");
    }
    return bytes;
  }

  /// Has a new gateway sum ten windows. Returns the bytes for each but the first.
  double cost_of_a_window(size_t parts) {
    const Follower follower(env_, *log_, *blobs_, toy(), {});
    const Orders orders;
    const Binnings binnings(env_, *log_, toy(), follower.frame_state(), orders, [] {});
    Sums sums(env_, *log_, toy(), follower, binnings, 1, [] {});
    world_.run_for(1s);
    double before = 0;
    for (const uint64_t window : {5, 0, 1, 9, 2, 3, 4, 6, 7, 8}) {
      const Span span{.kind = Span::Kind::kRange, .from = {6 * window}, .to = {6 * window + 6}};
      const Summed* summed = nullptr;
      const auto ready = [&] {
        summed = sums.of_windows(toy().settings.histograms.front(), span);
        return summed != nullptr;
      };
      if (!world_.run_until(ready, 30s)) throw std::logic_error("no sum");
      EXPECT_TRUE(summed->extent.complete);
      std::array<uint64_t, 1> count{};
      summed->bins.add_to(0, count);
      EXPECT_EQ(count[0], 2 * parts);
      world_.run_for(1s);
      if (window == 5) before = sent_by_the_log();
    }
    return (sent_by_the_log() - before) / 9;
  }

  sim::World world_{1};
  sim::LogNodes logs_{world_};
  Env& env_ = world_.add_client("gateway-0");
  std::unique_ptr<log::Client> log_ = log::make_client(env_, logs_.roster());
  std::unique_ptr<blobs::Client> blobs_ = blobs::make_client(env_, logs_.roster());
};

TEST_F(CorrectionsTest, AnOutageFromBeforeARestartIsReadThroughOnlyOnce) {
  const size_t frame_bytes = publish_outage(600, 10);
  EXPECT_LT(cost_of_a_window(10), 300 * frame_bytes) << frame_bytes;
}

TEST_F(CorrectionsTest, AFewLargeFramesAreSkippedToo) {
  const size_t frame_bytes = publish_outage(60, 100);
  EXPECT_LT(cost_of_a_window(100), 30 * frame_bytes) << frame_bytes;
}

}  // namespace
}  // namespace halvard::gateway
