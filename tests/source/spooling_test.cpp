#include <gmock/gmock.h>

#include <map>

#include "base/error.hpp"
#include "compute/events/blocks.hpp"
#include "ingest/rig.hpp"
#include "sdk/source/spooled_core.hpp"

namespace halvard::sim {
namespace {

using namespace source;
using testing::HasSubstr;
using testing::IsEmpty;

/// What outlasts a life.
struct Files {
  uint64_t bytes() const {
    uint64_t sum = 0;
    for (const auto& [number, text] : segments) sum += text.size();
    return sum;
  }

  SpoolIdentity identity{.id = 5};
  std::map<uint64_t, std::string> segments;
  uint64_t writes = 0;
  uint64_t most_bytes = 0;
  bool failing = false;
};

class MemoryDisk final : public SpoolDisk {
 public:
  explicit MemoryDisk(Files& files) : files_(files) {
    ++files.identity.life;
    found_.identity = files.identity;
    for (const auto& [number, text] : files.segments) found_.segments[number] = text.size();
  }

  const Contents& at_opening() const override { return found_; }
  void save(const SpoolIdentity& identity) override { files_.identity = identity; }
  void write(uint64_t segment, uint64_t offset, const Rope& parts) override {
    if (files_.failing) throw Error("no space left");
    files_.segments[segment].resize(offset);
    files_.segments[segment] += Bytes::join(parts).text();
    ++files_.writes;
    files_.most_bytes = std::max(files_.most_bytes, files_.bytes());
  }
  Bytes read(uint64_t segment, uint64_t offset, uint64_t size) override {
    return Bytes::copy_of(files_.segments.at(segment).substr(offset, size));
  }
  void remove(uint64_t segment) override { files_.segments.erase(segment); }

 private:
  Files& files_;
  Contents found_;
};

/// Each pulse has three packets, of which the last comes after the next pulse's first.
class Spooling : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kEvents = 40;

  void start() {
    outcomes.clear();
    sent = 0;
    if (std::exchange(started, true)) return rig.world.restart("readout");
    rig.world.add("readout", [this](Env& env) -> std::shared_ptr<void> {
      return std::shared_ptr(make_spooled_core(
          env, std::make_shared<MemoryDisk>(files), {limit},
          {.name = "left", .ingests = rig.ingests, .buffer_bytes = 16 << 10},
          {.on_outcome = [this](const Outcome& outcome) { note(outcome); },
           .on_failed = [this](const std::string& reason) { failure = reason; }}));
    });
    rig.world.run_for(1us);
  }

  void note(const Outcome& outcome) {
    if (outcome.number == 0) return;
    outcomes.push_back(outcome);
    EXPECT_EQ(outcome.number, outcomes.size());
  }

  SpooledCore* core() { return rig.world.find<SpooledCore>("readout"); }

  void set_away(bool away) {
    for (const Address& ingest : rig.ingests) {
      if (away) rig.world.cut("readout", ingest);
      if (!away) rig.world.mend("readout", ingest);
    }
  }

  /// The electronics go on whether or not the program is alive.
  void play(uint64_t packets) {
    for (const uint64_t end = tag + packets; tag < end; ++tag) {
      const uint64_t now = tag / 3 + 1;
      const bool straggler = tag % 3 == 1;
      const uint64_t pulse = straggler ? now - 1 : now;
      pulse_of[tag] = pulse;
      if (core() != nullptr)
        sent = core()->send(tagged_batch(pulse, tag, kEvents, straggler ? now : 0));
      rig.world.run_for(5ms);
    }
  }

  /// Requires each packet to be saved once or its pulse declared lost, and returns those pulses.
  PulseRanges finish() {
    sent = core()->send({.closed = {tag / 3 + 2}});
    EXPECT_TRUE(rig.world.run_until([&] { return outcomes.size() == sent; }, 60s)) << failure;
    rig.world.run_for(1s);
    std::vector<uint32_t> pixels;
    std::vector<int32_t> tofs_ns;
    for (const Seen& seen : rig.stream("left")) {
      EXPECT_TRUE(events::unpack(seen.body.span(), pixels, tofs_ns));
      gaps.add(seen.record.gaps);
    }
    for (const uint32_t packet : pixels) ++saved[packet];
    for (const auto& [packet, pulse] : pulse_of) {
      if (saved.contains(packet)) {
        EXPECT_EQ(saved[packet], kEvents) << packet;
      } else {
        EXPECT_TRUE(contains(gaps.not_live, {pulse})) << packet << " of " << pulse;
      }
    }
    EXPECT_THAT(files.segments, IsEmpty());
    EXPECT_LE(files.most_bytes, limit);
    return gaps.not_live;
  }

  Files files;
  IngestRig rig{GetParam()};
  uint64_t limit = 1 << 20;
  bool started = false;
  uint32_t tag = 0;
  uint64_t sent = 0;
  std::vector<Outcome> outcomes;
  std::string failure;
  std::map<uint32_t, uint64_t> pulse_of;
  std::map<uint32_t, uint64_t> saved;
  Gaps gaps;
};

TEST_P(Spooling, WritesNothingWhileTheClusterKeepsUp) {
  start();
  rig.world.run_for(1s);
  play(300);
  EXPECT_THAT(finish(), IsEmpty());
  EXPECT_EQ(files.writes, 0);
}

TEST_P(Spooling, StartsWhileTheClusterIsAwayAndLosesNothing) {
  start();
  set_away(true);
  play(600);
  EXPECT_GT(files.bytes(), 0);
  EXPECT_LT(core()->memory_bytes(), 16 << 10);
  set_away(false);
  play(300);
  EXPECT_THAT(finish(), IsEmpty());
}

TEST_P(Spooling, ACrashCostsOnlyThePulsesAroundIt) {
  start();
  play(150);
  set_away(true);
  play(300);
  rig.world.kill("readout");
  play(30);
  start();
  play(150);
  set_away(false);
  const PulseRanges lost = finish();
  ASSERT_EQ(lost.size(), 1);
  EXPECT_GE(lost[0].begin.value, 150 - 8);
  EXPECT_LE(lost[0].end.value, 160 + 2);
}

TEST_P(Spooling, WhatDoesNotFitIsDeclaredAndCounted) {
  for (const bool failing : {false, true}) {
    limit = 32 << 10;
    if (!started) start();
    play(30);
    files.failing = failing;
    set_away(true);
    play(600);
    EXPECT_THAT(core()->trouble(), HasSubstr(failing ? "no space left" : "the spool is full"));
    EXPECT_TRUE(core()->has_room());
    set_away(false);
    play(900);
  }
  EXPECT_EQ(finish().size(), 2);
  EXPECT_EQ(gaps.left_out, (tag - saved.size()) * kEvents);
  for (uint32_t packet = 0; packet < tag; ++packet) {
    EXPECT_EQ(outcomes[packet].fate, saved.contains(packet) ? Outcome::kSaved : Outcome::kLost);
  }
}

TEST_P(Spooling, ClosingKeepsEverythingForTheNextLife) {
  start();
  play(30);
  set_away(true);
  play(90);
  core()->abandon("closed");
  ASSERT_EQ(outcomes.size(), 120);
  EXPECT_EQ(outcomes.back().fate, Outcome::kSpooled);
  rig.world.kill("readout");
  set_away(false);
  start();
  finish();
  EXPECT_EQ(saved.size(), 120);
}

TEST_P(Spooling, ASpoolThatWasPassedOverIsRefusedAndKept) {
  start();
  play(60);
  set_away(true);
  play(60);
  rig.world.kill("readout");
  set_away(false);
  rig.send(rig.connect("left"), {.cursor = Bytes::copy_of("another way")});
  const uint64_t bytes = files.bytes();
  start();
  ASSERT_TRUE(rig.world.run_until([&] { return !failure.empty(); }, 10s));
  EXPECT_THAT(failure, HasSubstr("has run without this spool"));
  EXPECT_EQ(files.bytes(), bytes);
  EXPECT_GT(bytes, 0);
}

TEST_P(Spooling, EachPacketIsSavedOnceOrDeclaredThroughCrashesOutagesAndTornFiles) {
  limit = 96 << 10;
  start();
  play(30);
  for (int round = 0; round < 30; ++round) {
    set_away(rig.world.below(2) == 0);
    play(rig.world.below(150));
    if (round % 3 == 0) continue;
    rig.world.kill("readout");
    if (!files.segments.empty() && rig.world.below(2) == 0) {
      std::string& last = files.segments.rbegin()->second;
      last.resize(rig.world.below(last.size() + 1));
    }
    play(rig.world.below(6));
    start();
  }
  set_away(false);
  play(600);
  EXPECT_THAT(finish(), testing::Not(IsEmpty()));
  EXPECT_GT(saved.size(), tag / 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Spooling, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace halvard::sim
