#pragma once

// What librdkafka's admin interface tells of topics. Each call asks the stated broker, unless that
// is negative, and waits for it.

#include <librdkafka/rdkafka.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace halvard::kafka {

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

/// By name. A topic that is recreated gets another id.
using TopicIds = std::map<std::string, std::string>;

/// There are no ids before Kafka 2.8 and librdkafka 2.3, which is no error.
rd_kafka_resp_err_t ask_topic_ids(rd_kafka_t* client, const std::vector<std::string>& topics,
                                  int32_t broker, int limit_ms, TopicIds& ids);

/// Whether its `cleanup.policy` has `compact`. Nothing if the brokers do not say, as to a client
/// that may not describe its configuration.
std::optional<bool> ask_if_compacted(rd_kafka_t* client, const std::string& topic, int32_t broker,
                                     int limit_ms);

}  // namespace halvard::kafka
