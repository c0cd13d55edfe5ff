#include "adapters/kafka/client.hpp"

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>
#include <future>
#include <set>
#include <thread>

#include "base/error.hpp"

namespace halvard::kafka {
namespace {

/// A broker under a quota holds its answers back. Kafka's own clients wait as long.
constexpr int kAnswerLimitMs = 60'000;
/// A change of leaders or a reconnection takes less.
constexpr Duration kPassingTrouble = 2s;
constexpr Duration kLookAgainWait = 100ms;
constexpr Duration kRetryWait = 20ms;
constexpr Duration kPolicyLifetime = 60s;
constexpr int kFullQueueWaitMs = 100;

int to_ms(Duration duration) {
  return static_cast<int>(duration / 1ms);
}

/// `fixed` is what the bridge's promises rest on, so `given` cannot change it.
Owned<rd_kafka_conf_t> configure(const Properties& defaults, const Properties& given,
                                 const Properties& fixed) {
  Owned<rd_kafka_conf_t> conf(rd_kafka_conf_new(), rd_kafka_conf_destroy);
  const Properties common{{"client.id", "halvard"}, {"reconnect.backoff.max.ms", "1000"}};
  for (const auto& [name, value] : fixed) {
    if (given.contains(name) && given.at(name) != value)
      spdlog::warn("librdkafka's {} stays '{}', since exact counts rest on that.", name, value);
  }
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

/// The ids of the brokers that are connected, once that is known.
using Reachable = std::optional<std::set<int32_t>>;

/// A broker that is down may not be listed at all.
int note_reachable(rd_kafka_t* /*client*/, char* text, size_t size, void* opaque) {
  const auto statistics = nlohmann::json::parse(text, text + size, nullptr, false);
  if (!statistics.contains("brokers")) return 0;
  std::set<int32_t>& up = static_cast<Reachable*>(opaque)->emplace();
  for (const auto& broker : statistics["brokers"]) {
    if (broker.value("state", "") == "UP" && broker.value("source", "") != "internal")
      up.insert(broker.value("nodeid", -1));
  }
  return 0;
}

/// Repeats a request while it fails soon, as it does while a partition gets another leader.
template <class Attempt>
rd_kafka_resp_err_t retry(Attempt attempt) {
  for (std::optional<Instant> until;; std::this_thread::sleep_for(kRetryWait)) {
    const rd_kafka_resp_err_t error = attempt();
    const Instant now = std::chrono::steady_clock::now();
    until = until.value_or(now + kPassingTrouble);
    if (error == RD_KAFKA_RESP_ERR_NO_ERROR || error == RD_KAFKA_RESP_ERR__TIMED_OUT ||
        now >= *until)
      return error;
  }
}

struct Metadata {
  rd_kafka_resp_err_t error = RD_KAFKA_RESP_ERR_NO_ERROR;
  Owned<const rd_kafka_metadata_t> told{nullptr, rd_kafka_metadata_destroy};
  TopicIds ids;
};

/// One that the bridge cannot do without, and so need not mind waiting for.
int32_t needed_broker(const rd_kafka_metadata_t& told) {
  for (const auto& topic : std::span(told.topics, told.topic_cnt)) {
    if (topic.partition_cnt > 0 && topic.partitions->leader >= 0) return topic.partitions->leader;
  }
  return told.broker_cnt > 0 ? told.brokers->id : -1;
}

/// It tells of every topic that has a handle. A topic's own error is left to the caller.
Metadata ask_metadata(rd_kafka_t* client, const std::vector<std::string>& topics) {
  Metadata found;
  found.error = retry([&] {
    const rd_kafka_metadata_t* told = nullptr;
    const auto error = rd_kafka_metadata(client, 0, nullptr, &told, kAnswerLimitMs);
    found.told.reset(told);
    const auto has_error = [](const auto& topic) {
      return topic.err != RD_KAFKA_RESP_ERR_NO_ERROR;
    };
    if (error != RD_KAFKA_RESP_ERR_NO_ERROR ||
        std::ranges::any_of(std::span(told->topics, told->topic_cnt), has_error)) {
      return error;
    }
    return ask_topic_ids(client, topics, needed_broker(*told), kAnswerLimitMs, found.ids);
  });
  return found;
}

rd_kafka_resp_err_t ask_offsets(rd_kafka_t* client, const std::vector<Partition>& partitions,
                                int64_t which, std::vector<int64_t>& found) {
  const Owned<rd_kafka_topic_partition_list_t> list(
      rd_kafka_topic_partition_list_new(static_cast<int>(partitions.size())),
      rd_kafka_topic_partition_list_destroy);
  for (const auto& [name, number] : partitions) {
    rd_kafka_topic_partition_list_add(list.get(), name.c_str(), number)->offset = which;
  }
  auto error = rd_kafka_offsets_for_times(client, list.get(), kAnswerLimitMs);
  found.clear();
  for (const auto& [name, number] : partitions) {
    const auto* answer = rd_kafka_topic_partition_list_find(list.get(), name.c_str(), number);
    if (error == RD_KAFKA_RESP_ERR_NO_ERROR) error = answer->err;
    if (error == RD_KAFKA_RESP_ERR_NO_ERROR && answer->offset < 0)
      error = RD_KAFKA_RESP_ERR__PARTIAL;
    found.push_back(answer->offset);
  }
  return error;
}

/// Whether the offset that was asked for is no longer in the partition.
bool is_gone(rd_kafka_resp_err_t error) {
  // The header of librdkafka 2.0 has no name for it.
  constexpr int kLogTruncation = -139;
  return error == RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET ||
         error == RD_KAFKA_RESP_ERR_OFFSET_OUT_OF_RANGE ||
         static_cast<int>(error) == kLogTruncation;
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

struct Consumer::Client {
  Reachable up;
  Owned<rd_kafka_t> handle{nullptr, rd_kafka_destroy};
  std::map<std::string, Owned<rd_kafka_topic_t>> topics;
};

Consumer::Consumer(const Properties& properties, std::function<bool()> keep_waiting)
    : client_(std::make_shared<Client>()), keep_waiting_(std::move(keep_waiting)) {
  Properties defaults{{"fetch.wait.max.ms", "10"},
                      {"fetch.error.backoff.ms", "100"},
                      {"max.partition.fetch.bytes", "8388608"},
                      {"queued.max.messages.kbytes", "131072"},
                      {"check.crcs", "true"}};
  // A full queue otherwise stops fetching for a second, and holds less than that of the full rate.
  constexpr int kFirstWithQueueBackoff = 0x020200ff;
  if (rd_kafka_version() >= kFirstWithQueueBackoff) defaults["fetch.queue.backoff.ms"] = "10";
  // It connects to every broker, so as to know when all are down.
  auto conf = configure(defaults, properties,
                        {{"auto.offset.reset", "error"},
                         {"enable.auto.commit", "false"},
                         {"enable.auto.offset.store", "false"},
                         {"enable.partition.eof", "true"},
                         {"enable.sparse.connections", "false"},
                         {"isolation.level", "read_committed"},
                         {"statistics.interval.ms", "250"}});
  rd_kafka_conf_set_opaque(conf.get(), &client_->up);
  rd_kafka_conf_set_stats_cb(conf.get(), note_reachable);
  client_->handle = open(RD_KAFKA_CONSUMER, std::move(conf));
}

/// librdkafka can wait for ever here once a topic has gone missing, so nothing waits for it.
Consumer::~Consumer() {
  std::thread([client = std::move(client_), started = std::move(started_)]() mutable {
    for (Fetch& fetch : started) {
      fetch.kept.reset();
      rd_kafka_consume_stop(client->topics.at(fetch.partition.topic).get(), fetch.partition.number);
    }
  }).detach();
}

bool Consumer::is_worth_waiting(Instant since) {
  // This serves the statistics, and the errors that would otherwise pile up.
  rd_kafka_poll(client_->handle.get(), 0);
  const Duration waited = std::chrono::steady_clock::now() - since;
  if (waited < kPassingTrouble) return true;
  const bool are_down = client_->up && client_->up->empty();
  trouble_ = are_down ? "no broker is connected" : "the brokers are slow to answer";
  return keep_waiting_() && !are_down;
}

template <class Request>
std::optional<std::invoke_result_t<Request, rd_kafka_t*>> Consumer::ask(Request request) {
  std::packaged_task<std::invoke_result_t<Request, rd_kafka_t*>(rd_kafka_t*)> task(
      std::move(request));
  auto answer = task.get_future();
  std::thread([client = client_, task = std::move(task)]() mutable {
    task(client->handle.get());
  }).detach();
  for (const Instant since = std::chrono::steady_clock::now(); is_worth_waiting(since);) {
    if (answer.wait_for(kLookAgainWait) == std::future_status::ready) return answer.get();
  }
  return std::nullopt;
}

rd_kafka_topic_t* Consumer::topic(const std::string& name) {
  auto& topics = client_->topics;
  if (const auto known = topics.find(name); known != topics.end()) return known->second.get();
  rd_kafka_topic_t* made = rd_kafka_topic_new(client_->handle.get(), name.c_str(), nullptr);
  if (made == nullptr) throw Error("'{}' cannot name a topic", name);
  topics.emplace(name, Owned<rd_kafka_topic_t>(made, rd_kafka_topic_destroy));
  return made;
}

std::optional<Consumer::Layout> Consumer::layout(const std::map<std::string, TopicUse>& topics,
                                                 bool must_exist) {
  std::vector<std::string> names;
  for (const auto& [name, use] : topics) topic(names.emplace_back(name));
  const auto answer = ask([names](rd_kafka_t* client) { return ask_metadata(client, names); });
  if (!answer) return std::nullopt;
  trouble_ = rd_kafka_err2str(answer->error);
  if (answer->error != RD_KAFKA_RESP_ERR_NO_ERROR) return std::nullopt;
  for (const auto& [name, id] : answer->ids) {
    if (!started_ids_.contains(name) || started_ids_.at(name) == id) continue;
    trouble_ = fmt::format("the topic '{}' has been recreated", name);
    disturbed_ = true;
    return std::nullopt;
  }
  broker_ = needed_broker(*answer->told);
  const std::span told(answer->told->topics, answer->told->topic_cnt);
  Layout layout{.ids = answer->ids};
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
    for (int32_t number = 0; number < found->partition_cnt; ++number)
      layout.partitions.push_back({name, number});
  }
  return layout;
}

std::optional<std::vector<int64_t>> Consumer::offsets(const std::vector<Partition>& partitions,
                                                      int64_t which) {
  const auto answer = ask([partitions, which](rd_kafka_t* client) {
    std::vector<int64_t> found;
    const auto error = retry([&] { return ask_offsets(client, partitions, which, found); });
    return std::pair(error, found);
  });
  if (!answer) return std::nullopt;
  trouble_ = rd_kafka_err2str(answer->first);
  return answer->first == RD_KAFKA_RESP_ERR_NO_ERROR ? std::optional(answer->second) : std::nullopt;
}

std::optional<bool> Consumer::is_compacted(const std::string& topic) {
  const Instant now = std::chrono::steady_clock::now();
  if (!policies_.contains(topic) || now - policies_[topic].asked_at > kPolicyLifetime) {
    const auto answer = ask([topic, broker = broker_](rd_kafka_t* client) {
      return ask_if_compacted(client, topic, broker, kAnswerLimitMs);
    });
    policies_[topic] = {answer.value_or(std::nullopt), now};
  }
  return policies_[topic].is_compacted;
}

std::optional<std::vector<int64_t>> Consumer::beginnings(const std::vector<Partition>& partitions) {
  return offsets(partitions, RD_KAFKA_OFFSET_BEGINNING);
}

std::optional<std::vector<int64_t>> Consumer::ends(const std::vector<Partition>& partitions) {
  return offsets(partitions, RD_KAFKA_OFFSET_END);
}

void Consumer::start(const std::vector<Place>& places) {
  for (const Place& place : places) {
    Fetch fetch{place.partition, place.first_to_read(), place.looked_back_end};
    begin(fetch);
    started_.push_back(std::move(fetch));
    if (!place.topic_id.empty()) started_ids_[place.partition.topic] = place.topic_id;
  }
}

void Consumer::begin(const Fetch& fetch) {
  const auto& [name, number] = fetch.partition;
  if (rd_kafka_consume_start(topic(name), number, fetch.next) == 0) return;
  throw Error("partition {} of '{}' cannot be read: {}", number, name,
              rd_kafka_err2str(rd_kafka_last_error()));
}

void Consumer::begin_anew(Fetch& fetch) {
  fetch.may_be_halted = false;
  rd_kafka_consume_stop(topic(fetch.partition.topic), fetch.partition.number);
  begin(fetch);
}

std::optional<Consumer::Message> Consumer::read(size_t place, Duration limit) {
  Fetch& fetch = started_[place];
  if (fetch.kept) return std::exchange(fetch.kept, std::nullopt);
  const auto& [name, number] = fetch.partition;
  Owned<rd_kafka_message_t> raw(rd_kafka_consume(topic(name), number, to_ms(limit)),
                                rd_kafka_message_destroy);
  if (!raw && fetch.may_be_halted) begin_anew(fetch);
  if (!raw) return std::nullopt;
  Message message{.offset = raw->offset};
  if (raw->err == RD_KAFKA_RESP_ERR__PARTITION_EOF) {
    fetch = {fetch.partition, std::max(fetch.next, raw->offset), fetch.looked_back_end};
    return message;
  }
  if (raw->err == RD_KAFKA_RESP_ERR__BAD_MSG)
    return pass_damage(fetch, rd_kafka_message_errstr(raw.get()));
  if (fetch.in_damage && is_gone(raw->err) && raw->offset != fetch.next) {
    // An earlier fetch took that offset from the misread bytes.
    fetch.may_be_halted = true;
    return std::nullopt;
  }
  if (is_missing(raw->err) || is_gone(raw->err)) {
    spdlog::warn("Partition {} of '{}' has no offset {}: {}.", number, name, raw->offset,
                 rd_kafka_message_errstr(raw.get()));
    disturbed_ = true;
    return std::nullopt;
  }
  if (raw->err != RD_KAFKA_RESP_ERR_NO_ERROR) {
    // librdkafka may skip the messages that an error is about, so reading on could lose them.
    throw Error("partition {} of '{}' cannot be read at offset {}: {}", number, name, raw->offset,
                rd_kafka_message_errstr(raw.get()));
  }
  constexpr int64_t kLatestMs = Duration::max() / 2ms;
  const int64_t written_ms = rd_kafka_message_timestamp(raw.get(), nullptr);
  message.written_ns = Duration(1ms * std::clamp<int64_t>(written_ms, 0, kLatestMs)).count();
  message.value = {static_cast<const uint8_t*>(raw->payload), raw->len};
  message.owner = std::move(raw);
  const bool compacted = follows_compaction(fetch, *message.owner);
  const int64_t expected = fetch.next;
  fetch = {fetch.partition, message.next(), fetch.looked_back_end};
  if (!compacted) return message;
  fetch.kept = std::move(message);
  return Message{.offset = expected, .lost = "compaction may have removed them"};
}

std::optional<Consumer::Message> Consumer::await(size_t place) {
  const Instant since = std::chrono::steady_clock::now();
  while (!disturbed_ && is_worth_waiting(since) &&
         std::chrono::steady_clock::now() - since < 1ms * kAnswerLimitMs) {
    if (auto message = read(place, kLookAgainWait)) return message;
  }
  return std::nullopt;
}

/// librdkafka does not say how many offsets a damaged batch has, and misreads the bytes behind it.
/// So the fetch begins anew, one offset further each time that the same error comes first.
std::optional<Consumer::Message> Consumer::pass_damage(Fetch& fetch, const std::string& cause) {
  const int64_t offset = fetch.next++;
  begin_anew(fetch);
  if (std::exchange(fetch.in_damage, true)) return std::nullopt;
  return Message{.offset = offset, .lost = "a batch is damaged: " + cause};
}

/// Transactions also leave offsets without messages. But every message of a compacted topic has a
/// key.
bool Consumer::follows_compaction(const Fetch& fetch, const rd_kafka_message_t& message) {
  return message.offset > std::max(fetch.next, fetch.looked_back_end) && !fetch.in_damage &&
         message.key != nullptr && is_compacted(fetch.partition.topic).value_or(true);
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
