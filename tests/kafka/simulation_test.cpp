// Producers, brokers and a bridge that fail at random, against what really happened in each pulse.

#include "kafka/simulation.hpp"

#include <deque>
#include <random>

#include "kafka/rig.hpp"

namespace halvard::kafka {
namespace {

constexpr int kPulses = 250;
/// No fault begins in the first pulses, so that producers can be learnt, or in the last.
constexpr int kCalmPulses = 8;
constexpr int kTailPulses = 120;
constexpr int kDisorderPulses = 3;
constexpr int kGiveUpPulses = 80;
constexpr size_t kEventPartitions = 2;

enum Fault : uint16_t {
  // These cost no pulse.
  kRepeats = 1,
  kWrongTimestamps = 2,
  kCrashes = 4,
  kStalls = 8,
  kHiddenPartitions = 16,
  // These may.
  kDrops = 32,
  kRetries = 64,
  kRestarts = 128,
  kLongStalls = 256,
  kWildTimes = 512,
  kCuts = 1024,
};
constexpr unsigned kPromptFaults = kRepeats | kWrongTimestamps;
constexpr unsigned kHarmlessFaults = kPromptFaults | kCrashes | kStalls | kHiddenPartitions;

class World {
 public:
  /// In one that `has_keys`, two producers share a name, and the third changes its partition.
  World(uint64_t seed, unsigned faults, bool has_keys = false)
      : random_(seed),
        faults_(faults),
        has_keys_(has_keys),
        bridge_(test_instrument(), config(), kafka_) {
    for (size_t index = 0; has_keys && index < 3; ++index) producers_[index].partition = index % 2;
    if (has_keys) producers_[1].name = producers_[0].name;
    if (has_keys) producers_[1].next_id = std::array{1, 3, 5000}[below(3)];
    for (const Place& place : test_places()) kafka_.push_back({place.partition});
    bridge_.crashes = [this] { return happens(kCrashes, 150); };
    for (Producer& producer : producers_) {
      if ((faults_ & kWrongTimestamps) != 0)
        producer.clock_error_ns = std::array{0, 10, -10, 36'000, -36'000}[below(5)] * kPeriodNs;
    }
    for (; pulse_ < kPulses + kTailPulses; ++pulse_) tick();
  }

  const SimulatedBridge& bridge() const { return bridge_; }
  bool is_listed() const { return is_listed_; }
  bool has_timing() const { return has_timing_; }

  /// The events of each source in each pulse, whether or not they were sent.
  std::map<std::string, std::map<int, std::multiset<int32_t>>> truth;
  std::map<int, uint32_t> vetoes;
  /// The most pulses by which a source's watermark has trailed the beam.
  int longest_lag = 0;
  std::map<Fault, int> fired;

 private:
  struct Producer {
    std::string name;
    std::string source;
    int32_t pixel = 0;
    int64_t next_id = 1;
    int64_t clock_error_ns = 0;
    int stalled_until = 0;
    int down_until = 0;
    /// A pulse's events that go with a later message.
    std::optional<Burst> lingering;
    std::deque<Bytes> queue;
    std::vector<Bytes> sent;
    std::optional<size_t> partition;
  };

  int below(size_t limit) { return static_cast<int>(random_() % limit); }
  bool happens(Fault fault, int one_in) {
    const bool does =
        (faults_ & fault) != 0 && pulse_ >= kCalmPulses && pulse_ < kPulses && below(one_in) == 0;
    fired[fault] += does ? 1 : 0;
    return does;
  }

  Config config() const {
    Config config = test_config(has_timing_);
    config.give_up = Duration(kGiveUpPulses * kPeriodNs);
    config.idle = Duration(5 * kPeriodNs);
    if (!is_listed_) return config;
    for (const Producer& one : producers_) config.producers[{"events", one.name}] = {{one.source}};
    if (!has_timing_) return config;
    config.producers[{"events", "timing", true}] = {{"timing"}};
    config.producers[{"events", "chopper", true}] = {{"timing"}};
    return config;
  }

  void tick() {
    if (pulse_ == kPulses / 2 && producers_[2].partition) producers_[2].partition = 1;
    for (Producer& producer : producers_) produce(producer);
    if (has_timing_) produce_timing();
    if (has_timing_) produce_vetoes();
    for (auto [due, end] = retries_.equal_range(pulse_); due != end; ++due)
      write(due->second.first, 0, due->second.second);
    const size_t partition = below(kEventPartitions);
    std::vector<std::pair<int64_t, Bytes>>& messages = kafka_[partition].messages;
    if (pulse_ >= hidden_until_) {
      for (SimulatedPartition& one : kafka_) one.hidden_from = kNoOffset;
      if (happens(kHiddenPartitions, 100)) {
        kafka_[partition].hidden_from = std::ssize(messages);
        hidden_until_ = pulse_ + below(30);
      } else if (happens(kCuts, 100)) {
        messages.resize(messages.size() - std::min<size_t>(below(15), messages.size()));
        bridge_.note_cut(partition, at(pulse_ + 1));
      }
    }
    for (const double part : {1.0, 1.5}) bridge_.step(at(pulse_ + part));
    for (const Producer& one : producers_) {
      const auto closed = static_cast<int>(bridge_.source(one.source).standing.closed.value);
      longest_lag = std::max(longest_lag, pulse_ + 1 - closed);
    }
  }

  /// Returns whether it is down.
  bool restart(Producer& producer) {
    if (happens(kRestarts, 150)) {
      producer.down_until = pulse_ + below(20);
      producer.next_id = producer.pixel % 2;
      producer.queue.clear();
      producer.lingering.reset();
    }
    return pulse_ < producer.down_until;
  }

  void produce(Producer& producer) {
    const bool is_down = restart(producer);
    // It sends nothing for an empty pulse, but never two in a row.
    const int messages = pulse_ % 2 == 1 && below(3) == 0 ? 0 : 1 + below(2);
    for (int message = 0; message < messages; ++message) {
      Burst burst{at(pulse_), {producer.pixel}, {next_event_++}};
      truth[producer.source][pulse_].insert(burst.tofs_ns[0]);
      if (is_down) continue;
      if (pulse_ >= kCalmPulses && pulse_ % 2 == 1 && !producer.lingering && below(5) == 0) {
        producer.lingering = burst;
        continue;
      }
      if (happens(kWildTimes, 300)) burst.time_ns += 900'000 * kPeriodNs;
      std::vector<Burst> bursts{burst};
      const auto lingering = std::exchange(producer.lingering, std::nullopt);
      const bool joins = lingering && below(2) == 0;
      if (joins) bursts.insert(bursts.begin() + below(2), *lingering);
      enqueue(producer, bursts);
      if (lingering && !joins) enqueue(producer, {*lingering});
    }
    if (!is_down && below(20) == 0) enqueue(producer, {});
    stall_or_flush(producer);
  }

  /// One producer tells of every pulse. Another, which never fails, speaks only to veto.
  void produce_vetoes() {
    const uint32_t bits = vetoes[pulse_] = pulse_ >= kCalmPulses && below(4) == 0 ? 1 : 0;
    if (!restart(chopper_)) {
      const Bytes message = pu00(at(pulse_), std::nullopt, bits, "chopper", chopper_.next_id++);
      if (!happens(kDrops, 150)) chopper_.queue.push_back(message);
    }
    stall_or_flush(chopper_);
    if (is_listed_ || (faults_ & (kHiddenPartitions | kCuts)) != 0 || below(40) != 0) return;
    vetoes[pulse_] |= 2U;
    write(pu00(at(pulse_), std::nullopt, 2, "interlock", ++interlocks_), 0);
  }

  void stall_or_flush(Producer& producer) {
    if (pulse_ >= producer.stalled_until + kCalmPulses) {
      if (happens(kStalls, 80)) producer.stalled_until = pulse_ + below(35);
      if (happens(kLongStalls, 300)) producer.stalled_until = pulse_ + kGiveUpPulses + below(20);
    }
    if (pulse_ >= producer.stalled_until) flush(producer);
  }

  void enqueue(Producer& producer, const std::vector<Burst>& bursts) {
    const Bytes message = ev44(producer.name, bursts, producer.next_id++);
    if (!happens(kDrops, 150)) producer.queue.push_back(message);
  }

  void flush(Producer& producer) {
    for (const Bytes& message : std::exchange(producer.queue, {})) {
      if (happens(kRetries, 100)) {
        retries_.emplace(pulse_ + 1 + below(12), std::pair(message, producer.partition));
      } else {
        write(producer.sent.emplace_back(message), producer.clock_error_ns, producer.partition);
      }
    }
    if (!happens(kRepeats, 10)) return;
    const size_t back = below(std::min<size_t>(producer.sent.size(), 40));
    write(producer.sent[producer.sent.size() - 1 - back], producer.clock_error_ns,
          producer.partition);
  }

  void produce_timing() {
    if (pulse_ >= timing_stalled_until_ + kCalmPulses && happens(kStalls, 80))
      timing_stalled_until_ = pulse_ + below(35);
    for (; pulse_ >= timing_stalled_until_ && next_header_ <= pulse_; ++next_header_)
      kafka_[next_header_ % 2].messages.emplace_back(
          at(pulse_ + 1), pu00(at(next_header_), 1, 0, "timing", next_header_));
  }

  void write(const Bytes& message, int64_t clock_error_ns, std::optional<size_t> partition = {}) {
    kafka_[partition.value_or(below(kEventPartitions))].messages.emplace_back(
        at(pulse_ + 1) + clock_error_ns, message);
  }

  std::mt19937_64 random_;
  const unsigned faults_;
  const bool has_keys_;
  std::vector<Producer> producers_{
      {"efu1", "left", 1}, {"efu2", "left", 2}, {"efu3", "right", 201}, {"monitor", "monitor", 0}};
  Producer chopper_{"chopper", "timing"};
  int64_t interlocks_ = 0;
  std::vector<SimulatedPartition> kafka_;
  std::multimap<int, std::pair<Bytes, std::optional<size_t>>> retries_;
  int pulse_ = 0;
  int32_t next_event_ = 0;
  int hidden_until_ = 0;
  int timing_stalled_until_ = 0;
  int next_header_ = 0;
  const bool is_listed_ = below(2) == 0 && !has_keys_;
  const bool has_timing_ = below(2) == 0;
  SimulatedBridge bridge_;
};

/// Returns how many pulses of sources are not live.
int check_against_the_truth(World& world) {
  const SavedSource& timing = world.bridge().source("timing");
  for (const auto& [pulse, info] : timing.pulses) {
    const auto number = static_cast<int>((info.time_ns - at(-0.5)) / kPeriodNs);
    EXPECT_TRUE(info.veto_bits == world.vetoes[number] || (info.presumed && world.fired[kCuts] > 0))
        << "pulse " << number << " is declared without its vetoes";
    EXPECT_TRUE(info.presumed || world.is_listed() || !world.has_timing()) << number;
  }
  int marked = 0;
  for (auto& [name, pulses] : world.truth) {
    const SavedSource& saved = world.bridge().source(name);
    EXPECT_GT(saved.standing.closed, Pulse{kPulses + kTailPulses - 15}) << name << " has recovered";
    std::multiset<int32_t> all = saved.late;
    for (const auto& [pulse, events] : saved.events) all.insert(events.begin(), events.end());
    const bool is_doubted = std::ranges::any_of(saved.omissions, [](const std::string& omission) {
      return omission.find("may repeat") != std::string::npos;
    });
    for (const auto& [number, events] : pulses) {
      for (const int32_t event : events)
        EXPECT_TRUE(all.count(event) <= 1 || is_doubted) << name << " repeats pulse " << number;
    }
    for (Pulse pulse{1}; pulse < saved.standing.closed; ++pulse) {
      const auto declared = timing.pulses.find(pulse);
      if (contains(saved.lost, pulse) || declared == timing.pulses.end()) {
        ++marked;
        continue;
      }
      const auto number = static_cast<int>((declared->second.time_ns - at(-0.5)) / kPeriodNs);
      const auto events = saved.events.find(pulse);
      EXPECT_EQ(events == saved.events.end() ? std::multiset<int32_t>() : events->second,
                pulses[number])
          << name << " is live for pulse " << number;
      EXPECT_TRUE(contains(saved.presumed, pulse) || world.is_listed()) << name << " at " << number;
    }
  }
  return marked;
}

TEST(Simulation, EveryCountIsTrueOrMarkedWhateverFails) {
  std::map<Fault, int> fired;
  int marked = 0;
  constexpr uint64_t kSeeds = 120;
  for (uint64_t seed = 0; seed < kSeeds && !HasFailure(); ++seed) {
    const auto faults = static_cast<unsigned>(std::mt19937_64(seed)() % (2 * kCuts));
    SCOPED_TRACE(fmt::format("seed {}, faults {:#b}", seed, faults));
    World world(seed, faults);
    marked += check_against_the_truth(world);
    for (const auto& [fault, times] : world.fired) fired[fault] += times;
  }
  for (const auto& [fault, times] : fired) EXPECT_GT(times, 50) << fault;
  EXPECT_GT(marked, 1000);
  EXPECT_LT(marked, kSeeds * 3 * kPulses / 2) << "most pulses are still live";
}

TEST(Simulation, NothingIsMarkedOrLateIfEveryMessageComes) {
  for (uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world(seed, kHarmlessFaults);
    EXPECT_EQ(check_against_the_truth(world), 0);
    for (const auto& [name, pulses] : world.truth) {
      EXPECT_EQ(world.bridge().source(name).presumed.empty(), world.is_listed());
      EXPECT_THAT(world.bridge().source(name).late, IsEmpty());
      EXPECT_THAT(world.bridge().source(name).omissions, IsEmpty());
    }
  }
}

TEST(Simulation, NamesakesAndAProducerThatMovesAreCountedLikeOthers) {
  for (uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const bool is_harmless = seed % 2 == 0;
    World world(seed, kHarmlessFaults | (is_harmless ? 0 : kDrops | kRetries | kRestarts), true);
    check_against_the_truth(world);
    for (const auto& [name, pulses] : world.truth) {
      const PulseRanges& lost = world.bridge().source(name).lost;
      EXPECT_TRUE(!is_harmless || lost.empty() || lost.back().end < Pulse{2 * kCalmPulses})
          << name << " is marked after they have been told apart";
    }
    EXPECT_GE(world.bridge().told("shared_name"), 1);
  }
}

TEST(Simulation, FramesOfAPromptStreamAreNotPartialForLong) {
  for (uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world(seed, kPromptFaults);
    EXPECT_EQ(check_against_the_truth(world), 0);
    EXPECT_LE(world.longest_lag, kDisorderPulses + 8);
  }
}

}  // namespace
}  // namespace halvard::kafka
