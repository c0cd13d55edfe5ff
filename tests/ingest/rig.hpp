#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "formats/commands.hpp"
#include "log/log_nodes.hpp"
#include "pipeline/ingest/ingest.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "sdk/source/core.hpp"
#include "sim/world.hpp"

namespace halvard::sim {

/// Sources `timing`, `left`, `right`, `monitor` and `sensors`; windows of 6 and barriers of 60.
Instrument ingest_instrument(uint32_t ingests = 2);

/// `count` events of one pulse, all on the pixel `tag`.
Batch tagged_batch(uint64_t pulse, uint32_t tag, size_t count = 1, uint64_t closed = 0);

/// One life of a source, and all that it has been told.
struct Life {
  Life(Env& env, const Instrument& instrument, SourceOptions options);

  std::optional<Standing> standing;
  std::vector<Outcome> outcomes;
  std::optional<std::string> failure;
  std::unique_ptr<SourceCore> core;
};

/// A committed entry, decoded.
struct Seen {
  Record record;
  Bytes body;
  Instant at;
};

struct Surroundings {
  /// The test adds their processes.
  std::vector<Address> archivers;
  /// The ingests' clocks are right on it, and otherwise wrong. It outlives the rig.
  Host* ingest_host = nullptr;
};

/// Log nodes, ingests, and a reader of every source's stream.
class IngestRig {
 public:
  explicit IngestRig(uint64_t seed, uint32_t ingests = 2,
                     const std::function<void(Instrument&)>& adjust = {},
                     const Surroundings& surroundings = {});

  /// Starts a source in a process of its own, and waits until it has joined or failed.
  Life& connect(const std::string& name, SourceOptions options = {.follow_timing = false});
  /// These wait for the answer, and throw if none comes.
  Outcome send(Life& life, Batch batch);
  CommandReply command(Command command);
  /// Declares and closes the pulses from `begin` up to `end`, one in each period.
  void play(Life& timing, uint64_t begin, uint64_t end);
  /// From now on the first life's clock is right, and each pulse that is played has just ended.
  void play_ended_pulses();

  const std::vector<Seen>& stream(const std::string& source) const;
  std::vector<Window> windows() const;
  /// The ingest that the source is connected to.
  Address serving(const std::string& source);
  /// Summed over the ingests, which must all be alive.
  double metric(const std::string& source, const std::string& name);

  World world;
  LogNodes logs;
  const Instrument instrument;
  /// What ingests start with from now on, in its place.
  std::optional<Instrument> remade;
  const std::vector<Address> ingests;

 private:
  Env& observer_;
  std::unique_ptr<log::Client> log_;
  std::unique_ptr<CommandClient> commands_;
  std::vector<std::vector<Seen>> streams_;
  std::vector<std::unique_ptr<log::Reader>> readers_;
  std::vector<std::unique_ptr<Life>> lives_;
};

}  // namespace halvard::sim
