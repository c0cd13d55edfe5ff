#pragma once

#include <functional>
#include <map>
#include <memory>

#include "runtime/durations.hpp"
#include "runtime/env.hpp"
#include "storage/pieces/messages.hpp"

namespace halvard::pieces {

/// A process's links to hosts of pieces, each made when it is first needed and then kept.
class Links {
 public:
  /// How often a host says that it is alive, on a link where bytes are coming.
  static constexpr Duration kAliveInterval = 2 * kReviewInterval;
  /// A link that has been sent something is given up when it has missed that six times. That only
  /// finds dead connections: late work goes to another host long before.
  static constexpr Duration kSilenceLimit = 6 * kAliveInterval;

  struct Events {
    /// The first message of each link.
    std::function<Packet()> greeting = [] { return Packet::of(Greet{}); };
    /// Returns false if the message is not understood, which closes the link.
    std::function<bool(const Address&, const Message&)> on_message =
        [](const Address&, const Message&) { return false; };
    /// The host has gone down, or come back. What it had not answered by then is lost.
    std::function<void(const Address&)> on_change = [](const Address&) {};
  };

  Links(Env& env, Events events) : env_(env), events_(std::move(events)) {}

  void dial(const Address& host) { find(host); }
  /// False from the loss of a link until the host answers on another.
  bool up(const Address& host) const;
  size_t backlog_bytes(const Address& host) const;
  /// Does nothing unless the host is up.
  void send(const Address& host, Packet packet);

 private:
  struct Host {
    std::unique_ptr<Link> link;
    /// Links that were lost since it last answered.
    uint32_t losses = 0;
    /// For the next dial while there is no link, and otherwise for silence.
    Pending timer;
  };

  Host& find(const Address& address);
  void connect(const Address& address, Host& host);
  void await_bytes(const Address& address, Host& host);
  void lose(const Address& address, Host& host);

  Env& env_;
  Events events_;
  std::map<Address, Host> hosts_;
};

}  // namespace halvard::pieces
