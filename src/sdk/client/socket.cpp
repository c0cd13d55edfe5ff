#include "sdk/client/socket.hpp"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <nlohmann/json.hpp>

#include <deque>

#include "sdk/client/stream.hpp"

namespace halvard::client {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using boost::system::error_code;

constexpr size_t kMaxMessageBytes = size_t{64} << 20;

class WebSocket final : public Socket, public std::enable_shared_from_this<WebSocket> {
 public:
  WebSocket(asio::io_context& io, Url url, const Access& access, Events events)
      : url_(std::move(url)),
        authority_(access.authority),
        trust_(make_trust(url_, access.authority)),
        socket_(Stream::Socket(io), trust_.get()),
        events_(std::move(events)) {
    socket_.read_message_max(kMaxMessageBytes);
    // The mask protects proxies from scripts in a browser, and needs no more here.
    socket_.secure_prng(false);
  }

  void open(std::string path) {
    socket_.next_layer().connect(
        url_.host, url_.port, authority_,
        [self = shared_from_this(), path = std::move(path)](error_code error) {
          if (error) return self->fail(error);
          self->socket_.async_handshake(self->response_, self->url_.authority, path,
                                        [self](error_code result) { self->on_open(result); });
        });
  }

  void close() {
    closed_ = true;
    socket_.next_layer().close();
  }

  void send(std::string text) override {
    outbox_.push_back(std::move(text));
    if (open_ && outbox_.size() == 1) write();
  }

  void set_reading(bool reading) override {
    wanted_ = reading;
    read();
  }

 private:
  void fail(error_code error) {
    if (closed_) return;
    close();
    const auto answer = nlohmann::json::parse(response_.body(), nullptr, false);
    const bool refused = response_.result_int() / 100 == 4 && answer.is_object();
    const std::string cause = url_.authority + ": " + socket_.next_layer().explain(error);
    events_.on_close(refused ? answer.value("error", "") : cause, refused);
  }

  void on_open(error_code error) {
    if (error) return fail(error);
    open_ = true;
    if (!outbox_.empty()) write();
    read();
  }

  void write() {
    socket_.async_write(asio::buffer(outbox_.front()),
                        [self = shared_from_this()](error_code error, size_t /*bytes*/) {
                          // After an error the reader still gets what the gateway said last.
                          if (error) return;
                          self->outbox_.pop_front();
                          if (!self->outbox_.empty()) self->write();
                        });
  }

  void read() {
    if (closed_ || !open_ || !wanted_ || std::exchange(reading_, true)) return;
    socket_.async_read(inbox_, [self = shared_from_this()](error_code error, size_t /*bytes*/) {
      if (error || self->closed_) return self->fail(error);
      const auto data = self->inbox_.cdata();
      self->events_.on_message({static_cast<const char*>(data.data()), data.size()},
                               self->socket_.got_binary());
      self->inbox_.clear();
      self->reading_ = false;
      self->read();
    });
  }

  Url url_;
  std::string authority_;
  std::shared_ptr<asio::ssl::context> trust_;
  beast::websocket::stream<Stream, false> socket_;
  Events events_;
  beast::websocket::response_type response_;
  beast::flat_buffer inbox_;
  /// Bounded by the views: each has at most two pictures to acknowledge.
  std::deque<std::string> outbox_;
  bool open_ = false;
  bool closed_ = false;
  bool wanted_ = true;
  bool reading_ = false;
};

}  // namespace

std::shared_ptr<Socket> open_socket(asio::io_context& io, const std::string& url,
                                    const Access& access, std::string path, Socket::Events events) {
  const auto socket = std::make_shared<WebSocket>(io, parse_url(url), access, std::move(events));
  socket->open(std::move(path));
  return {socket.get(), [socket](Socket* /*same*/) { socket->close(); }};
}

}  // namespace halvard::client
