#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>

#include "storage/log/messages.hpp"
#include "storage/log/replica.hpp"

namespace halvard::log {

/// What a `ReaderService` serves from: a log node, or an archive.
class ServedStreams {
 public:
  virtual ~ServedStreams() = default;

  virtual Env& env() = 0;
  virtual store::Store& store() = 0;
  /// Stays valid for as long as the `ServedStreams` lives. A stream that is not known is empty.
  virtual const Replica& replica(const std::string& stream) = 0;
  virtual Pong status() const = 0;
  /// An archive keeps each stream under one epoch, and sends on a reader that reaches its end.
  virtual bool is_archive() const = 0;
  /// Whether an archive may yet get old entries of the stream that it does not show now.
  virtual bool filling(const std::string& /*stream*/) const { return false; }

  /// Has `advance` call `callback` for as long as the result lives.
  std::shared_ptr<void> follow(const std::string& stream, std::function<void()> callback);
  /// The stream's commit point, release point or chain has changed.
  void advance(const std::string& stream) const;
  size_t followers() const { return followers_.size(); }

  uint64_t bytes_served = 0;

 private:
  std::multimap<std::string, std::function<void()>> followers_;
};

/// Serves the readers at the other end of one link. Its `ServedStreams` outlives it.
class ReaderService {
 public:
  ReaderService(ServedStreams& served_streams, std::unique_ptr<Link> link);
  ReaderService(const ReaderService&) = delete;
  ReaderService& operator=(const ReaderService&) = delete;

  Link& link() { return *link_; }

  /// Returns false if the message is not one of a reader's, or is malformed or past a limit.
  [[nodiscard]] bool handle(const Message& message);

 private:
  struct Subscription {
    /// `from` and `seek` follow the reader along.
    Subscribe request;
    const Replica* replica = nullptr;
    /// The entries before this are no longer held back.
    Offset due;
    /// The replica's `received_bytes` when `due` last moved.
    uint64_t due_at_bytes = 0;
    /// For a commit point that no other message has carried.
    Pending late_notice;
    /// For an entry that is expected of the writer, which may never send it.
    Pending giving_up;
    /// What it was last told: `due`, the commit point within that, and the replica's `moves`.
    Offset noticed_due;
    Offset noticed_end;
    std::optional<uint64_t> noticed_moves;
    /// Its reads and its credit are halved so many times. Each credit that it gives undoes one.
    uint32_t halvings = 0;
    size_t bytes_since_credit = 0;
    uint32_t credits_awaited = 0;
    /// Batches of copies that may go before the next one asks for credit.
    uint32_t free_copies = 0;
    Pending read;
    std::shared_ptr<void> following;
  };

  /// Null unless that turn is the present one.
  Subscription* serving(uint64_t id, uint64_t turn);
  bool subscribe(Subscribe request);
  static Offset ready_end(const Subscription& subscription);
  void review(Subscription& subscription);
  void review_on_beat(Duration beat);
  void pump(Subscription& subscription);
  /// Whether its next entry is still on its way from the writer.
  bool is_coming(const Subscription& subscription) const;
  /// If the link has none, the subscription waits its turn.
  bool has_room(Subscription& subscription);
  void resume();
  bool serve_next(Subscription& subscription);
  void send_batch(Subscription& subscription, std::vector<Entry> entries);
  void locate(const Replica& replica, Offset offset, Batch& batch);
  /// `deleted` is the entry that stands for the next one, if there is such.
  void send_missing(Subscription& subscription, const std::optional<Entry>& deleted = {});
  /// Sends the due entries from `from` on, if they are small and at hand. Returns whether it did.
  bool send_copies(Subscription& subscription, Offset from);
  void notify(Subscription& subscription, size_t coming_bytes = 0);
  /// Fills in how far the stream has come, in a `Notice` or a `Batch`.
  template <class T>
  void send_with_progress(Subscription& subscription, T message);
  bool fetch(const Fetch& request);

  ServedStreams& served_streams_;
  std::unique_ptr<Link> link_;
  std::map<uint64_t, Subscription> subscriptions_;
  /// The subscriptions that wait for the link, oldest first.
  std::deque<uint64_t> held_up_;
  std::list<Pending> fetches_;
  Instant opened_at_ = served_streams_.env().now();
  /// By their length.
  std::map<Duration, Pending> beats_;
};

}  // namespace halvard::log
