#include "adapters/kafka/client.hpp"

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>
#include <thread>

#include "base/error.hpp"

namespace halvard::kafka {
namespace {

constexpr int kAnswerLimitMs = 2000;
constexpr int kFullQueueWaitMs = 100;

int to_ms(Duration duration) {
  return static_cast<int>(duration / 1ms);
}

/// `fixed` is what the bridge's promises rest on, so `given` cannot change it.
Owned<rd_kafka_conf_t> configure(const Properties& defaults, const Properties& given,
                                 const Properties& fixed) {
  Owned<rd_kafka_conf_t> conf(rd_kafka_conf_new(), rd_kafka_conf_destroy);
  const Properties common{{"client.id", "halvard"}, {"reconnect.backoff.max.ms", "1000"}};
  std::array<char, 512> cause{};
  for (const Properties* properties : {&common, &defaults, &given, &fixed}) {
    for (const auto& [name, value] : *properties) {
      if (rd_kafka_conf_set(conf.get(), name.c_str(), value.c_str(), cause.data(), cause.size()) !=
          RD_KAFKA_CONF_OK) {
        throw Error("librdkafka: {}", cause.data());
      }
    }
  }
  rd_kafka_conf_set_log_cb(conf.get(), [](const rd_kafka_t*, int, const char*, const char* text) {
    spdlog::warn("librdkafka: {}", text);
  });
  return conf;
}

Owned<rd_kafka_t> open(rd_kafka_type_t type, Owned<rd_kafka_conf_t> conf) {
  std::array<char, 512> cause{};
  rd_kafka_t* client = rd_kafka_new(type, conf.get(), cause.data(), cause.size());
  if (client == nullptr) throw Error("librdkafka: {}", cause.data());
  std::ignore = conf.release();
  return {client, rd_kafka_destroy};
}

/// A broker that is down may not be listed at all.
int note_reachable(rd_kafka_t* /*client*/, char* text, size_t size, void* opaque) {
  const auto statistics = nlohmann::json::parse(text, text + size, nullptr, false);
  if (!statistics.contains("brokers")) return 0;
  std::set<int32_t>& up = static_cast<Reachable*>(opaque)->emplace();
  for (const auto& broker : statistics["brokers"]) {
    if (broker.value("state", "") == "UP") up.insert(broker.value("nodeid", -1));
  }
  return 0;
}

bool is_missing(rd_kafka_resp_err_t error) {
  return error == RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART ||
         error == RD_KAFKA_RESP_ERR__UNKNOWN_TOPIC || error == RD_KAFKA_RESP_ERR__UNKNOWN_PARTITION;
}

}  // namespace

void check_scram(const Properties& properties) {
  constexpr int kFirstWithRightNonce = 0x020601ff;
  const auto is_scram = [](const auto& property) {
    return property.first.starts_with("sasl.mechanism") && property.second.starts_with("SCRAM");
  };
  if (rd_kafka_version() >= kFirstWithRightNonce || std::ranges::none_of(properties, is_scram)) {
    return;
  }
  throw Error(
      "SCRAM needs librdkafka 2.6.1 or later, since Kafka 4 refuses that of this build's {}. Build "
      "with scripts/build where micromamba is installed, or use another sasl.mechanism",
      rd_kafka_version_str());
}

Consumer::Consumer(const Properties& properties) : client_(nullptr, rd_kafka_destroy) {
  // librdkafka 2.0 stops fetching for a second once a queue is full, so a queue must hold a second
  // of its partition. It connects to followers too, so as to know when one is down.
  auto conf = configure({{"fetch.wait.max.ms", "10"},
                         {"fetch.error.backoff.ms", "100"},
                         {"max.partition.fetch.bytes", "8388608"},
                         {"queued.max.messages.kbytes", "131072"},
                         {"check.crcs", "true"}},
                        properties,
                        {{"auto.offset.reset", "error"},
                         {"enable.auto.commit", "false"},
                         {"enable.auto.offset.store", "false"},
                         {"enable.partition.eof", "true"},
                         {"enable.sparse.connections", "false"},
                         {"statistics.interval.ms", "250"}});
  rd_kafka_conf_set_opaque(conf.get(), reachable_.get());
  rd_kafka_conf_set_stats_cb(conf.get(), note_reachable);
  client_ = open(RD_KAFKA_CONSUMER, std::move(conf));
}

/// librdkafka can wait for ever here once a topic has gone missing, so nothing waits for it.
Consumer::~Consumer() {
  std::thread([reachable = reachable_, client = std::move(client_), topics = std::move(topics_),
               started = std::move(started_)]() mutable {
    for (const auto& [name, number] : started) rd_kafka_consume_stop(topics.at(name).get(), number);
    topics.clear();
    client.reset();
  }).detach();
}

rd_kafka_topic_t* Consumer::topic(const std::string& name) {
  if (const auto known = topics_.find(name); known != topics_.end()) return known->second.get();
  rd_kafka_topic_t* made = rd_kafka_topic_new(client_.get(), name.c_str(), nullptr);
  if (made == nullptr) throw Error("'{}' cannot name a topic", name);
  topics_.emplace(name, Owned<rd_kafka_topic_t>(made, rd_kafka_topic_destroy));
  return made;
}

std::optional<Consumer::Layout> Consumer::layout(const std::map<std::string, TopicUse>& topics,
                                                 bool must_exist) {
  // One request asks about every topic that has a handle.
  for (const auto& [name, use] : topics) topic(name);
  const rd_kafka_metadata_t* answer = nullptr;
  const auto error = rd_kafka_metadata(client_.get(), 0, nullptr, &answer, kAnswerLimitMs);
  const Owned<const rd_kafka_metadata_t> owner(answer, rd_kafka_metadata_destroy);
  trouble_ = rd_kafka_err2str(error);
  if (error != RD_KAFKA_RESP_ERR_NO_ERROR) return std::nullopt;
  const std::span told(answer->topics, answer->topic_cnt);
  Layout layout;
  for (const auto& [name, use] : topics) {
    const auto found = std::ranges::find(told, name, &rd_kafka_metadata_topic_t::topic);
    const auto fault = found == told.end() ? RD_KAFKA_RESP_ERR__PARTIAL : found->err;
    if (fault != RD_KAFKA_RESP_ERR_NO_ERROR) {
      trouble_ = fmt::format("the topic '{}' cannot be read: {}", name, rd_kafka_err2str(fault));
      const bool refused = is_missing(fault) || fault == RD_KAFKA_RESP_ERR_TOPIC_EXCEPTION ||
                           fault == RD_KAFKA_RESP_ERR_TOPIC_AUTHORIZATION_FAILED;
      if (refused && must_exist) throw Error("{}", trouble_);
      return std::nullopt;
    }
    const std::span partitions(found->partitions, found->partition_cnt);
    for (int32_t number = 0; number < found->partition_cnt; ++number) {
      const auto one = std::ranges::find(partitions, number, &rd_kafka_metadata_partition_t::id);
      layout.partitions.push_back({name, number});
      layout.stalled.push_back(
          one == partitions.end() ||
          std::ranges::any_of(std::span(one->isrs, one->isr_cnt), [&](int32_t id) {
            return *reachable_ && !(*reachable_)->contains(id);
          }));
    }
  }
  return layout;
}

std::optional<std::vector<int64_t>> Consumer::offsets(const std::vector<Partition>& partitions,
                                                      int64_t which) {
  // This serves the statistics, and the errors that would otherwise pile up.
  rd_kafka_poll(client_.get(), 0);
  const Owned<rd_kafka_topic_partition_list_t> list(
      rd_kafka_topic_partition_list_new(static_cast<int>(partitions.size())),
      rd_kafka_topic_partition_list_destroy);
  for (const auto& [name, number] : partitions) {
    rd_kafka_topic_partition_list_add(list.get(), name.c_str(), number)->offset = which;
  }
  auto error = rd_kafka_offsets_for_times(client_.get(), list.get(), kAnswerLimitMs);
  std::vector<int64_t> found;
  for (const auto& [name, number] : partitions) {
    const auto* answer = rd_kafka_topic_partition_list_find(list.get(), name.c_str(), number);
    if (error == RD_KAFKA_RESP_ERR_NO_ERROR) error = answer->err;
    if (error == RD_KAFKA_RESP_ERR_NO_ERROR && answer->offset < 0)
      error = RD_KAFKA_RESP_ERR__PARTIAL;
    found.push_back(answer->offset);
  }
  if (error == RD_KAFKA_RESP_ERR_NO_ERROR) return found;
  trouble_ = rd_kafka_err2str(error);
  return std::nullopt;
}

std::optional<std::vector<int64_t>> Consumer::beginnings(const std::vector<Partition>& partitions) {
  return offsets(partitions, RD_KAFKA_OFFSET_BEGINNING);
}

std::optional<std::vector<int64_t>> Consumer::ends(const std::vector<Partition>& partitions) {
  return offsets(partitions, RD_KAFKA_OFFSET_END);
}

void Consumer::start(const std::vector<Place>& places) {
  for (const Place& place : places) {
    const auto& [name, number] = place.partition;
    if (rd_kafka_consume_start(topic(name), number, place.first_to_read()) != 0) {
      throw Error("partition {} of '{}' cannot be read: {}", number, name,
                  rd_kafka_err2str(rd_kafka_last_error()));
    }
    started_.push_back(place.partition);
  }
}

std::optional<Consumer::Message> Consumer::read(size_t place, Duration limit) {
  const auto& [name, number] = started_[place];
  Owned<rd_kafka_message_t> raw(rd_kafka_consume(topic(name), number, to_ms(limit)),
                                rd_kafka_message_destroy);
  if (!raw) return std::nullopt;
  Message message{.offset = raw->offset};
  if (raw->err == RD_KAFKA_RESP_ERR__PARTITION_EOF) return message;
  if (is_missing(raw->err) || raw->err == RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET ||
      raw->err == RD_KAFKA_RESP_ERR_OFFSET_OUT_OF_RANGE) {
    disturbed_ = true;
    return std::nullopt;
  }
  if (raw->err != RD_KAFKA_RESP_ERR_NO_ERROR) {
    // librdkafka may skip the messages that an error is about, so reading on could lose them.
    throw Error("partition {} of '{}' cannot be read at offset {}: {}", number, name, raw->offset,
                rd_kafka_message_errstr(raw.get()));
  }
  constexpr int64_t kLatestMs = Duration::max() / 1ms;
  const int64_t written_ms = rd_kafka_message_timestamp(raw.get(), nullptr);
  message.written_ns = Duration(1ms * std::clamp<int64_t>(written_ms, 0, kLatestMs)).count();
  message.value = {static_cast<const uint8_t*>(raw->payload), raw->len};
  message.owner = std::move(raw);
  return message;
}

Producer::Producer(const Properties& properties) : client_(nullptr, rd_kafka_destroy) {
  auto conf = configure({{"message.max.bytes", "100000000"},
                         {"queue.buffering.max.kbytes", "262144"},
                         {"message.timeout.ms", "0"}},
                        properties, {{"enable.idempotence", "true"}});
  rd_kafka_conf_set_opaque(conf.get(), &failure_);
  rd_kafka_conf_set_dr_msg_cb(conf.get(),
                              [](rd_kafka_t*, const rd_kafka_message_t* message, void* opaque) {
                                auto& failure = *static_cast<rd_kafka_resp_err_t*>(opaque);
                                if (failure == RD_KAFKA_RESP_ERR_NO_ERROR) failure = message->err;
                              });
  client_ = open(RD_KAFKA_PRODUCER, std::move(conf));
}

bool Producer::send(const std::string& topic, std::span<const uint8_t> value, int32_t partition) {
  const auto error = rd_kafka_producev(client_.get(), RD_KAFKA_VTYPE_TOPIC, topic.c_str(),
                                       RD_KAFKA_VTYPE_PARTITION, partition, RD_KAFKA_VTYPE_MSGFLAGS,
                                       RD_KAFKA_MSG_F_COPY, RD_KAFKA_VTYPE_VALUE, value.data(),
                                       value.size(), RD_KAFKA_VTYPE_END);
  const bool full = error == RD_KAFKA_RESP_ERR__QUEUE_FULL;
  if (!full && error != RD_KAFKA_RESP_ERR_NO_ERROR) failure_ = error;
  rd_kafka_poll(client_.get(), full ? kFullQueueWaitMs : 0);
  return !full;
}

bool Producer::flush(Duration limit) {
  const auto error = rd_kafka_flush(client_.get(), to_ms(limit));
  return error == RD_KAFKA_RESP_ERR_NO_ERROR;
}

std::optional<std::string> Producer::take_failure() {
  const auto failure = std::exchange(failure_, RD_KAFKA_RESP_ERR_NO_ERROR);
  if (failure == RD_KAFKA_RESP_ERR_NO_ERROR) return std::nullopt;
  return rd_kafka_err2str(failure);
}

}  // namespace halvard::kafka
