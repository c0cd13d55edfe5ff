#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/codec.hpp"
#include "base/time.hpp"
#include "instrument/instrument.hpp"

namespace halvard::kafka {

/// What the bridge takes from a topic. It passes over anything else there.
struct TopicUse {
  bool detectors = false;
  bool monitors = false;
  bool timing = false;
  bool readings = false;
  bool runs = false;

  /// Whether no pulse can be closed without hearing from it.
  bool has_pulses() const { return detectors || monitors || timing; }
  MSGPACK_DEFINE(detectors, monitors, timing, readings, runs)
};

using Properties = std::map<std::string, std::string>;

/// A bridge file, as docs/kafka.md describes it.
struct Config {
  std::map<std::string, TopicUse> topics;
  /// The monitor or sensor of each Kafka source name that is not itself the name of one.
  std::map<std::string, std::string> names;
  /// How much older a pulse may be than one that came before it on the same partition.
  Duration disorder = 1s;
  /// How long a partition must be empty before pulses are closed without it.
  Duration idle = 2s;
  /// Where a topic is read from the first time.
  bool from_beginning = false;
  std::string publish_topic;
  std::vector<std::string> publish_histograms;
  /// For librdkafka.
  Properties properties;

  bool uses(bool TopicUse::*kind) const;
};

/// Throws `Error`, naming the line.
Config load_config(const std::filesystem::path& file, const Instrument& instrument);

/// The source that has the sensor `name`.
std::optional<SourceIndex> find_sensor(const Instrument& instrument, const std::string& name);
std::optional<SourceIndex> find_monitor(const Instrument& instrument, const std::string& name);

}  // namespace halvard::kafka
