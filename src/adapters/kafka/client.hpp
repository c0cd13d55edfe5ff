#pragma once

// The bridge's use of librdkafka.

#include <librdkafka/rdkafka.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/cursor.hpp"
#include "adapters/kafka/topic_facts.hpp"

namespace halvard::kafka {

/// Throws `Error` if these ask for a way of signing in that this librdkafka gets wrong.
void check_scram(const Properties& properties);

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
    /// If set, why the messages from this offset up to the next that is read are gone. It then has
    /// no owner, and uses its offset up.
    std::optional<std::string> lost;

    /// Where reading goes on.
    int64_t next() const { return offset + (owner || lost ? 1 : 0); }
  };

  /// Throws `Error` if a property is wrong. While an answer is slow to come, it asks `keep_waiting`
  /// now and then, which may throw.
  explicit Consumer(
      const Properties& properties, std::function<bool()> keep_waiting = [] { return true; });
  ~Consumer();
  Consumer(const Consumer&) = delete;
  Consumer& operator=(const Consumer&) = delete;

  struct Layout {
    /// Sorted.
    std::vector<Partition> partitions;
    TopicIds ids;
  };

  // These three return nothing if the brokers are down or do not answer within a minute, or if an
  // error outlasts a change of leaders. `trouble` then says why.

  /// With `must_exist`, it throws `Error` if a topic does not exist or may not be read. It returns
  /// nothing for a topic that has another id than when it was started.
  std::optional<Layout> layout(const std::map<std::string, TopicUse>& topics, bool must_exist);
  std::optional<std::vector<int64_t>> beginnings(const std::vector<Partition>& partitions);
  std::optional<std::vector<int64_t>> ends(const std::vector<Partition>& partitions);
  const std::string& trouble() const { return trouble_; }
  /// Nothing if the brokers do not say.
  std::optional<bool> is_compacted(const std::string& topic);

  /// Starts to fetch each place from its first needed offset. Call it once.
  void start(const std::vector<Place>& places);
  bool started() const { return !started_.empty(); }
  /// Returns nothing if `limit` comes first, or if the partition or the offset is no longer there.
  /// Throws `Error` if it cannot be read for another reason.
  std::optional<Message> read(size_t place, Duration limit);
  /// The same, but it waits for as long as for an answer.
  std::optional<Message> await(size_t place);
  /// Whether one was no longer there, so that a new consumer must take over.
  bool disturbed() const { return disturbed_; }

 private:
  /// It outlives the consumer while a request is under way.
  struct Client;
  /// A partition that is being fetched.
  struct Fetch {
    Partition partition;
    /// Every offset before this has been told of.
    int64_t next = 0;
    /// Only the state that earlier messages left is wanted, and compaction keeps that.
    int64_t looked_back_end = 0;
    /// Nothing has been read since a damaged batch.
    bool in_damage = false;
    /// An error about that batch has come late, and may have halted the fetch that was begun since.
    bool may_be_halted = false;
    /// It follows a loss that has just been told of.
    std::optional<Message> kept;
  };
  struct Policy {
    std::optional<bool> is_compacted;
    Instant asked_at;
  };

  /// Makes the request on a thread of its own, so that it can be left. Nothing if it is.
  template <class Request>
  std::optional<std::invoke_result_t<Request, rd_kafka_t*>> ask(Request request);
  bool is_worth_waiting(Instant since);
  std::optional<std::vector<int64_t>> offsets(const std::vector<Partition>& partitions,
                                              int64_t which);
  rd_kafka_topic_t* topic(const std::string& name);
  void begin(const Fetch& fetch);
  void begin_anew(Fetch& fetch);
  std::optional<Message> pass_damage(Fetch& fetch, const std::string& cause);
  bool follows_compaction(const Fetch& fetch, const rd_kafka_message_t& message);

  std::shared_ptr<Client> client_;
  std::function<bool()> keep_waiting_;
  std::vector<Fetch> started_;
  TopicIds started_ids_;
  /// The one that is asked about topics.
  int32_t broker_ = -1;
  std::map<std::string, Policy> policies_;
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
