#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "adapters/kafka/assembler.hpp"
#include "adapters/kafka/resume.hpp"
#include "kafka/fixture.hpp"
#include "kafka/messages.hpp"

namespace halvard::kafka {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

inline int64_t at(double pulses) {
  return kStartNs + std::llround(pulses * kPeriodNs);
}

/// An assembler, and the partitions that it reads.
class Rig {
 public:
  explicit Rig(bool timing = false, Config config = {},
               const std::vector<Place>& places = test_places())
      : config_(config.topics.empty() ? test_config(timing) : std::move(config)) {
    assembler_.emplace(instrument_, config_, Checkpoint{places, {.next_pulse = Pulse{1}}});
  }

  void put(size_t lane, const Bytes& value, int64_t written_ns = at(5)) {
    topics_[lane].emplace_back(written_ns, value);
    assembler_->take(record(lane, ends_[lane]++));
  }
  void event(size_t lane, int64_t time_ns, int64_t written_ns = at(5)) {
    put(lane, ev44("detector", {{time_ns, {1}, {5}}}), written_ns);
  }
  /// One event in each of these pulses.
  void events(int first, int end) {
    for (int pulse = first; pulse < end; ++pulse) event(kEventsA, at(pulse));
  }
  Yield close(int64_t horizon_ns) { return close({.now_ns = kNowNs, .horizon_ns = horizon_ns}); }
  Yield close(Step step) {
    step.ends = ends_;
    assembler_->complete(step);
    return assembler_->close(step);
  }
  /// Goes on with a new assembler, from what a cursor holds.
  void restart(const std::optional<Loss>& loss = {}) {
    Checkpoint saved = decode<Checkpoint>(encode(assembler_->checkpoint())).value();
    if (loss) {
      note_loss(instrument_, config_, *loss, saved);
      ends_[loss->place] = saved.places[loss->place].next;
      topics_[loss->place].resize(ends_[loss->place]);
    }
    assembler_.emplace(instrument_, config_, saved);
    for (size_t lane = 0; lane < ends_.size(); ++lane) {
      for (int64_t offset = saved.places[lane].first_to_read(); offset < ends_[lane]; ++offset) {
        assembler_->restore(record(lane, offset));
      }
    }
  }
  Instrument& instrument() { return instrument_; }
  Config& config() { return config_; }
  Assembler& assembler() { return *assembler_; }

 private:
  Record record(size_t lane, int64_t offset) const {
    const auto& [written_ns, value] = topics_[lane][offset];
    return {{lane, offset}, written_ns, value.span()};
  }

  Instrument instrument_ = test_instrument();
  Config config_;
  std::optional<Assembler> assembler_;
  std::vector<int64_t> ends_ = std::vector<int64_t>(test_places().size());
  std::vector<std::vector<std::pair<int64_t, Bytes>>> topics_{test_places().size()};
};

inline std::vector<size_t> counts(const Yield& yield, SourceIndex source = 1) {
  std::vector<size_t> found;
  for (const NumberedPulse& pulse : yield.pulses) {
    size_t& count = found.emplace_back();
    for (const Piece& piece : pulse.pieces) count += piece.source == source ? piece.events : 0;
  }
  return found;
}

inline std::vector<std::pair<std::string, int64_t>> incidents(const Yield& yield) {
  std::vector<std::pair<std::string, int64_t>> found;
  found.reserve(yield.incidents.size());
  for (const Incident& one : yield.incidents) found.emplace_back(one.kind, one.origin.offset);
  return found;
}

}  // namespace halvard::kafka
