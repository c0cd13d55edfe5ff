// The bridge's logic under crashes at every point of a step, against a plain account of what the
// producers sent.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/error.hpp"
#include "events/blocks.hpp"
#include "kafka/batches.hpp"
#include "kafka/fixture.hpp"
#include "kafka/messages.hpp"
#include "kafka/resume.hpp"

namespace halvard::kafka {
namespace {

constexpr int kPulses = 120;

/// Every event has its own time of flight, by which it is known.
class Trial {
 public:
  explicit Trial(uint64_t seed) : random_(seed), config_(test_config(seed % 2 == 0)) {
    config_.from_beginning = true;
    produce();
  }

  void run() {
    while (!live()) ++crashes;
  }

  /// The time of each event's pulse, as it was sent and as it was saved.
  std::map<int32_t, int64_t> sent;
  std::multimap<int32_t, int64_t> saved;
  /// The events that were reported late.
  std::set<int32_t> late;
  std::vector<int64_t> reading_times;
  std::map<uint64_t, Pulse> orders;
  int crashes = 0;
  int partly_saved_steps = 0;

 private:
  struct Sent {
    Bytes value;
    std::vector<Burst> bursts;
  };

  int below(size_t limit) { return static_cast<int>(random_() % limit); }

  void produce() {
    for (int64_t pulse = 0; pulse < kPulses; ++pulse) {
      const int64_t time_ns = kStartNs + (pulse * kPeriodNs);
      topics_[below(2)].push_back({pu00(time_ns, 1)});
      for (int message = below(4); message > 0; --message) {
        std::vector<Burst> bursts;
        for (int count = 1 + below(2); count > 0; --count) {
          Burst& burst = bursts.emplace_back(Burst{time_ns - (below(6) * kPeriodNs)});
          for (int event = below(5); event > 0; --event) {
            burst.pixels.push_back(below(320));
            burst.tofs_ns.push_back(static_cast<int32_t>(sent.size()));
            sent[burst.tofs_ns.back()] = burst.time_ns;
          }
        }
        topics_[below(2)].push_back({ev44("detector", bursts), bursts});
      }
      topics_[kMotion].push_back({f144("temperature", time_ns - (below(3) * kPeriodNs), below(2))});
      if (pulse % 25 == 0) {
        const uint64_t start_ms = (time_ns / 1'000'000) + below(300);
        topics_[kRuns].push_back({pl72(std::to_string(pulse), start_ms, start_ms + below(3000))});
      }
    }
  }

  Record record(size_t lane, int64_t offset) const {
    return {{lane, offset}, 0, topics_[lane][offset].value.span()};
  }

  Cursor restart() const {
    std::vector<Extent> extents;
    for (const Place& place : test_places()) {
      extents.push_back({place.partition, 0, std::ssize(topics_[extents.size()])});
    }
    return resume(instrument_, config_, extents, {standings_[kTimingSource].cursor, Pulse{1}});
  }

  /// One life of the bridge. Returns false if it crashes.
  bool live() {
    Cursor cursor = restart();
    const std::vector<Standing> joined = standings_;
    Assembler assembler(instrument_, config_, cursor.checkpoint);
    for (size_t lane = 0; lane < topics_.size(); ++lane) {
      for (const int64_t offset : cursor.checkpoint.places[lane].held_offsets()) {
        assembler.restore(record(lane, offset));
      }
    }
    while (true) {
      if (!cursor.step) cursor.step = choose_step(cursor.checkpoint);
      take(cursor, assembler);
      const Yield yield = assembler.close(*cursor.step);
      if (below(8) == 0) return false;
      standings_[kTimingSource].cursor = encode(cursor);
      if (!deliver(yield, joined)) return false;
      if (cursor.step->horizon_ns == kNowNs) return true;
      cursor.checkpoint = assembler.checkpoint();
      cursor.step.reset();
    }
  }

  /// Any step at all must be safe, however badly it is timed.
  Step choose_step(const Checkpoint& from) {
    Step step{.now_ns = kNowNs, .horizon_ns = kNowNs};
    for (size_t lane = 0; lane < topics_.size(); ++lane) {
      const int64_t size = std::ssize(topics_[lane]);
      step.ends.push_back(std::min(from.places[lane].next + below(8), size));
      if (step.ends.back() < size) {
        const int64_t pulse = (step.ends.back() * kPulses / size) - below(12);
        step.horizon_ns = std::min(step.horizon_ns, kStartNs + (pulse * kPeriodNs));
      }
    }
    return step;
  }

  /// Interleaves the partitions differently each time.
  void take(const Cursor& cursor, Assembler& assembler) {
    std::vector<int64_t> next;
    for (const Place& place : cursor.checkpoint.places) next.push_back(place.next);
    while (cursor.step && next != cursor.step->ends) {
      const size_t lane = below(next.size());
      if (next[lane] < cursor.step->ends[lane]) assembler.take(record(lane, next[lane]++), kNowNs);
    }
  }

  bool deliver(const Yield& yield, const std::vector<Standing>& joined) {
    for (const Incident& incident : yield.incidents) {
      for (const Burst& burst : topics_[incident.origin.partition][incident.origin.offset].bursts) {
        if (incident.kind != "late" || burst.time_ns != incident.time_ns) continue;
        late.insert(burst.tofs_ns.begin(), burst.tofs_ns.end());
      }
    }
    for (const auto& [origin, command] : yield.orders) {
      const Pulse at = command.at.value_or(Pulse{});
      EXPECT_EQ(orders.try_emplace(command.id, at).first->second, at);
    }
    for (SourceIndex source = 0; source < standings_.size(); ++source) {
      for (const Batch& batch : batches_for(instrument_, source, joined[source], yield.pulses)) {
        if (below(25) == 0) {
          ++partly_saved_steps;
          return false;
        }
        save(standings_[source], batch);
      }
    }
    return true;
  }

  void save(Standing& standing, const Batch& batch) {
    for (const PulseInfo& info : batch.pulses) {
      EXPECT_TRUE(times_.emplace(info.pulse, info.time_ns).second) << "declared twice";
    }
    std::vector<uint32_t> pixels;
    std::vector<int32_t> tofs_ns;
    EXPECT_TRUE(events::unpack(batch.blocks.span(), pixels, tofs_ns));
    EXPECT_TRUE(tofs_ns.empty() || batch.pulse >= standing.closed);
    for (const int32_t event : tofs_ns) saved.emplace(event, times_.at(batch.pulse));
    for (const Reading& reading : batch.readings) reading_times.push_back(reading.time_ns);
    standing.closed = batch.closed;
  }

  std::mt19937_64 random_;
  Instrument instrument_ = test_instrument();
  Config config_;
  std::vector<std::vector<Sent>> topics_{test_places().size()};
  std::vector<Standing> standings_{instrument_.sources.size()};
  std::map<Pulse, int64_t> times_;
};

TEST(Crashes, EachEventIsSavedOnceInItsOwnPulseOrElseReported) {
  size_t late = 0;
  int partly_saved_steps = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    trial.run();
    std::multimap<int32_t, int64_t> expected(trial.sent.begin(), trial.sent.end());
    for (const int32_t event : trial.late) expected.erase(event);
    ASSERT_EQ(trial.saved, expected);
    ASSERT_GT(trial.reading_times.size(), kPulses / 4);
    ASSERT_EQ(std::ranges::adjacent_find(trial.reading_times, std::greater_equal()),
              trial.reading_times.end());
    ASSERT_EQ(trial.orders.size(), 10) << "five runs start and stop";
    late += trial.late.size();
    partly_saved_steps += trial.partly_saved_steps;
  }
  EXPECT_GT(late, 300);
  EXPECT_GT(partly_saved_steps, 3000);
}

TEST(Crashes, APulseOfSeveralBatchesGoesOnAfterThoseThatWereSaved) {
  ClosedPulse pulse{.info = {.pulse = Pulse{7}}};
  for (const char* name : {"a", "b", "c"}) {
    pulse.pieces.push_back({1, Bytes::copy_of(name), kMaxBatchEvents - 1});
  }
  const Standing standing{.closed = Pulse{7}, .open = {{Pulse{7}, kMaxBatchEvents - 1}}};
  const std::vector<Batch> batches = batches_for(test_instrument(), 1, standing, {&pulse, 1});
  ASSERT_EQ(batches.size(), 2);
  EXPECT_EQ(batches[0].blocks.text(), "b");
  EXPECT_EQ(batches[0].closed, Pulse{});
  EXPECT_EQ(batches[1].closed, Pulse{8});
}

TEST(Resume, RefusesWhatCouldLoseOrRepeatEvents) {
  const Instrument instrument = test_instrument();
  Config config = test_config(false);
  Cursor cursor = resume(instrument, config, {{{"events", 0}, 5, 50}}, {});
  ASSERT_EQ(cursor.checkpoint.places.at(0).next, 50);
  cursor.checkpoint.places[0].set_held({40, 45});
  cursor.step = Step{{60}, kNowNs, kStartNs};
  const Bytes saved = encode(cursor);

  const Cursor grown =
      resume(instrument, config, {{{"events", 0}, 5, 70}, {{"events", 1}, 0, 9}}, {saved});
  EXPECT_EQ(grown.checkpoint.places.at(1).next, 0) << "a new partition is read from its start";
  EXPECT_THROW(resume(instrument, config, {{{"events", 0}, 41, 70}}, {saved}), Error);
  EXPECT_THROW(resume(instrument, config, {{{"events", 0}, 0, 3}}, {saved}), Error);
  EXPECT_THROW(resume(instrument, config, {}, {Bytes::copy_of("another's")}), Error);

  const Cursor skipped = resume(instrument, config, {{{"events", 0}, 41, 70}}, {saved, {}, true});
  EXPECT_THAT(skipped.checkpoint.places.at(0).held_offsets(), testing::ElementsAre(45));
  EXPECT_GT(skipped.checkpoint.progress.closed_ns, kStartNs);
  config.names.clear();
  EXPECT_THROW(resume(instrument, config, {{{"events", 0}, 5, 70}}, {saved}), Error);
}

}  // namespace
}  // namespace halvard::kafka
