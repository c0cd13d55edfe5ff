#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "sdk/client/access.hpp"

namespace boost::asio {
class io_context;
}

namespace halvard::client {

/// One WebSocket to one gateway. Its callbacks may drop it, and none comes after that.
class Socket {
 public:
  struct Events {
    std::function<void(std::string_view message, bool binary)> on_message;
    /// Called once. `refused` means that the gateway answered, and will never serve this.
    std::function<void(const std::string& cause, bool refused)> on_close;
  };

  virtual ~Socket() = default;
  /// Queues a text message, also while still connecting.
  virtual void send(std::string text) = 0;
  virtual void set_reading(bool reading) = 0;
};

/// Dropping the last copy of the result closes the connection.
std::shared_ptr<Socket> open_socket(boost::asio::io_context& io, const std::string& url,
                                    const Access& access, std::string path, Socket::Events events);

}  // namespace halvard::client
