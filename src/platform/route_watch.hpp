#pragma once

#include <memory>
#include <vector>

#include "platform/connection.hpp"
#include "platform/network.hpp"

namespace halvard::shell {

/// Closes the links that were dialled to a process which has since been given another host. A host
/// that hangs keeps them open, and their users would never dial its successor.
class RouteWatch {
 public:
  /// Both outlive it.
  RouteWatch(Loop& loop, const Network& network) : loop_(loop), network_(network) {}

  void add(const std::shared_ptr<Connection>& connection, Address peer, std::string host);

 private:
  struct Dialled {
    std::weak_ptr<Connection> connection;
    Address peer;
    std::string host;
  };

  void review();

  Loop& loop_;
  const Network& network_;
  std::shared_ptr<const void> edition_;
  std::vector<Dialled> dialled_;
  Pending reviewing_;
};

}  // namespace halvard::shell
