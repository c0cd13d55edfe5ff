#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/beast/core/bind_handler.hpp>
#include <boost/beast/core/role.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>

#include <functional>
#include <memory>

#include "client/url.hpp"

namespace halvard::client {

/// A TCP connection with or without TLS, as one type, so that HTTP and WebSocket code exists once.
class Stream {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using Tls = boost::beast::ssl_stream<Socket&>;
  using Done = std::function<void(boost::system::error_code)>;
  using executor_type = Socket::executor_type;

  /// `tls` is null for a plain connection.
  Stream(Socket socket, boost::asio::ssl::context* tls);

  /// The caller keeps the stream alive until `done`.
  void accept(const Done& done);
  /// Checks that a TLS peer's certificate is for `host`.
  void connect(const std::string& host, const std::string& port, const Done& done);
  void close();

  executor_type get_executor() { return socket_->get_executor(); }
  Socket& next_layer() { return *socket_; }

  template <class Buffers, class Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (tls_) return tls_->async_read_some(buffers, std::forward<Handler>(handler));
    socket_->async_read_some(buffers, std::forward<Handler>(handler));
  }
  template <class Buffers, class Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (tls_) return tls_->async_write_some(buffers, std::forward<Handler>(handler));
    socket_->async_write_some(buffers, std::forward<Handler>(handler));
  }

  /// How Beast ends a WebSocket after the closing handshake.
  template <class Handler>
  friend void async_teardown(boost::beast::role_type /*role*/, Stream& stream, Handler&& handler) {
    boost::asio::post(stream.get_executor(),
                      boost::beast::bind_front_handler(std::forward<Handler>(handler),
                                                       boost::system::error_code()));
  }

 private:
  void handshake(Tls::handshake_type side, const Done& done);

  std::unique_ptr<Socket> socket_;
  std::unique_ptr<Tls> tls_;
  bool closed_ = false;
};

/// A client's TLS settings for `url`, which trust only `authority`. Null if it is not `https`.
std::shared_ptr<boost::asio::ssl::context> make_trust(const Url& url, const std::string& authority);

}  // namespace halvard::client
