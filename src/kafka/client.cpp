#include "kafka/client.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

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

}  // namespace

Consumer::Consumer(const Properties& properties)
    : client_(open(RD_KAFKA_CONSUMER,
                   // librdkafka 2.0 stops fetching for a second once a queue is full, so a queue
                   // must hold a second of its partition.
                   configure({{"fetch.wait.max.ms", "10"},
                              {"fetch.error.backoff.ms", "100"},
                              {"max.partition.fetch.bytes", "8388608"},
                              {"queued.max.messages.kbytes", "131072"},
                              {"check.crcs", "true"}},
                             properties,
                             {{"auto.offset.reset", "error"},
                              {"enable.auto.commit", "false"},
                              {"enable.auto.offset.store", "false"},
                              {"enable.partition.eof", "true"}}))) {}

Consumer::~Consumer() {
  for (const Partition& partition : started_) {
    rd_kafka_consume_stop(topic(partition.topic), partition.number);
  }
}

rd_kafka_topic_t* Consumer::topic(const std::string& name) {
  if (const auto known = topics_.find(name); known != topics_.end()) return known->second.get();
  rd_kafka_topic_t* made = rd_kafka_topic_new(client_.get(), name.c_str(), nullptr);
  if (made == nullptr) throw Error("'{}' cannot name a topic", name);
  topics_.emplace(name, Owned<rd_kafka_topic_t>(made, rd_kafka_topic_destroy));
  return made;
}

std::optional<std::vector<Partition>> Consumer::partitions(
    const std::map<std::string, TopicUse>& topics) {
  std::vector<Partition> found;
  for (const auto& [name, use] : topics) {
    const rd_kafka_metadata_t* answer = nullptr;
    auto error = rd_kafka_metadata(client_.get(), 0, topic(name), &answer, kAnswerLimitMs);
    const Owned<const rd_kafka_metadata_t> owner(answer, rd_kafka_metadata_destroy);
    if (error == RD_KAFKA_RESP_ERR_NO_ERROR) {
      error = answer->topic_cnt == 1 ? answer->topics->err : RD_KAFKA_RESP_ERR__PARTIAL;
    }
    if (error == RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART ||
        error == RD_KAFKA_RESP_ERR_TOPIC_AUTHORIZATION_FAILED ||
        error == RD_KAFKA_RESP_ERR_TOPIC_EXCEPTION) {
      throw Error("the topic '{}' cannot be read: {}", name, rd_kafka_err2str(error));
    }
    if (error != RD_KAFKA_RESP_ERR_NO_ERROR) {
      trouble_ = rd_kafka_err2str(error);
      return std::nullopt;
    }
    for (int32_t number = 0; number < answer->topics->partition_cnt; ++number) {
      found.push_back({name, number});
    }
  }
  return found;
}

std::optional<std::vector<int64_t>> Consumer::offsets(const std::vector<Partition>& partitions,
                                                      int64_t which) {
  // This also serves the errors that would otherwise pile up.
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
    if (rd_kafka_consume_start(topic(name), number, place.first()) != 0) {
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
  check();
  return !full;
}

bool Producer::flush(Duration limit) {
  const auto error = rd_kafka_flush(client_.get(), to_ms(limit));
  check();
  return error == RD_KAFKA_RESP_ERR_NO_ERROR;
}

void Producer::check() const {
  if (failure_ == RD_KAFKA_RESP_ERR_NO_ERROR) return;
  throw Error("Kafka did not take a message: {}", rd_kafka_err2str(failure_));
}

}  // namespace halvard::kafka
