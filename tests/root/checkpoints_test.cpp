#include "pipeline/frames/checkpoints.hpp"

#include <gtest/gtest.h>

#include "compute/fold/bins.hpp"
#include "ingest/rig.hpp"
#include "log/log_nodes.hpp"
#include "storage/blobs/messages.hpp"

namespace halvard {
namespace {

/// The log nodes take no blob that is larger than one part, and the totals take several.
class LargeCheckpoints : public testing::Test {
 protected:
  static constexpr size_t kPartBytes = 4096;
  static constexpr RunId kRuns = 12;

  LargeCheckpoints() {
    world.tamper("root", [this](Message& message) {
      if (message.type != blobs::Put::kType) return;
      blobs::Put put = decode<blobs::Put>(message.body).value();
      if (put.data.size() <= kPartBytes && !put.name.ends_with(refused)) return;
      ++put.sum;
      message.body = encode(put);
    });
  }

  static RunTotals totals_of(uint64_t version) {
    constexpr uint32_t kBins = 1000;
    RunTotals totals;
    for (RunId run = 1; run <= kRuns; ++run) {
      bins::Writer writer;
      for (uint32_t bin = 0; bin < kBins; ++bin) writer.add(bin, version + run);
      const uint64_t events = kBins * (version + run);
      EXPECT_TRUE(totals.add(run, {{.saved = events}, {{1, kBins, events, 0, writer.finish()}}}));
    }
    EXPECT_GT(encode(totals.to_counts()).size(), 2 * kPartBytes);
    return totals;
  }

  void save(uint64_t version) {
    FrameState frame_state;
    frame_state.next = Offset{version};
    checkpoints.save(frame_state, totals_of(version));
    world.run_for(2s);
  }

  /// The version that is found, whose totals must be whole, or 0.
  uint64_t load() {
    std::optional<uint64_t> version;
    checkpoints.load({.wanted = [](uint64_t /*version*/) { return true; },
                      .done =
                          [&version](std::optional<Checkpoint> found) {
                            version = found ? found->frame_state.next.value : 0;
                            if (!found) return;
                            EXPECT_EQ(encode(found->totals.to_counts()),
                                      encode(totals_of(*version).to_counts()));
                          }});
    EXPECT_TRUE(world.run_until([&] { return version.has_value(); }, 10s));
    return version.value_or(0);
  }

  sim::World world{1};
  sim::LogNodes logs{world};
  Env& env = world.add_client("root");
  const Instrument instrument = sim::ingest_instrument();
  const std::unique_ptr<blobs::Client> blobs = blobs::make_client(env, logs.roster());
  Checkpoints checkpoints{env, *blobs, instrument, kPartBytes};
  /// The end of the names of the blobs that are refused too.
  std::string refused = "none";
};

TEST_F(LargeCheckpoints, AreSavedInPartsAndFoundWhole) {
  for (uint64_t version = 1; version <= 2 * blobs::kKeptVersions; ++version) {
    save(version);
    EXPECT_EQ(load(), version);
  }
}

TEST_F(LargeCheckpoints, ThatFailHalfWayLeaveTheLastWholeOneAndAreSeenThrough) {
  save(1);
  refused = "part-1";
  for (uint64_t version = 2; version <= 2 * blobs::kKeptVersions; ++version) save(version);
  EXPECT_EQ(load(), 1);
  refused = "none";
  world.run_for(2s);
  EXPECT_EQ(load(), 2);
}

TEST_F(LargeCheckpoints, WithAWrongPartGiveWayToAnOlderOne) {
  save(1);
  save(2);
  const std::string part = checkpoint_name(instrument) + "/part-1";
  for (size_t node = 0; node < logs.size(); ++node) {
    const std::optional<blobs::Blob> right = logs.blob_store(node).newest(part);
    if (!right) continue;
    ASSERT_TRUE(logs.blob_store(node).put(
        part, {right->version, Bytes::copy_of(std::string(kPartBytes, 1))}));
  }
  EXPECT_EQ(load(), 1);
}

TEST(ACheckpoint, HoldsMoreTotalsThanFitAMessageAndCrossesAGigabitPort) {
  constexpr uint32_t kBins = 1U << 20;
  bins::Writer writer;
  for (uint32_t bin = 0; bin < kBins; ++bin) writer.add(bin, 100'000);
  const uint64_t events = uint64_t{100'000} * kBins;
  const Counts full{{.saved = events}, {{1, kBins, events, 0, writer.finish()}}};
  const Bytes one_run = encode(full);
  const auto runs = static_cast<RunId>(kMaxMessageBytes / one_run.size() + 2);
  RunTotals totals;
  for (RunId run = 1; run <= runs; ++run) ASSERT_TRUE(totals.add(run, full));

  sim::World world{1};
  sim::LogNodes logs{world};
  Env& env = world.add_client("root");
  world.set_bandwidth("root", 125e6);
  // A simulated link takes a message of any size.
  world.tamper("root",
               [](const Message& message) { EXPECT_LT(message.body.size(), kMaxMessageBytes); });
  const std::unique_ptr<blobs::Client> blobs = blobs::make_client(env, logs.roster());
  Checkpoints checkpoints{env, *blobs, sim::ingest_instrument()};
  FrameState frame_state;
  frame_state.next = Offset{1};
  checkpoints.save(frame_state, totals);
  world.run_for(20s);

  std::optional<Checkpoint> found;
  checkpoints.load({.wanted = [](uint64_t /*version*/) { return true; },
                    .done = [&](std::optional<Checkpoint> one) { found = std::move(one); }});
  ASSERT_TRUE(world.run_until([&] { return found.has_value(); }, 20s));
  const std::map<RunId, Counts> all = found.value().totals.to_counts();
  EXPECT_EQ(all.size(), runs);
  for (const auto& [run, counts] : all) EXPECT_TRUE(encode(counts) == one_run) << run;
}

/// Its state ends before the fields of later releases.
struct OldHead {
  struct State {
    Offset next{9};
    std::vector<std::vector<Pulse>> frontier;
    Pulse published{600};
    MSGPACK_DEFINE(next, frontier, published)
  };
  uint32_t format = 1;
  State state;
  MSGPACK_DEFINE(format, state)
};

TEST_F(LargeCheckpoints, ARunThatIsUnderWayInOneOf14da856GetsNoSumsOfSensors) {
  const Pending put = blobs->put(checkpoint_name(instrument), {9, encode(OldHead())}, [](bool) {});
  world.run_for(2s);
  std::optional<Checkpoint> found;
  checkpoints.load({.wanted = [](uint64_t /*version*/) { return true; },
                    .done = [&](std::optional<Checkpoint> one) { found = std::move(one); }});
  ASSERT_TRUE(world.run_until([&] { return found.has_value(); }, 10s));

  FrameState& state = found.value().frame_state;
  for (const RunId run : {1, 2}) {
    const Window window{state.published, state.published + 6, run,
                        run == 1 ? Pulse{300} : state.published};
    Coverage cover{.source = 1, .shares = {Share{}}};
    cover.sums["field"] = {.pulses = 6, .sum = 12, .extremes = ValueRange{2, 2}};
    state.apply(
        {.frame = Frame{.window = window, .complete = true}, .covers = {cover}, .late_due = true});
    EXPECT_EQ(state.runs.at(run).sensors.size(), run - 1);
  }
}

}  // namespace
}  // namespace halvard
