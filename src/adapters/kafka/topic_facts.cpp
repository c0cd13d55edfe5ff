#include "adapters/kafka/topic_facts.hpp"

#include <span>
#include <string_view>

// The bridge may be linked with a later librdkafka than the header's. If not, these are null.
#if RD_KAFKA_VERSION < 0x020300ff
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
struct rd_kafka_TopicCollection_t;
struct rd_kafka_TopicDescription_t;
struct rd_kafka_Uuid_t;
[[gnu::weak]] rd_kafka_TopicCollection_t* rd_kafka_TopicCollection_of_topic_names(const char**,
                                                                                  size_t);
[[gnu::weak]] void rd_kafka_TopicCollection_destroy(rd_kafka_TopicCollection_t*);
[[gnu::weak]] void rd_kafka_DescribeTopics(rd_kafka_t*, const rd_kafka_TopicCollection_t*,
                                           const rd_kafka_AdminOptions_t*, rd_kafka_queue_t*);
[[gnu::weak]] const rd_kafka_TopicDescription_t** rd_kafka_DescribeTopics_result_topics(
    const rd_kafka_event_t*, size_t*);
[[gnu::weak]] const char* rd_kafka_TopicDescription_name(const rd_kafka_TopicDescription_t*);
[[gnu::weak]] const rd_kafka_error_t* rd_kafka_TopicDescription_error(
    const rd_kafka_TopicDescription_t*);
[[gnu::weak]] const rd_kafka_Uuid_t* rd_kafka_TopicDescription_topic_id(
    const rd_kafka_TopicDescription_t*);
[[gnu::weak]] const char* rd_kafka_Uuid_base64str(const rd_kafka_Uuid_t*);
}
// NOLINTEND(readability-identifier-naming)
#endif

namespace halvard::kafka {
namespace {

/// One request, and the queue that its answer comes to.
class AdminRequest {
 public:
  AdminRequest(rd_kafka_t* client, int32_t broker, int limit_ms)
      : queue_(rd_kafka_queue_new(client), rd_kafka_queue_destroy),
        options_(rd_kafka_AdminOptions_new(client, RD_KAFKA_ADMIN_OP_ANY),
                 rd_kafka_AdminOptions_destroy) {
    rd_kafka_AdminOptions_set_request_timeout(options(), limit_ms, nullptr, 0);
    // By default it would wait for the controller, which may be down.
    if (broker >= 0) rd_kafka_AdminOptions_set_broker(options(), broker, nullptr, 0);
  }

  rd_kafka_queue_t* queue() const { return queue_.get(); }
  rd_kafka_AdminOptions_t* options() const { return options_.get(); }
  /// librdkafka always gives one, if only to say that the time is up.
  Owned<rd_kafka_event_t> answer() const {
    return {rd_kafka_queue_poll(queue(), -1), rd_kafka_event_destroy};
  }

 private:
  Owned<rd_kafka_queue_t> queue_;
  Owned<rd_kafka_AdminOptions_t> options_;
};

}  // namespace

rd_kafka_resp_err_t ask_topic_ids(rd_kafka_t* client, const std::vector<std::string>& topics,
                                  int32_t broker, int limit_ms, TopicIds& ids) {
  constexpr int kFirstWithIds = 0x020300ff;
  if (rd_kafka_version() < kFirstWithIds) return RD_KAFKA_RESP_ERR_NO_ERROR;
  std::vector<const char*> names;
  names.reserve(topics.size());
  for (const std::string& topic : topics) names.push_back(topic.c_str());
  const Owned<rd_kafka_TopicCollection_t> asked(
      rd_kafka_TopicCollection_of_topic_names(names.data(), names.size()),
      rd_kafka_TopicCollection_destroy);
  const AdminRequest request(client, broker, limit_ms);
  rd_kafka_DescribeTopics(client, asked.get(), request.options(), request.queue());
  const auto answer = request.answer();
  if (const auto error = rd_kafka_event_error(answer.get())) return error;
  size_t count = 0;
  const auto* const* told = rd_kafka_DescribeTopics_result_topics(answer.get(), &count);
  for (const auto* topic : std::span(told, count)) {
    if (const auto error = rd_kafka_error_code(rd_kafka_TopicDescription_error(topic)))
      return error;
    const std::string id = rd_kafka_Uuid_base64str(rd_kafka_TopicDescription_topic_id(topic));
    // That is all zeros in base 64.
    if (id.find_first_not_of('A') != std::string::npos)
      ids[rd_kafka_TopicDescription_name(topic)] = id;
  }
  return RD_KAFKA_RESP_ERR_NO_ERROR;
}

std::optional<bool> ask_if_compacted(rd_kafka_t* client, const std::string& topic, int32_t broker,
                                     int limit_ms) {
  const Owned<rd_kafka_ConfigResource_t> resource(
      rd_kafka_ConfigResource_new(RD_KAFKA_RESOURCE_TOPIC, topic.c_str()),
      rd_kafka_ConfigResource_destroy);
  rd_kafka_ConfigResource_t* asked = resource.get();
  const AdminRequest request(client, broker, limit_ms);
  rd_kafka_DescribeConfigs(client, &asked, 1, request.options(), request.queue());
  const auto answer = request.answer();
  if (rd_kafka_event_error(answer.get()) != RD_KAFKA_RESP_ERR_NO_ERROR) return std::nullopt;
  size_t count = 0;
  const auto* const* told = rd_kafka_DescribeConfigs_result_resources(answer.get(), &count);
  if (count != 1) return std::nullopt;
  const auto* const* entries = rd_kafka_ConfigResource_configs(*told, &count);
  for (const auto* entry : std::span(entries, count)) {
    const char* value = rd_kafka_ConfigEntry_value(entry);
    if (value != nullptr && std::string_view(rd_kafka_ConfigEntry_name(entry)) == "cleanup.policy")
      return std::string_view(value).find("compact") != std::string_view::npos;
  }
  return std::nullopt;
}

}  // namespace halvard::kafka
