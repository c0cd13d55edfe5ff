#include "serve/http/server.hpp"

#include <poll.h>

#include <boost/asio/io_context.hpp>

#include "base/check.hpp"
#include "platform/local_port.hpp"
#include "serve/api/limits.hpp"
#include "serve/http/session.hpp"

namespace halvard::gateway {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

class Listener final : public Server {
 public:
  Listener(shell::RealEnv& env, const shell::Route& route, bool secure, SiteCheck check, Site& site)
      : check_(std::move(check)),
        group_{.env = env, .site = site},
        secure_(secure),
        tls_(&env.https_server_context()) {
    try {
      const tcp::endpoint endpoint(
          boost::asio::ip::make_address(shell::listening_address(route.host)), route.port);
      HALVARD_CHECK(secure || endpoint.address().is_loopback());
      port_.emplace(env.io(), endpoint);
    } catch (const boost::system::system_error& error) {
      throw Error("cannot serve HTTP on {}:{}: {}", route.host, route.port, error.what());
    }
    accept();
  }

  void set_check(SiteCheck check) override { check_ = std::move(check); }

 private:
  void accept() {
    auto [handle, ready] =
        Pending::guard(std::function([this](error_code error, tcp::socket* socket) {
          if (error) {
            // Out of descriptors, most likely.
            accepting_ = group_.env.after(100ms, [this] { accept(); });
            return;
          }
          admit(std::move(*socket));
          accept();
        }));
    accepting_ = std::move(handle);
    port_->acceptor.async_accept([ready = std::move(ready)](error_code error, tcp::socket socket) {
      ready(error, &socket);
    });
  }

  void admit(tcp::socket socket) {
    // After a pause thousands may be queued, and a handshake with each would hold up the live ones.
    if (secure_ && hung_up(socket.native_handle())) return;
    if (group_.site.traffic.connections < kMaxConnections) {
      return start_http_session(group_, check_, client::Stream(std::move(socket), tls_), !secure_);
    }
    ++group_.site.traffic.refused;
    if (secure_) return;
    const std::string answer = fmt::format(
        "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\n\r\n"
        R"({{"error":"this gateway already has {} connections"}})",
        kMaxConnections);
    error_code ignored;
    socket.non_blocking(true, ignored);
    socket.write_some(asio::buffer(answer), ignored);
    socket.shutdown(tcp::socket::shutdown_send, ignored);
  }

  SiteCheck check_;
  SessionGroup group_;
  /// If not, it speaks TLS only to callers that begin with it.
  bool secure_;
  asio::ssl::context* tls_;
  std::optional<shell::HeldPortListener> port_;
  Pending accepting_;
};

}  // namespace

bool hung_up(int socket) {
  pollfd watch{.fd = socket, .events = POLLRDHUP};
  return ::poll(&watch, 1, 0) > 0;
}

std::unique_ptr<Server> make_server(shell::RealEnv& env, const shell::Route& route, bool secure,
                                    SiteCheck check, Site& site) {
  return std::make_unique<Listener>(env, route, secure, std::move(check), site);
}

}  // namespace halvard::gateway
