#pragma once

#include <functional>
#include <vector>

#include "runtime/env.hpp"
#include "storage/log/messages.hpp"

namespace halvard::log {

class Peer;

/// Gathers what a process's writers append at about the same time, so that each log node gets it in
/// one message, syncs it once and answers it at once. A round ends when every stream that is
/// expected has an entry in it, or its time is up. So a slow stream holds no other for long, and a
/// stream that is alone waits for nothing.
class Round {
 public:
  /// A message grows to about this size, unless it has only one entry.
  static constexpr size_t kMessageBytes = size_t{512} << 10;

  /// One stream's part in the rounds.
  class Seat {
   public:
    /// `on_end` is called when a round ends that it has joined.
    Seat(Round& round, std::function<void()> on_end);
    ~Seat() { std::erase(round_.seats_, this); }
    Seat(const Seat&) = delete;
    Seat& operator=(const Seat&) = delete;

    /// A frame may be waiting for an `urgent` entry.
    void join(bool urgent);

   private:
    friend class Round;

    Round& round_;
    std::function<void()> on_end_;
    bool joined_ = false;
    std::optional<Instant> joined_at_;
  };

  explicit Round(Env& env) : env_(env) {}

  /// At a round's end it shares a message with the other streams' runs. Otherwise it goes at once.
  void send(Peer& peer, Run run, size_t bytes);

 private:
  struct Outgoing {
    Peer* peer = nullptr;
    Append message;
    size_t bytes = 0;
  };

  bool expects_more(Instant now) const;
  void end_within(Duration limit, Instant now);
  void end();

  Env& env_;
  std::vector<Seat*> seats_;
  Pending ending_;
  Instant ends_at_;
  /// Present while a round ends.
  std::optional<std::vector<Outgoing>> outgoing_;
};

}  // namespace halvard::log
