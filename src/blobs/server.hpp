#pragma once

#include <memory>

#include "blobs/shelf.hpp"
#include "runtime/env.hpp"
#include "runtime/role.hpp"

namespace halvard::blobs {

/// Answers blob clients on a log node. The shelf is only touched through `Env::offload`.
class Server {
 public:
  Server(Env& env, std::shared_ptr<Shelf> shelf);

  /// Whether a message is one for a `Session`.
  static bool wants(const Message& message) { return message.type >> 8 == 2; }

  /// One link's requests. It must not outlive the link or the server.
  class Session {
   public:
    Session(Server& server, Link& link) : server_(server), link_(link) {}
    /// Returns false if the message is malformed or out of turn. The caller then closes the link.
    [[nodiscard]] bool handle(const Message& message);

   private:
    Server& server_;
    Link& link_;
    Pending request_;
  };

  /// Adds its metrics to the log node's.
  void add_to(Report& report) const;

 private:
  struct Shared;

  Env& env_;
  std::shared_ptr<Shared> shared_;
};

}  // namespace halvard::blobs
