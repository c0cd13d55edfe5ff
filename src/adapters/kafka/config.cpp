#include "adapters/kafka/config.hpp"

#include <algorithm>

#include "adapters/kafka/readings.hpp"
#include "model/instrument/spelling.hpp"
#include "model/instrument/strict_table.hpp"

namespace halvard::kafka {
namespace {

constexpr int64_t kMaxDisorderMs = 60'000;
constexpr int64_t kMaxIdleMs = 600'000;
constexpr int64_t kMaxGiveUpMs = 86'400'000;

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

std::string topic_of(const StrictTable& producer, const char* key, bool TopicUse::*kind,
                     const Config& config) {
  std::vector<std::string> topics;
  for (const auto& [topic, use] : config.topics) {
    if (use.*kind) topics.push_back(topic);
  }
  if (topics.empty()) producer.fail("name", fmt::format("[topics] has no {} for it", key));
  if (topics.size() == 1 && !producer.has("topic")) return topics[0];
  const std::string topic = producer.text("topic");
  if (std::ranges::count(topics, topic) == 0)
    producer.fail("topic", fmt::format("'{}' is not among the topics of {}", topic, key));
  return topic;
}

/// With no banks stated, those of all detectors.
std::vector<std::string> detectors_of(const StrictTable& producer, const Instrument& instrument) {
  std::map<std::string_view, std::string> by_bank;
  std::vector<std::string_view> known;
  for (const SourceSpec& source : instrument.sources) {
    for (const uint32_t bank : source.banks)
      by_bank[known.emplace_back(instrument.banks[bank].name)] = source.name;
  }
  std::vector<std::string> banks = producer.texts("banks");
  if (producer.has("banks") && banks.empty()) producer.fail("banks", "name a bank or more");
  if (banks.empty()) banks.assign(known.begin(), known.end());
  std::set<std::string> sources;
  for (const std::string& bank : banks) {
    if (!by_bank.contains(bank)) {
      producer.fail("banks", fmt::format("{} has no bank '{}'; {}", instrument.name, bank,
                                         suggest(bank, known)));
    }
    sources.insert(by_bank.at(bank));
  }
  return {sources.begin(), sources.end()};
}

void read_producers(const StrictTable& file, const Instrument& instrument, Config& config) {
  for (const toml::table* table : file.tables("producer")) {
    const StrictTable producer(*table, {"name", "sends", "topic", "banks", "numbered"});
    const std::string name = producer.text("name");
    const std::string sends = producer.has("sends") ? producer.text("sends") : "events";
    if (sends != "events" && sends != "pulses" && sends != "vetoes")
      producer.fail("sends", R"(expected "events", "pulses" or "vetoes")");
    ProducerKey key{.name = name, .of_timing = sends != "events"};
    ListedProducer listed{.is_numbered = producer.flag("numbered", true)};
    if (key.of_timing) {
      if (producer.has("banks")) producer.fail("banks", "a producer of pu00s has no banks");
      key.topic = topic_of(producer, "timing", &TopicUse::timing, config);
      if (sends == "pulses") listed.sources = {instrument.sources[kTimingSource].name};
    } else if (find_monitor(instrument, config.name_of(name))) {
      if (producer.has("banks"))
        producer.fail("banks", fmt::format("'{}' is a monitor, which has no banks", name));
      key.topic = topic_of(producer, "monitors", &TopicUse::monitors, config);
      listed.sources = {config.name_of(name)};
    } else {
      key.topic = topic_of(producer, "detectors", &TopicUse::detectors, config);
      listed.sources = detectors_of(producer, instrument);
    }
    if (!config.producers.emplace(key, listed).second)
      producer.fail("name", fmt::format("'{}' is listed twice for its topic", name));
    if (config.producers.size() > kMaxProducers / 2)
      producer.fail("name", fmt::format("at most {} producers may be listed", kMaxProducers / 2));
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

const std::string& Config::name_of(const std::string& source) const {
  const auto renamed = names.find(source);
  return renamed == names.end() ? source : renamed->second;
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
  const StrictTable top(document, {"brokers", "disorder_ms", "idle_ms", "give_up_ms", "producer",
                                   "from_beginning", "instrument_name", "used_pulse_ns", "topics",
                                   "names", "pixel_offsets", "publish", "librdkafka"});
  Config config;
  config.disorder = milliseconds(top, "disorder_ms", kMaxDisorderMs, config.disorder);
  config.idle = milliseconds(top, "idle_ms", kMaxIdleMs, config.idle);
  config.give_up = milliseconds(top, "give_up_ms", kMaxGiveUpMs, config.give_up);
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
  read_producers(top, instrument, config);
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

bool has_producers(const Config& config, const SourceSpec& source) {
  if (source.kind == SourceKind::kTiming) return config.uses(&TopicUse::timing);
  return source.has_events() && plays(config, source.kind);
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
