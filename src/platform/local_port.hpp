#pragma once

// Any user of a machine can listen on a loopback port that is free.

#include <boost/asio/ip/tcp.hpp>

#include <string_view>

#include "platform/files.hpp"

namespace halvard::shell {

/// Claims a name among the processes that share ports, until the result is closed. Empty if it is
/// taken.
Descriptor claim_name(std::string_view name);

/// A bound socket that does not listen. While it is open, only `HeldPortListener`s of this user can
/// listen there, and callers are refused as usual while none does. Empty if the port is taken.
Descriptor hold_port(const boost::asio::ip::tcp::endpoint& endpoint);

/// Listens on a port whether it is held or not. Throws `boost::system::system_error`.
struct HeldPortListener {
  HeldPortListener(boost::asio::io_context& io, const boost::asio::ip::tcp::endpoint& endpoint);

  /// The kernel would let two of them share the port's callers.
  Descriptor claim;
  boost::asio::ip::tcp::acceptor acceptor;
};

/// Whether the kernel says that the far end of a loopback connection is this user's or root's.
bool leads_to_own_user(const boost::asio::ip::tcp::endpoint& near,
                       const boost::asio::ip::tcp::endpoint& far);

}  // namespace halvard::shell
