#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "adapters/kafka/cursor.hpp"
#include "base/codec.hpp"
#include "base/time.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::kafka {

/// What the bridge takes from a topic. It passes over the other kinds' messages there.
struct TopicUse {
  bool detectors = false;
  bool monitors = false;
  bool timing = false;
  bool readings = false;
  bool runs = false;

  /// Whether no pulse can be closed without hearing from it.
  bool has_pulses() const { return detectors || monitors || timing; }
  bool feeds(SourceKind kind) const;
  MSGPACK_DEFINE(detectors, monitors, timing, readings, runs)
};

struct ListedProducer {
  /// The sources that wait for it, sorted.
  std::vector<std::string> sources;
  /// Whether its `message_id` rises by one with each message.
  bool is_numbered = true;
};

using Properties = std::map<std::string, std::string>;

/// A bridge file, as docs/reference/kafka.md describes it.
struct Config {
  std::map<std::string, TopicUse> topics;
  /// The monitor or sensor of each Kafka source name that is not itself the name of one.
  std::map<std::string, std::string> names;
  /// What is added to the pixel ids of a Kafka source name, or else of a topic.
  std::map<std::string, int64_t> pixel_offsets;
  std::map<ProducerKey, ListedProducer> producers;
  /// How much older a pulse may be than one that came before it on the same partition, or from the
  /// same producer.
  Duration disorder = 1s;
  /// How long a partition must be empty before frames go on as partial.
  Duration idle = 2s;
  /// How long a producer is waited for. It is as long as real ones try to deliver a message.
  Duration give_up = 600s;
  /// If set, a run's start that names another instrument is passed over.
  std::optional<std::string> instrument_name;
  /// With pulse skipping, the time of any one pulse that the choppers let through.
  int64_t used_pulse_ns = 0;
  /// Where a topic is read from the first time.
  bool from_beginning = false;
  std::string publish_topic;
  std::vector<std::string> publish_histograms;
  /// For librdkafka.
  Properties properties;

  bool uses(bool TopicUse::*kind) const;
  /// The monitor or sensor that a Kafka source name stands for, or else that name.
  const std::string& name_of(const std::string& source) const;
};

/// Throws `Error`, naming the line. It may still name a sensor that only the `first` description
/// has, or a monitor that has been retired.
Config load_config(const std::filesystem::path& file, const Instrument& instrument,
                   const Instrument& first);

/// The source in whose record a loss from this topic is noted, if the message does not say whose.
SourceIndex first_source_of(const Instrument& instrument, const TopicUse& use);
/// A hash of what decides which IDs the pulses in use get, or 0 without pulse skipping.
uint64_t phasing_of(const Instrument& instrument, const Config& config);
/// Whether the bridge is this kind of source.
bool plays(const Config& config, SourceKind kind);
/// Whether ev44s or pu00s decide which of its pulses are live.
bool has_producers(const Config& config, const SourceSpec& source);
/// The first source other than timing that it plays, which notes what concerns no one source.
SourceIndex first_played(const Instrument& instrument, const Config& config);
std::optional<SourceIndex> find_monitor(const Instrument& instrument, const std::string& name);

}  // namespace halvard::kafka
