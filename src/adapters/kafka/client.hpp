#pragma once

// The bridge's use of librdkafka.

#include <librdkafka/rdkafka.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/cursor.hpp"

namespace halvard::kafka {

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

/// Throws `Error` if these ask for a way of signing in that this librdkafka gets wrong.
void check_scram(const Properties& properties);

/// The ids of the brokers that are connected, once that is known.
using Reachable = std::optional<std::set<int32_t>>;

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

  struct Layout {
    /// Sorted.
    std::vector<Partition> partitions;
    /// For each, whether an in-sync replica is down. Its end then stands still until Kafka notices.
    std::vector<bool> stalled;
  };

  // These three return nothing if the brokers do not answer, and `trouble` then says why.

  /// With `must_exist`, it throws `Error` if a topic does not exist or may not be read.
  std::optional<Layout> layout(const std::map<std::string, TopicUse>& topics, bool must_exist);
  std::optional<std::vector<int64_t>> beginnings(const std::vector<Partition>& partitions);
  std::optional<std::vector<int64_t>> ends(const std::vector<Partition>& partitions);
  const std::string& trouble() const { return trouble_; }

  /// Starts to fetch each place from its first needed offset. Call it once.
  void start(const std::vector<Place>& places);
  bool started() const { return !started_.empty(); }
  /// Returns nothing if `limit` comes first, or if the partition or the offset is no longer there.
  /// Throws `Error` if it cannot be read for another reason.
  std::optional<Message> read(size_t place, Duration limit);
  /// Whether one was no longer there, so that a new consumer must take over.
  bool disturbed() const { return disturbed_; }

 private:
  std::optional<std::vector<int64_t>> offsets(const std::vector<Partition>& partitions,
                                              int64_t which);
  rd_kafka_topic_t* topic(const std::string& name);

  std::shared_ptr<Reachable> reachable_ = std::make_shared<Reachable>();
  Owned<rd_kafka_t> client_;
  std::map<std::string, Owned<rd_kafka_topic_t>> topics_;
  std::vector<Partition> started_;
  std::string trouble_;
  bool disturbed_ = false;
};

/// Writes messages in order and without duplicates.
class Producer {
 public:
  explicit Producer(const Properties& properties);

  /// Returns false, having sent nothing, while the queue is full.
  [[nodiscard]] bool send(const std::string& topic, std::span<const uint8_t> value,
                          int32_t partition = 0);
  /// Returns whether nothing is still to be delivered after `limit`.
  [[nodiscard]] bool flush(Duration limit);
  /// Why a message was not delivered, if one was not since the last call.
  std::optional<std::string> take_failure();
  /// Whether it can deliver nothing more.
  bool broken() const { return rd_kafka_fatal_error(client_.get(), nullptr, 0) != 0; }

 private:
  /// The first failure to deliver.
  rd_kafka_resp_err_t failure_ = RD_KAFKA_RESP_ERR_NO_ERROR;
  Owned<rd_kafka_t> client_;
};

}  // namespace halvard::kafka
