#pragma once

// A bridge between a Kafka and a Halvard that are only data in memory.

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "adapters/kafka/assembler.hpp"
#include "adapters/kafka/pacer.hpp"
#include "adapters/kafka/resume.hpp"
#include "formats/batch.hpp"

namespace halvard::kafka {

struct SimulatedPartition {
  Partition partition;
  /// Each message with Kafka's timestamp.
  std::vector<std::pair<int64_t, Bytes>> messages;
  /// While its leader is away, nothing from this offset on can be read.
  int64_t hidden_from = kNoOffset;
};

/// What Halvard has saved of one source. It fails the test on a batch that an ingest would refuse.
struct SavedSource {
  Standing standing;
  /// Events are known by their times of flight.
  std::map<Pulse, std::multiset<int32_t>> events;
  std::multiset<int32_t> late;
  PulseRanges lost;
  PulseRanges presumed;
  std::vector<std::string> omissions;
  /// Timing's.
  std::map<Pulse, PulseInfo> pulses;
  int64_t closed_ns = 0;

  void save(const Batch& batch);
};

/// It does what bridge.cpp does, in the same order.
class SimulatedBridge {
 public:
  SimulatedBridge(Instrument instrument, Config config,
                  const std::vector<SimulatedPartition>& kafka);

  /// One step, at this time of both of the bridge's clocks. It first recovers if it has crashed.
  void step(int64_t now_ns);
  void crash() { life_.reset(); }
  /// The partition has been cut short. A bridge that is running saves what it has read.
  void note_cut(size_t partition, int64_t now_ns);

  const SavedSource& source(const std::string& name) const { return saved_.at(name); }
  const Instrument& instrument() const { return instrument_; }
  size_t held_bytes() const { return life_ ? life_->assembler.held_bytes() : 0; }
  size_t told(const std::string& kind) const { return told_.count(kind); }

  /// Asked before each batch is saved.
  std::function<bool()> crashes = [] { return false; };
  /// For the next step.
  std::vector<std::string> closed_sources;
  /// As in bridge.cpp, where it is 1 GiB.
  size_t crowded_bytes = SIZE_MAX / 2;
  std::vector<Command> orders;
  size_t largest_cursor = 0;

 private:
  struct Crash {};
  struct Life {
    Life(const Instrument& instrument, const Config& config, Resumed from, Instant now);

    Resumed resumed;
    Assembler assembler;
    Pacer pacer;
  };

  bool recover(int64_t now_ns);
  bool finish_step();
  void take(size_t partition, int64_t offset, int64_t now_ns);
  void begin(Step step, const Yield& yield);
  void deliver(const Yield& yield, bool has_events);
  void save(Checkpoint checkpoint, int64_t passed_ns = 0);
  void send(const std::string& source, const Batch& batch);

  Instrument instrument_;
  Config config_;
  const std::vector<SimulatedPartition>& kafka_;
  std::map<std::string, SavedSource> saved_;
  std::optional<Life> life_;
  bool was_reading_ = false;
  std::multiset<std::string> told_;
};

}  // namespace halvard::kafka
