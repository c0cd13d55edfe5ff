#include "adapters/kafka/config.hpp"

#include <algorithm>

#include "adapters/kafka/readings.hpp"
#include "model/instrument/spelling.hpp"
#include "model/instrument/strict_table.hpp"

namespace halvard::kafka {
namespace {

constexpr int64_t kMaxDisorderMs = 60'000;
constexpr int64_t kMaxIdleMs = 600'000;

Duration milliseconds(const StrictTable& table, std::string_view key, int64_t most,
                      Duration fallback) {
  return 1ms * table.integer(key, 1, most, fallback / 1ms);
}

void read_topics(const StrictTable& file, Config& config) {
  const StrictTable topics(file.table("topics"),
                           {"detectors", "monitors", "timing", "readings", "runs"});
  const auto read = [&](std::string_view key, bool TopicUse::*kind) {
    for (const std::string& topic : topics.texts(key)) config.topics[topic].*kind = true;
  };
  read("detectors", &TopicUse::detectors);
  read("monitors", &TopicUse::monitors);
  read("timing", &TopicUse::timing);
  read("readings", &TopicUse::readings);
  read("runs", &TopicUse::runs);
  const auto has_pulses = [](const auto& topic) { return topic.second.has_pulses(); };
  if (!config.topics.empty() && std::ranges::none_of(config.topics, has_pulses)) {
    file.fail("topics", "readings and runs need pulses: add detectors, monitors or timing");
  }
}

void read_names(const StrictTable& file, const Instrument& instrument, const Instrument& first,
                Config& config) {
  std::vector<std::string_view> known;
  for (const SourceSpec& source : instrument.sources) {
    if (source.kind == SourceKind::kMonitor) known.emplace_back(source.name);
    for (const Sensor& sensor : source.sensors) known.emplace_back(sensor.name);
  }
  for (const SourceSpec& source : first.sources) {
    if (source.kind == SourceKind::kMonitor && source.absent) known.emplace_back(source.name);
    for (const Sensor& sensor : source.sensors) {
      if (std::ranges::count(known, sensor.name) == 0) known.emplace_back(sensor.name);
    }
  }
  for (const auto& [key, node] : file.table("names")) {
    const auto name = node.value<std::string>();
    if (!name) fail_at(node, "expected a monitor or a sensor; put a name with dots in quotes");
    if (std::ranges::find(known, *name) == known.end()) {
      fail_at(node, fmt::format("{} has no monitor or sensor '{}'; {}", instrument.name, *name,
                                suggest(*name, known)));
    }
    config.names[std::string(key.str())] = *name;
  }
}

void read_pixel_offsets(const StrictTable& file, Config& config) {
  constexpr int64_t kMost = UINT32_MAX;
  for (const auto& [key, node] : file.table("pixel_offsets")) {
    const auto* offset = node.as_integer();
    if (offset == nullptr || offset->get() < -kMost || offset->get() > kMost) {
      fail_at(node, fmt::format(
                        "expected a whole number from -{0} to {0}; put a name with dots in quotes",
                        kMost));
    }
    config.pixel_offsets[std::string(key.str())] = offset->get();
  }
}

void check_sensors(const StrictTable& file, const Instrument& instrument) {
  size_t sensors = 0;
  for (const SourceSpec& source : instrument.sources) sensors += source.sensors.size();
  if (sensors <= kMaxSensors) return;
  file.fail("topics", fmt::format("a bridge takes readings for at most {} sensors, and {} has {}",
                                  kMaxSensors, instrument.name, sensors));
}

/// Dotted keys, quoted or not, name librdkafka's properties.
void read_properties(const toml::table& table, const std::string& prefix, Properties& properties) {
  for (const auto& [key, node] : table) {
    const std::string name = prefix + std::string(key.str());
    if (const auto* inner = node.as_table()) {
      read_properties(*inner, name + ".", properties);
    } else if (const auto* text = node.as_string()) {
      properties[name] = text->get();
    } else if (const auto* number = node.as_integer()) {
      properties[name] = std::to_string(number->get());
    } else if (const auto* flag = node.as_boolean()) {
      properties[name] = flag->get() ? "true" : "false";
    } else {
      fail_at(node, "a property is text, a whole number, true or false");
    }
  }
}

}  // namespace

bool TopicUse::feeds(SourceKind kind) const {
  if (kind == SourceKind::kDetector) return detectors;
  if (kind == SourceKind::kMonitor) return monitors;
  return kind == SourceKind::kTiming ? timing || runs : readings;
}

bool Config::uses(bool TopicUse::*kind) const {
  return std::ranges::any_of(topics, [&](const auto& topic) { return topic.second.*kind; });
}

uint64_t phasing_of(const Instrument& instrument, const Config& config) {
  const std::optional<Band>& band = instrument.band;
  if (!band || band->stride == 1) return 0;
  return checksum(
      encode(std::vector<int64_t>{band->stride, band->phase, config.used_pulse_ns}).span());
}

Config load_config(const std::filesystem::path& file, const Instrument& instrument,
                   const Instrument& first) {
  const toml::table document = parse_toml_file(file);
  const StrictTable top(
      document, {"brokers", "disorder_ms", "idle_ms", "from_beginning", "instrument_name",
                 "used_pulse_ns", "topics", "names", "pixel_offsets", "publish", "librdkafka"});
  Config config;
  config.disorder = milliseconds(top, "disorder_ms", kMaxDisorderMs, config.disorder);
  config.idle = milliseconds(top, "idle_ms", kMaxIdleMs, config.idle);
  if (top.has("idle_ms")) config.partial_after = config.shared_idle = config.idle;
  if (top.has("instrument_name")) config.instrument_name = top.text("instrument_name");
  config.from_beginning = top.flag("from_beginning", false);
  if (phasing_of(instrument, config) != 0 && !top.has("used_pulse_ns")) {
    top.fail("used_pulse_ns",
             fmt::format("{} skips pulses, and Kafka's have no IDs; state 'used_pulse_ns', the "
                         "time of any pulse that its choppers let through",
                         instrument.name));
  }
  config.used_pulse_ns = top.integer("used_pulse_ns", 0, INT64_MAX, 0);
  read_topics(top, config);
  read_names(top, instrument, first, config);
  read_pixel_offsets(top, config);
  if (config.uses(&TopicUse::readings)) check_sensors(top, instrument);
  read_properties(top.table("librdkafka"), "", config.properties);
  config.properties["bootstrap.servers"] = top.text("brokers");
  if (top.has("publish")) {
    const StrictTable publish(top.table("publish"), {"topic", "histograms"});
    config.publish_topic = publish.text("topic");
    config.publish_histograms = publish.texts("histograms");
    if (config.publish_histograms.empty()) publish.fail("histograms", "name a histogram or more");
  } else if (config.topics.empty()) {
    top.fail("topics", "there is nothing to do: add [topics] or [publish]");
  }
  return config;
}

SourceIndex first_source_of(const Instrument& instrument, const TopicUse& use) {
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (source != kTimingSource && use.feeds(instrument.sources[source].kind)) return source;
  }
  return kTimingSource;
}

bool plays(const Config& config, SourceKind kind) {
  const auto feeds = [&](const auto& topic) { return topic.second.feeds(kind); };
  return kind == SourceKind::kTiming || std::ranges::any_of(config.topics, feeds);
}

SourceIndex first_played(const Instrument& instrument, const Config& config) {
  return first_source_of(instrument, {.detectors = config.uses(&TopicUse::detectors),
                                      .monitors = config.uses(&TopicUse::monitors),
                                      .readings = config.uses(&TopicUse::readings)});
}

std::optional<SourceIndex> find_monitor(const Instrument& instrument, const std::string& name) {
  const auto source = instrument.find_source(name);
  return source && instrument.sources[*source].kind == SourceKind::kMonitor ? source : std::nullopt;
}

}  // namespace halvard::kafka
