#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/beast/core/bind_handler.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/core/role.hpp>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "platform/files.hpp"
#include "platform/tls.hpp"
#include "sdk/client/url.hpp"

namespace halvard::client {

/// A TCP connection with or without TLS, as one type, so that HTTP and WebSocket code exists once.
/// Its owner keeps it alive, and does not move it, while an operation is under way.
class Stream {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using Done = std::function<void(boost::system::error_code)>;
  using executor_type = Socket::executor_type;

  /// An open connection that belongs to no event loop, and so may go to another thread.
  struct Loose {
    shell::Descriptor descriptor;
    boost::asio::ip::tcp protocol = boost::asio::ip::tcp::v4();
    std::unique_ptr<shell::TlsSession> tls;
  };

  /// `tls` is null for a plain connection.
  Stream(Socket socket, boost::asio::ssl::context* tls);
  Stream(boost::asio::io_context& io, Loose loose);
  Loose loosen() &&;

  /// With `plain_too`, it uses TLS only if the caller begins with that.
  void accept(bool plain_too, const Done& done);
  /// Checks that a TLS peer's certificate is for `host`. On loopback, a plain connection turns to
  /// TLS unless it leads to this user or root, and `authority` must then have signed the peer's.
  void connect(const std::string& host, const std::string& port, const std::string& authority,
               const Done& done);
  void close();
  /// The cause of an error that one of its operations gave.
  std::string explain(boost::system::error_code error) const;

  executor_type get_executor() { return socket_.get_executor(); }
  Socket& next_layer() { return socket_; }

  template <class Buffers, class Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (tls_) return read(pieces_of(buffers), copyable(std::forward<Handler>(handler)));
    socket_.async_read_some(buffers, std::forward<Handler>(handler));
  }
  template <class Buffers, class Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (tls_) return write(pieces_of(buffers), copyable(std::forward<Handler>(handler)));
    socket_.async_write_some(buffers, std::forward<Handler>(handler));
  }

  /// How Beast ends a WebSocket after the closing handshake.
  template <class Handler>
  friend void async_teardown(boost::beast::role_type /*role*/, Stream& stream, Handler&& handler) {
    boost::asio::post(stream.get_executor(),
                      boost::beast::bind_front_handler(std::forward<Handler>(handler),
                                                       boost::system::error_code()));
  }

 private:
  using Transferred = std::function<void(boost::system::error_code, size_t)>;

  template <class Buffers>
  static std::vector<iovec> pieces_of(const Buffers& buffers) {
    std::vector<iovec> pieces;
    for (const boost::asio::const_buffer piece : boost::beast::buffers_range_ref(buffers)) {
      if (piece.size() != 0) pieces.push_back({const_cast<void*>(piece.data()), piece.size()});
    }
    return pieces;
  }
  template <class Handler>
  static Transferred copyable(Handler&& handler) {
    return [held = std::make_shared<std::decay_t<Handler>>(std::forward<Handler>(handler))](
               boost::system::error_code error, size_t bytes) { (*held)(error, bytes); };
  }

  void start(shell::TlsSession::Side side, const std::string& host, const Done& done);
  void demand_proof(const std::string& authority, const Done& done);
  void handshake(const Done& done);
  void read(std::vector<iovec> into, Transferred done);
  void write(const std::vector<iovec>& from, Transferred done);
  void flush(size_t bytes, Transferred done);
  void complete(Transferred done, boost::system::error_code error, size_t bytes = 0);
  boost::system::error_code tls_error() const;

  Socket socket_;
  boost::asio::ssl::context* context_ = nullptr;
  std::shared_ptr<boost::asio::ssl::context> own_context_;
  std::unique_ptr<shell::TlsSession> tls_;
  std::string failure_;
  /// The last read found no more, so the next one waits for the socket first.
  bool drained_ = false;
  bool closed_ = false;
};

/// A client's TLS settings for `url`, which trust only `authority`. Null if it is not `https`.
std::shared_ptr<boost::asio::ssl::context> make_trust(const Url& url, const std::string& authority);

}  // namespace halvard::client
