// Readouts that are killed, closed by themselves or an operator, displaced and restarted, through
// outages and power cuts of the cluster or their own machine, judged by what their electronics
// really gave. HALVARD_SEEDS=FIRST:COUNT runs other seeds.

#include <gmock/gmock.h>

#include <list>
#include <set>
#include <sstream>

#include "compute/events/blocks.hpp"
#include "ingest/rig.hpp"
#include "sdk/source/spooled_core.hpp"
#include "source/memory_spool.hpp"

namespace halvard::sim {
namespace {

constexpr Duration kPeriod{16'666'667};
constexpr uint64_t kFirst = 60'000;
constexpr uint32_t kPackets = 2;

enum class Kind : uint8_t { kPlain, kCursor, kSpool };

/// One source, over all its lives. A packet's tag is its step, and each pulse has `kPackets` steps.
struct Readout {
  std::string name;
  Kind kind;
  /// Of every so many pulses, one has events.
  uint64_t sparseness;
  SpoolFiles files;
  Address address;
  std::map<uint32_t, Outcome::Fate> told;
  /// For each life, the pulses that it saw whole and was told were saved.
  std::vector<PulseRange> watched;
  bool may_join = true;

  bool has_events(uint64_t pulse) const { return pulse % sparseness == 0; }
};

/// One life. With a cursor it replays its input, and otherwise begins with the next whole pulse.
class Program {
 public:
  Program(Env& env, const IngestRig& rig, Readout& readout, Instant began)
      : env_(env), readout_(readout), began_(began), life_(readout.watched.size()) {
    readout.watched.emplace_back();
    const SourceOptions options{readout.name, rig.ingests, 1 << 20, false};
    const SourceEvents events{[this](const Standing& standing) { join(standing); },
                              [this](const Outcome& outcome) { note(outcome); }};
    if (readout.kind != Kind::kSpool) {
      core_ = make_source_core(env, options, events);
      return;
    }
    core_ = source::make_spooled_core(env, std::make_shared<MemorySpool>(readout.files), {1 << 20},
                                      options, events);
    begin(present() / kPackets + 1);
  }

  void sign_off() {
    // With a cursor, signing off says that it has read its input that far.
    if (readout_.kind == Kind::kCursor && first_ == 0) return close();
    timer_.cancel();
    // It has no more to say of a pulse that it has begun.
    while (step_ % kPackets != 0) send_step();
    core_->send({.sign_off = true});
    signed_off_ = readout_.may_join = true;
  }
  void close() {
    timer_.cancel();
    core_->abandon("closed");
  }
  bool ended() const { return core_->ended(); }

 private:
  uint64_t present() const {
    return kFirst * kPackets + (env_.now() - began_) * kPackets / kPeriod;
  }

  void join(const Standing& standing) {
    const uint64_t closed = std::max(standing.closed.value, kFirst);
    if (readout_.kind == Kind::kSpool) {
      // No window waited for it before that.
      first_ = std::max(first_, closed);
      return;
    }
    if (signed_off_) return;
    if (readout_.kind == Kind::kCursor) {
      step_ = std::max(decode<uint64_t>(standing.cursor).value_or(0), closed * kPackets);
      first_ = (step_ + kPackets - 1) / kPackets;
      return play();
    }
    begin(std::max(closed, present() / kPackets + 1));
    // The manual asks this of a readout that joins, and does not start at its standing.
    const bool joins = std::exchange(readout_.may_join, false) || !standing.closed_by.empty();
    if (joins && standing.closed.value < first_) {
      core_->send({.lost = {{standing.closed, {first_}}}});
    }
  }

  void begin(uint64_t pulse) {
    first_ = pulse;
    step_ = pulse * kPackets;
    play();
  }

  void play() {
    while (step_ <= present() && !core_->ended()) send_step();
    timer_ = env_.after(kPeriod / kPackets, [this] { play(); });
  }

  void send_step() {
    const auto step = static_cast<uint32_t>(step_++);
    const uint64_t pulse = step / kPackets;
    Batch batch = readout_.has_events(pulse) ? tagged_batch(pulse, step) : Batch{};
    if (step_ % kPackets == 0) batch.closed = {pulse + 1};
    if (readout_.kind == Kind::kCursor) batch.cursor = encode(step_);
    steps_[core_->send(std::move(batch))] = step;
  }

  void note(const Outcome& outcome) {
    const auto found = steps_.find(outcome.number);
    if (found == steps_.end()) return;
    const uint32_t step = found->second;
    EXPECT_THAT(outcome.reason, testing::Not(testing::HasSubstr("wild"))) << readout_.name;
    if (outcome.fate != Outcome::kSaved) unbroken_ = false;
    if (unbroken_) readout_.watched[life_] = {{first_}, {(step + 1) / kPackets}};
    const bool replays = readout_.kind == Kind::kCursor && outcome.fate != Outcome::kSaved;
    if (readout_.has_events(step / kPackets) && !replays) readout_.told[step] = outcome.fate;
  }

  Env& env_;
  Readout& readout_;
  Instant began_;
  size_t life_;
  std::unique_ptr<SourceCore> core_;
  std::map<uint64_t, uint32_t> steps_;
  uint64_t first_ = 0;
  uint64_t step_ = 0;
  bool unbroken_ = true;
  bool signed_off_ = false;
  Pending timer_;
};

class Lives {
 public:
  Lives(uint64_t seed, std::map<std::string, int>& faults)
      : rig_(seed), world_(rig_.world), faults_(faults), timing_(rig_.connect("timing")) {
    began_ = world_.now();
    declare(0);
    world_.run_for(300ms);
    for (uint64_t index = 0; const char* name : {"left", "right", "monitor"}) {
      readouts_.push_back({name, static_cast<Kind>((seed + index++) % 3), 1 + world_.below(2) * 4});
      start(readouts_.back());
    }
  }

  void run() {
    for (int step = 0; step < 30; ++step) {
      world_.run_for(world_.between(0ms, 900ms));
      if (world_.below(4) == 0) interrupt();
      strike(*std::next(readouts_.begin(), static_cast<int>(world_.below(readouts_.size()))));
    }
    world_.run_for(30s);
    for (Readout& readout : readouts_) {
      SCOPED_TRACE(fmt::format("{}, of kind {}", readout.name, static_cast<int>(readout.kind)));
      judge(readout);
    }
  }

 private:
  void declare(uint64_t index) {
    world_.after(kPeriod, [this, index] {
      const Duration time = (began_ + kPeriod * index).time_since_epoch() + World::kWallOffset;
      timing_.core->send(
          {.pulses = {{{kFirst + index}, time.count()}}, .closed = {kFirst + index + 1}});
      declare(index + 1);
    });
  }

  void start(Readout& readout) {
    readout.address = fmt::format("readout-{}", ++lives_);
    world_.add(readout.address, [this, &readout](Env& env) {
      return std::make_shared<Program>(env, rig_, readout, began_);
    });
  }

  /// The next life comes when this one has ended by itself, or after a while.
  void restart_later(Readout& readout, const Address& address) {
    const Duration away = world_.between(0ms, world_.below(6) == 0 ? 14s : 400ms);
    readout.address.clear();
    world_.after(away, [this, &readout, address] {
      world_.kill(address);
      start(readout);
    });
  }

  void strike(Readout& readout) {
    const Address address = readout.address;
    Program* const program = address.empty() ? nullptr : world_.find<Program>(address);
    if (program == nullptr) return;
    const uint64_t fault = world_.below(6);
    if (fault == 0 && readout.kind != Kind::kSpool && !program->ended()) {
      ++faults_["displaced"];
      world_.after(2s, [this, address] { world_.kill(address); });
      world_.set_paused(address, true);
      world_.after(1s, [this, address] { world_.set_paused(address, false); });
    } else if (fault == 1) {
      ++faults_["signed off"];
      program->sign_off();
    } else if (fault == 2) {
      ++faults_["closed"];
      program->close();
    } else if (fault == 5 && !interrupted_) {
      ++faults_["closed by an operator"];
      EXPECT_EQ(rig_.command({.kind = Command::Kind::kCloseSource, .name = readout.name}).error,
                "");
    } else {
      ++faults_["killed"];
      world_.kill(address, fault == 3);
      if (fault == 3) lose_unsynced(readout.files);
    }
    restart_later(readout, address);
  }

  void lose_unsynced(SpoolFiles& files) {
    for (auto& segment : std::exchange(files.removed, {})) {
      if (world_.below(3) == 0) continue;
      ++faults_["spent files came back"];
      files.segments.insert(std::move(segment));
    }
    if (files.segments.empty()) return;
    // A write was under way: part of a frame, and then blocks that were never filled.
    ++faults_["spool torn"];
    std::string& last = files.segments.rbegin()->second;
    last += last.substr(0, world_.below(40)) + std::string(world_.below(4096), '\0');
  }

  /// A log node that is killed loses what it had not synced.
  void interrupt() {
    if (std::exchange(interrupted_, true)) return;
    const uint64_t fault = world_.below(3);
    ++faults_[std::array{"power cut", "ingests paused", "timing cut off"}[fault]];
    std::vector<Address> victims = fault == 2 ? std::vector<Address>() : rig_.ingests;
    for (size_t node = 0; fault == 0 && node < 3; ++node)
      victims.push_back(rig_.logs.address(node));
    for (const Address& victim : victims) {
      fault == 0 ? world_.kill(victim, true) : world_.set_paused(victim, true);
    }
    if (fault == 2) world_.cut("timing-0", "*");
    world_.after(world_.between(100ms, world_.below(3) == 0 ? 14s : 2s), [this, victims] {
      for (const Address& victim : victims) {
        world_.restart(victim);
        world_.set_paused(victim, false);
      }
      world_.mend("timing-0", "*");
      interrupted_ = false;
    });
  }

  void judge(const Readout& readout) {
    std::map<uint32_t, int> saved;
    Gaps gaps;
    for (const Seen& seen : rig_.stream(readout.name)) {
      std::vector<uint32_t> tags;
      std::vector<int32_t> tofs_ns;
      ASSERT_TRUE(events::unpack(seen.body.span(), tags, tofs_ns));
      for (const uint32_t tag : tags) ASSERT_EQ(++saved[tag], 1) << tag;
      gaps.add(seen.record.gaps);
    }
    const Pulse end = rig_.stream(readout.name).back().record.closed;
    for (const auto& [step, fate] : readout.told) {
      if (fate == Outcome::kInDoubt || step / kPackets >= end.value) continue;
      ASSERT_EQ(saved.contains(step), fate == Outcome::kSaved || fate == Outcome::kSpooled) << step;
    }
    for (Pulse pulse{kFirst}; pulse < end; ++pulse) {
      if (contains(gaps.not_live, pulse) || !readout.has_events(pulse.value)) continue;
      for (uint32_t packet = 0; packet < kPackets; ++packet) {
        ASSERT_TRUE(saved.contains(pulse.value * kPackets + packet)) << "live for " << pulse.value;
      }
    }
    // A life's first pulses may go with the break before it, as far as its first events.
    for (const PulseRange& life : readout.watched) {
      for (Pulse pulse = life.begin + readout.sparseness; pulse < life.end; ++pulse) {
        ASSERT_FALSE(contains(gaps.not_live, pulse))
            << fmt::format("not live for {} of {} up to {}", pulse, life.begin, life.end);
      }
    }
    EXPECT_GT(end + 60, rig_.windows().back().end);
  }

  std::list<Readout> readouts_;
  IngestRig rig_;
  World& world_;
  std::map<std::string, int>& faults_;
  Life& timing_;
  Instant began_;
  int lives_ = 0;
  bool interrupted_ = false;
};

TEST(AStormOfLives, LeavesLiveExactlyThePulsesThatWereWatched) {
  uint64_t first = 0;
  uint64_t count = 9;
  if (const char* text = std::getenv("HALVARD_SEEDS")) {
    char colon = 0;
    std::istringstream(text) >> first >> colon >> count;
  }
  std::map<std::string, int> faults;
  // One fault is rare, so further seeds are run until it has fired too.
  for (uint64_t seed = first; seed < first + count + 50 && !HasFailure(); ++seed) {
    if (seed >= first + count && faults.size() == 10) break;
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Lives(seed, faults).run();
  }
  EXPECT_EQ(faults.size(), 10) << testing::PrintToString(faults);
}

}  // namespace
}  // namespace halvard::sim
