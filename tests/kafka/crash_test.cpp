// The bridge's logic under crashes at every point of a step, against a plain account of what the
// producers sent.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "adapters/kafka/assembler.hpp"
#include "adapters/kafka/batches.hpp"
#include "adapters/kafka/played.hpp"
#include "adapters/kafka/repetition.hpp"
#include "base/error.hpp"
#include "compute/events/blocks.hpp"
#include "kafka/fixture.hpp"
#include "kafka/messages.hpp"
#include "model/instrument/makeup.hpp"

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
  /// How many were saved as late, and how many were added to a pulse that was still open.
  size_t late = 0;
  size_t added = 0;
  /// The events that were reported to have no pulse. They are saved with the time 0.
  std::set<int32_t> told_unplaced;
  /// Of the readings that took effect, and of all that were sent and are not saved.
  std::vector<int64_t> reading_times;
  std::multiset<int64_t> unsaved_readings;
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
      const auto value = static_cast<double>(below(2));
      const int64_t taken_ns = *unsaved_readings.insert(time_ns - (below(3) * kPeriodNs));
      topics_[kMotion].push_back({f144("temperature", taken_ns, value)});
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
    return resume(instrument_, config_, extents,
                  {read_cursor(instrument_, standings_[kTimingSource].cursor), Pulse{1}})
        .cursor;
  }

  /// One life of the bridge. Returns false if it crashes.
  bool live() {
    Cursor cursor = restart();
    const std::vector<Standing> joined = standings_;
    Assembler assembler(instrument_, config_, cursor.checkpoint);
    for (size_t lane = 0; lane < topics_.size(); ++lane) {
      const Place& place = cursor.checkpoint.places[lane];
      for (int64_t offset = place.first_to_read(); offset < place.next; ++offset) {
        assembler.restore(record(lane, offset));
      }
    }
    while (true) {
      if (!cursor.step) cursor.step = choose_step(cursor.checkpoint);
      take(cursor, assembler);
      const Yield yield = assembler.close(*cursor.step);
      if (below(8) == 0) return false;
      standings_[kTimingSource].cursor = encode(cursor);
      if (!deliver(*cursor.step, yield, joined)) return false;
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
    if (step.horizon_ns < kNowNs)
      step.complete_ns.detectors = step.horizon_ns - (below(9) * kPeriodNs);
    step.id = random_() | 1U;
    return step;
  }

  /// Interleaves the partitions differently each time.
  void take(const Cursor& cursor, Assembler& assembler) {
    std::vector<int64_t> next;
    for (const Place& place : cursor.checkpoint.places) next.push_back(place.next);
    while (cursor.step && next != cursor.step->ends) {
      const size_t lane = below(next.size());
      if (next[lane] < cursor.step->ends[lane]) assembler.take(record(lane, next[lane]++));
    }
  }

  bool deliver(const Step& step, const Yield& yield, const std::vector<Standing>& joined) {
    for (const Incident& incident : yield.incidents) {
      for (const Burst& burst : topics_[incident.origin.partition][incident.origin.offset].bursts) {
        if (!incident.cause.ends_with("has no pulse") || burst.time_ns != incident.time_ns)
          continue;
        told_unplaced.insert(burst.tofs_ns.begin(), burst.tofs_ns.end());
      }
    }
    for (const auto& [origin, command] : yield.orders) {
      const Pulse at = command.at.value_or(Pulse{});
      EXPECT_EQ(orders.try_emplace(command.id, at).first->second, at);
    }
    for (const NumberedPulse& pulse : yield.pulses) {
      const int64_t time_ns = pulse.info.time_ns;
      EXPECT_EQ(times_.try_emplace(pulse.info.pulse, time_ns).first->second, time_ns);
    }
    added += std::ranges::count(yield.additions, false, &Addition::late);
    for (SourceIndex source = 0; source < standings_.size(); ++source) {
      const std::vector<Batch> batches =
          source == kTimingSource ? timing_batches(yield, joined[source].closed, Pulse::max())
                                  : batches_for(instrument_, source, joined[source], step, yield);
      for (const Batch& batch : batches) {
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
      EXPECT_TRUE(declared_.insert(info.pulse).second) << "declared twice";
    }
    std::vector<uint32_t> pixels;
    std::vector<int32_t> tofs_ns;
    EXPECT_TRUE(events::unpack(batch.blocks.span(), pixels, tofs_ns));
    EXPECT_TRUE(tofs_ns.empty() || batch.late == (batch.unplaced || batch.pulse < standing.closed));
    late += batch.late ? tofs_ns.size() : 0;
    EXPECT_EQ(batch.left_out, 0);
    for (const int32_t event : tofs_ns)
      saved.emplace(event, batch.unplaced ? 0 : times_.at(batch.pulse));
    for (const Reading& reading : batch.readings) save_reading(reading);
    standing.closed = std::max(standing.closed, batch.closed);
    if (batch.cursor) standing.cursor = *batch.cursor;
  }

  /// One that is behind a newer one must be marked, and be followed by that one.
  void save_reading(const Reading& reading) {
    if (std::exchange(follows_stray_, false)) {
      EXPECT_EQ(reading.time_ns, reading_times.back());
      return;
    }
    EXPECT_TRUE(unsaved_readings.extract(reading.time_ns));
    follows_stray_ = !reading_times.empty() && reading.time_ns < reading_times.back() &&
                     reading.placement == Placing::kLate;
    if (!follows_stray_) reading_times.push_back(reading.time_ns);
  }

  bool follows_stray_ = false;
  std::mt19937_64 random_;
  Instrument instrument_ = test_instrument();
  Config config_;
  std::vector<std::vector<Sent>> topics_{test_places().size()};
  std::vector<Standing> standings_{instrument_.sources.size()};
  std::map<Pulse, int64_t> times_;
  std::set<Pulse> declared_;
};

TEST(Crashes, EachEventIsSavedOnceInItsOwnPulseOrElseReported) {
  size_t late = 0;
  size_t added = 0;
  int partly_saved_steps = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    trial.run();
    std::multimap<int32_t, int64_t> expected(trial.sent.begin(), trial.sent.end());
    for (const int32_t event : trial.told_unplaced) expected.find(event)->second = 0;
    ASSERT_EQ(trial.saved, expected);
    ASSERT_GT(trial.reading_times.size(), kPulses / 4);
    ASSERT_EQ(std::ranges::adjacent_find(trial.reading_times, std::greater_equal()),
              trial.reading_times.end());
    ASSERT_EQ(trial.orders.size(), 10) << "five runs start and stop";
    late += trial.late;
    added += trial.added;
    partly_saved_steps += trial.partly_saved_steps;
  }
  EXPECT_GT(late, 300);
  EXPECT_GT(added, 300);
  EXPECT_GT(partly_saved_steps, 3000);
}

TEST(Crashes, APulseOfSeveralBatchesGoesOnAfterThoseThatWereSaved) {
  NumberedPulse pulse{.info = {.pulse = Pulse{7}}};
  for (const char* name : {"a", "b", "c"}) {
    pulse.pieces.push_back({1, Bytes::copy_of(name), kMaxBatchEvents - 1});
  }
  const Yield yield{.pulses = {pulse}, .closings = {{1, {Pulse{7}, Pulse{8}}}}};
  const Standing standing{.closed = Pulse{7}, .cursor = encode(SourceCursor{5, 1})};
  const std::vector<Batch> batches = batches_for(test_instrument(), 1, standing, {.id = 5}, yield);
  ASSERT_EQ(batches.size(), 2);
  EXPECT_EQ(batches[0].blocks.text(), "b");
  EXPECT_EQ(batches[0].closed, Pulse{});
  EXPECT_EQ(batches[1].closed, Pulse{8});
}

TEST(Resume, ADoubtOfOpenPulsesIsSentBeforeTheyAreClosed) {
  const Yield yield{.closings = {{1, {Pulse{7}, Pulse{8}}}},
                    .omissions = {{1, Pulse{7}, 0, "a doubt"}}};
  const std::vector<Batch> batches = batches_for(test_instrument(), 1, {}, {}, yield);
  EXPECT_EQ(batches.at(0).omission, "a doubt");
  EXPECT_EQ(batches.back().closed, Pulse{8});
}

TEST(Resume, ASourceWhoseShareOfAStepHasChangedNeitherRepeatsNorHidesEvents) {
  const Instrument instrument = test_instrument();
  const auto yield_of = [](size_t events) {
    Yield yield{.closings = {{1, {Pulse{1}, Pulse{3}}}}};
    for (const uint64_t id : {1, 2}) {
      yield.pulses.push_back({.info = {Pulse{id}}});
      pack_pieces(1, std::vector<uint32_t>(events, 1), std::vector<int32_t>(events, 5),
                  yield.pulses.back().pieces);
    }
    return yield;
  };
  const auto first = batches_for(instrument, 1, {}, {}, yield_of(1));
  const auto after = [&](const Batch& saved) {
    return batches_for(instrument, 1, {.closed = saved.closed, .cursor = saved.cursor.value()}, {},
                       yield_of(2));
  };
  EXPECT_TRUE(after(first.at(1)).empty());
  const std::vector<Batch> rest = after(first.at(0));
  EXPECT_TRUE(std::ranges::none_of(rest, &Batch::has_events));
  EXPECT_EQ(rest.at(1).lost, (std::vector<PulseRange>{{Pulse{2}, Pulse{3}}}));
}

TEST(Resume, ANewBankGetsNoEventThatWasSavedAsUnknown) {
  const Config config = test_config(false);
  const Step step{.ends = {1, 0, 0, 0}, .now_ns = kNowNs, .horizon_ns = kStartNs};
  const Bytes message = ev44("detector", {{kStartNs, {1, 201}, {5, 6}}});
  std::map<SourceIndex, Standing> standings;
  std::vector<uint32_t> saved;
  const auto take_step = [&](const Instrument& instrument) {
    Assembler assembler(instrument, config, {test_places(), {.next_pulse = Pulse{1}}});
    assembler.take({{kEventsA, 0}, kStartNs, message.span()});
    const Yield yield = assembler.close(step);
    for (SourceIndex source = 1; source < instrument.sources.size(); ++source) {
      for (const Batch& batch : batches_for(instrument, source, standings[source], step, yield)) {
        std::vector<uint32_t> pixels;
        std::vector<int32_t> tofs_ns;
        EXPECT_TRUE(events::unpack(batch.blocks.span(), pixels, tofs_ns));
        saved.insert(saved.end(), pixels.begin(), pixels.end());
        standings[source] = {.closed = batch.closed, .cursor = batch.cursor.value_or(Bytes())};
      }
    }
  };
  const Instrument first = parse_instrument(R"(
    [[instrument]]
    name = "test"
    pulse_hz = 10
    bank = [{name = "left", width = 10, height = 10, first_id = 1}]
    histogram = [{name = "image"}])");
  take_step(first);
  const std::vector<uint32_t> sent{1, 201};
  ASSERT_EQ(saved, sent);
  const Instrument grown = with_makeups(
      first, {R"(bank = [{name = "right", width = 10, height = 10, first_id = 201}])"});
  take_step(Played{grown, grown}.formerly(first.makeup).value_or(grown));
  EXPECT_EQ(saved, sent);
}

TEST(Resume, RefusesWhatCouldLoseOrRepeatEvents) {
  const Instrument instrument = test_instrument();
  Config config = test_config(false);
  Cursor cursor = resume(instrument, config, {{{"events", 0}, 5, 50}}, {}).cursor;
  ASSERT_EQ(cursor.checkpoint.places.at(0).last_passed, 49);
  ASSERT_EQ(cursor.checkpoint.places.at(0).next, 49);
  cursor.checkpoint.places[0].next = 50;
  cursor.checkpoint.places[0].hold(40, {41, 42, 43, 44});
  cursor.step = Step{{60}, kNowNs, kStartNs};
  cursor.step->result = {.digest = 1, .closed_ns = kStartNs + 1};
  const Cursor saved = read_cursor(instrument, encode(cursor));

  const Cursor grown =
      resume(instrument, config, {{{"events", 0}, 5, 70}, {{"events", 1}, 0, 9}}, {saved}).cursor;
  EXPECT_EQ(grown.checkpoint.places.at(1).next, 0) << "a new partition is read from its start";
  EXPECT_THROW(resume(instrument, config, {{{"events", 0}, 41, 70}}, {saved}), Error);
  EXPECT_THROW(resume(instrument, config, {{{"events", 0}, 0, 3}}, {saved}), Error);
  EXPECT_THROW(resume(instrument, config, {{{"events", 0}, 0, 99, true}}, {saved}), Error);
  EXPECT_THROW(read_cursor(instrument, Bytes::copy_of("another's")), Error);

  const Resumed lossy = resume(instrument, config, {{{"events", 0}, 41, 70}}, {saved, {}, true});
  EXPECT_FALSE(is_repeated(config, lossy, {}));
  Cursor skipped = lossy.cursor;
  Yield yield;
  give_up_step(skipped.step.value_or(Step{}), Pulse{1}, yield, skipped.checkpoint.progress);
  note_loss(instrument, config, lossy.losses.at(0), skipped.checkpoint);
  EXPECT_EQ(skipped.checkpoint.places.at(0).first(), 41);
  EXPECT_THAT(skipped.checkpoint.places.at(0).skipped(), testing::ElementsAre(41, 42, 43, 44));
  EXPECT_EQ(skipped.checkpoint.progress.closed_ns, kStartNs + 1) << "all that the step took";
  config.names.clear();
  const Resumed other = resume(instrument, config, {{{"events", 0}, 5, 70}}, {saved});
  EXPECT_TRUE(other.other_settings);
  EXPECT_FALSE(is_repeated(config, other, {}));
}

}  // namespace
}  // namespace halvard::kafka
