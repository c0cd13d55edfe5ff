#include "platform/sockets.hpp"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <boost/asio/ip/tcp.hpp>

#include "base/error.hpp"
#include "platform/host_names.hpp"

namespace halvard::shell {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr int kSocketType = SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
/// Shorter than the kernel's pauses between tries, so that a healed network is soon used again.
constexpr Duration kConnectLimit = 2s;
/// A pulse's largest message then goes in one write. The kernel may cap it.
constexpr int kUnixSendBufferBytes = 2 << 20;
/// `TCP_RTO_MAX_MS`, which Linux has from 6.15.
constexpr int kRetransmitCapOption = 44;

void set_option(const Descriptor& socket, int level, int option, int value) {
  ::setsockopt(socket.get(), level, option, &value, sizeof value);
}

/// Calls `bind` or `connect`. A path too long for a socket address goes through its directory.
bool use_path(const Descriptor& socket, const std::filesystem::path& path,
              int (*call)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::string text = path;
  Descriptor directory;
  if (text.size() >= sizeof address.sun_path) {
    directory = Descriptor(::open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
    if (!directory) return false;
    text = fmt::format("/proc/self/fd/{}/{}", directory.get(), path.filename().string());
  }
  text.copy(static_cast<char*>(address.sun_path), sizeof address.sun_path - 1);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

/// One attempt to connect. Only the caller's handle owns it, so dropping that abandons it.
class Opening : public std::enable_shared_from_this<Opening> {
 public:
  Opening(Loop& loop, TlsContexts& tls, Opened opened, bool* dialling)
      : loop_(loop), tls_(tls), opened_(std::move(opened)), dialling_(dialling) {}
  ~Opening() {
    if (channel_) channel_->close("abandoned");
  }
  Opening(const Opening&) = delete;
  Opening& operator=(const Opening&) = delete;

  void start(const Route& route) {
    if (!route.socket.empty()) {
      const std::string failure = connect_path(route.socket);
      loop_.post(step([this, failure] { finish(failure); }));
      return;
    }
    lookup_ = find_address(std::bind_front(&Loop::post, &loop_), route,
                           step([this, port = route.port](const asio::ip::address_v4& address,
                                                          const std::string& failure) {
                             if (!failure.empty()) return finish(failure);
                             connect_tcp({address, port});
                           }));
  }

 private:
  template <class Callback>
  auto step(Callback callback) -> decltype(std::function(callback)) {
    return [weak = weak_from_this(), callback](auto... results) {
      if (const auto self = weak.lock(); self && self->opened_) callback(results...);
    };
  }

  std::string connect_path(const std::filesystem::path& path) {
    Descriptor socket(::socket(AF_UNIX, kSocketType, 0));
    if (!socket || !use_path(socket, path, ::connect)) {
      return errno == ENOENT || errno == ECONNREFUSED ? "it is not running" : last_error();
    }
    tune_unix_socket(socket);
    channel_ = std::make_shared<Channel>(loop_, std::move(socket), nullptr);
    return {};
  }

  void connect_tcp(const tcp::endpoint& peer) {
    Descriptor socket(::socket(peer.protocol().family(), kSocketType, 0));
    const int number = socket.get();
    if (!socket || (::connect(number, peer.data(), static_cast<socklen_t>(peer.size())) != 0 &&
                    errno != EINPROGRESS)) {
      return finish(last_error());
    }
    tune_tcp_socket(socket);
    if (dialling_ != nullptr) *dialling_ = true;
    auto session = std::make_unique<TlsSession>(tls_.client(), number, TlsSession::Side::kClient);
    channel_ = std::make_shared<Channel>(loop_, std::move(socket), std::move(session));
    limit_ = loop_.after(kConnectLimit, step([this] {
                           if (!connected_) finish("its machine does not answer");
                         }));
    channel_->when_writable(step([this, number] {
      if (dialling_ != nullptr) *dialling_ = false;
      int error = 0;
      socklen_t size = sizeof error;
      ::getsockopt(number, SOL_SOCKET, SO_ERROR, &error, &size);
      if (error != 0) return finish(std::generic_category().message(error));
      connected_ = true;
      channel_->handshake(step([this] { finish(std::string(channel_->failure())); }),
                          loop_.dial_threads);
    }));
  }

  void finish(const std::string& failure) {
    if (!failure.empty() && channel_) std::exchange(channel_, nullptr)->close(failure);
    std::exchange(opened_, nullptr)(std::move(channel_), failure);
  }

  Loop& loop_;
  TlsContexts& tls_;
  Opened opened_;
  bool* dialling_;
  std::shared_ptr<void> lookup_;
  Pending limit_;
  std::shared_ptr<Channel> channel_;
  bool connected_ = false;
};

}  // namespace

std::shared_ptr<void> open_channel(Loop& loop, TlsContexts& tls, const Route& route, Opened opened,
                                   bool* dialling) {
  auto opening = std::make_shared<Opening>(loop, tls, std::move(opened), dialling);
  opening->start(route);
  return opening;
}

Descriptor listen_on_path(const std::filesystem::path& path) {
  Descriptor socket(::socket(AF_UNIX, kSocketType, 0));
  ::unlink(path.c_str());
  if (!socket || !use_path(socket, path, ::bind) || ::listen(socket.get(), SOMAXCONN) != 0) {
    throw Error("cannot listen on {}: {}", path.string(), last_error());
  }
  return socket;
}

Descriptor listen_on_port(const std::string& host, uint16_t port) {
  const tcp::endpoint own(asio::ip::make_address(listening_address(host)), port);
  Descriptor socket(::socket(own.protocol().family(), kSocketType, 0));
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (!socket || ::bind(socket.get(), own.data(), static_cast<socklen_t>(own.size())) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    throw Error("cannot listen on port {} of {}: {}", port, host, last_error());
  }
  return socket;
}

void tune_unix_socket(const Descriptor& socket) {
  set_option(socket, SOL_SOCKET, SO_SNDBUF, kUnixSendBufferBytes);
}

void tune_tcp_socket(const Descriptor& socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, kRetransmitCapOption, 1000);
  // These only clear away the links of a machine that is gone. The protocols notice it far sooner.
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 5);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 15'000);
}

}  // namespace halvard::shell
