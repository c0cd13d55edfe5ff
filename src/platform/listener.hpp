#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>

#include "platform/connection.hpp"
#include "platform/network.hpp"

namespace halvard::shell {

/// Accepts connections, and lets a peer through once it has proved who it is. Outsiders are held to
/// their own protocols and limits, and are shut out when their token is revoked.
class Listener {
 public:
  /// Throws `Error` if the route's socket or port cannot be had.
  Listener(Loop& loop, TlsContexts& tls, Address own, const Route& route, Identify identify);
  ~Listener();
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

  std::function<void(std::unique_ptr<Link>)> accept;
  /// The requests that are answered here, and never reach the role.
  std::map<MessageType, std::function<Packet(const Message&)>> answers;
  /// While this is null, only members get in.
  const Access* access = nullptr;

 private:
  struct Port {
    std::shared_ptr<Channel> ready;
    int socket = -1;
    bool tls = false;
    Pending retry;
  };
  /// A peer that has not greeted yet.
  struct Stranger {
    std::shared_ptr<Channel> channel;
    std::shared_ptr<Connection> connection;
    Pending deadline;
  };
  struct Outsider {
    std::string token;
    std::weak_ptr<Connection> connection;
    std::shared_ptr<Inbox::Room> room;
  };

  void add_port(Descriptor socket, bool tls);
  void accept_from(Port& port);
  void meet(Descriptor socket, bool tls);
  void await_greeting(uint64_t id);
  void dismiss(uint64_t id);
  void greet(uint64_t id, const Message& message);
  std::string admit(const Hello& hello, Stranger& stranger);
  bool screen(Connection& connection, const Message& message) const;
  void recheck_tokens();

  Loop& loop_;
  TlsContexts& tls_;
  Address own_;
  Identify identify_;
  std::list<Port> ports_;
  uint64_t next_id_ = 0;
  std::map<uint64_t, Stranger> strangers_;
  std::vector<Outsider> outsiders_;
  /// The links of a process whose role accepts none. They serve only for reports.
  std::map<uint64_t, std::unique_ptr<Link>> unclaimed_;
  Pending rechecking_;
  /// Handshakes run here, one at a time, so that a burst of them makes no message late.
  std::optional<boost::asio::thread_pool> handshakes_;
};

}  // namespace halvard::shell
