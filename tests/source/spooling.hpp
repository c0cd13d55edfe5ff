#pragma once

#include <gmock/gmock.h>

#include <map>
#include <msgpack/adaptor/cpp11/tuple.hpp>

#include "compute/events/blocks.hpp"
#include "ingest/rig.hpp"
#include "sdk/source/spooled_core.hpp"
#include "source/memory_spool.hpp"

namespace halvard::sim {

/// Each pulse has three packets, of which the last comes after the next pulse's first.
class Spooling : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kEvents = 40;

  void start() {
    outcomes.clear();
    sent = 0;
    if (std::exchange(started, true)) return rig.world.restart("readout");
    rig.world.add("readout", [this](Env& env) -> std::shared_ptr<void> {
      return std::shared_ptr(source::make_spooled_core(
          env, std::make_shared<MemorySpool>(files), {limit},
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

  source::SpooledCore* core() { return rig.world.find<source::SpooledCore>("readout"); }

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

  void settle() {
    EXPECT_TRUE(rig.world.run_until([&] { return outcomes.size() == sent; }, 60s)) << failure;
  }

  void close() {
    core()->abandon("closed");
    rig.world.kill("readout");
  }

  void write_as_the_last_release() {
    const auto identity =
        std::tuple(files.identity.id, std::string("left"), 1, std::optional<uint64_t>(0));
    files.identity = decode<source::SpoolIdentity>(encode(identity)).value();
    for (; tag < 9; ++tag) {
      pulse_of[tag] = tag / 3;
      const Batch batch = tagged_batch(tag / 3, tag, kEvents, (tag + 1) / 3);
      const auto fields = std::tuple(batch.pulse, batch.blocks, batch.checksum, batch.readings,
                                     batch.pulses, batch.closed);
      const auto record = std::tuple(source::SpoolPlace{1, tag + 1}, 0, true, fields);
      files.segments[0] +=
          Bytes::join(source::spool_frame(encode(record), files.identity.id)).text();
    }
  }

  /// Requires each packet to be saved once or its pulse declared lost, and returns those pulses.
  PulseRanges finish() {
    sent = core()->send({.closed = {tag / 3 + 2}});
    settle();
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
    EXPECT_THAT(files.segments, testing::IsEmpty());
    EXPECT_LE(files.most_bytes, limit);
    return gaps.not_live;
  }

  SpoolFiles files;
  Host machine;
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

}  // namespace halvard::sim
