#pragma once

// The bridge's use of librdkafka.

#include <librdkafka/rdkafka.h>

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "kafka/config.hpp"
#include "kafka/cursor.hpp"

namespace halvard::kafka {

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

/// Reads partitions at stated offsets, each from a queue of its own. It joins no consumer group, so
/// no partition is ever taken from it or left unassigned.
class Consumer {
 public:
  struct Message {
    Owned<rd_kafka_message_t> owner{nullptr, rd_kafka_message_destroy};
    /// With no owner, the partition has no message before this offset.
    int64_t offset = 0;
    int64_t written_ns = 0;
    std::span<const uint8_t> value;
  };

  /// Throws `Error` if a property is wrong.
  explicit Consumer(const Properties& properties);
  ~Consumer();
  Consumer(const Consumer&) = delete;
  Consumer& operator=(const Consumer&) = delete;

  // These three return nothing if the brokers do not answer, and `trouble` then says why.

  /// Sorted. Throws `Error` if a topic does not exist or may not be read.
  std::optional<std::vector<Partition>> partitions(const std::map<std::string, TopicUse>& topics);
  std::optional<std::vector<int64_t>> beginnings(const std::vector<Partition>& partitions);
  std::optional<std::vector<int64_t>> ends(const std::vector<Partition>& partitions);
  const std::string& trouble() const { return trouble_; }

  /// Starts to fetch each place from its first needed offset. Call it once.
  void start(const std::vector<Place>& places);
  /// Returns nothing if `limit` comes first. Throws `Error` if the offset is no longer there.
  std::optional<Message> read(size_t place, Duration limit);

 private:
  std::optional<std::vector<int64_t>> offsets(const std::vector<Partition>& partitions,
                                              int64_t which);
  rd_kafka_topic_t* topic(const std::string& name);

  Owned<rd_kafka_t> client_;
  std::map<std::string, Owned<rd_kafka_topic_t>> topics_;
  std::vector<Partition> started_;
  std::string trouble_;
};

/// Writes messages in order and without duplicates.
class Producer {
 public:
  explicit Producer(const Properties& properties);

  /// Returns false, having sent nothing, while the queue is full.
  /// Throws `Error` if this message or an earlier one cannot be delivered.
  [[nodiscard]] bool send(const std::string& topic, std::span<const uint8_t> value,
                          int32_t partition = 0);
  /// Returns whether everything was delivered within `limit`.
  [[nodiscard]] bool flush(Duration limit);

 private:
  void check() const;

  /// The first failure to deliver.
  rd_kafka_resp_err_t failure_ = RD_KAFKA_RESP_ERR_NO_ERROR;
  Owned<rd_kafka_t> client_;
};

}  // namespace halvard::kafka
