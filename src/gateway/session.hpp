#pragma once

#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

#include <memory>
#include <set>

#include "client/stream.hpp"
#include "gateway/limits.hpp"
#include "gateway/server.hpp"

namespace halvard::gateway {

class Session;

/// What all of a server's connections share.
struct Hall {
  Env& env;
  Site& site;
  SiteCheck check;
  Traffic traffic;
  Pacer pacer;
  std::set<std::shared_ptr<Session>> sessions;
};

/// One connection. Unfinished operations may keep it alive after `close`, and even after its server
/// has gone, so every handler first looks at `closed`.
class Session : public std::enable_shared_from_this<Session> {
 public:
  explicit Session(Hall& hall) : hall_(hall) {}
  virtual ~Session() = default;

  void close() {
    if (std::exchange(closed_, true)) return;
    const auto self = shared_from_this();
    deadline_.cancel();
    resting_.cancel();
    release();
    hall_.sessions.erase(self);
  }

 protected:
  /// Closes the socket, and lets go of everything that belongs to the server.
  virtual void release() = 0;

  Hall& hall() { return hall_; }
  bool closed() const { return closed_; }
  void close_after(Duration delay) {
    deadline_ = hall_.env.after(delay, [this] { close(); });
  }
  void stay_open() { deadline_.cancel(); }

  /// Runs `work`, which a caller asked for, and notes what it cost.
  void metered(const std::function<void()>& work) {
    const Instant began = hall_.env.now();
    work();
    const Instant now = hall_.env.now();
    rested_ = now + hall_.pacer.charge(began, now);
  }
  /// Calls `next` when it is this connection's turn again.
  void after_rest(const std::function<void()>& next) {
    const Duration rest = rested_ - hall_.env.now();
    if (rest <= Duration()) return next();
    resting_ = hall_.env.after(rest, next);
  }

  /// A completion handler that closes on an error, and otherwise calls `next` if still open.
  auto then(std::function<void()> next) {
    return [self = shared_from_this(), next = std::move(next)](boost::system::error_code error,
                                                               size_t /*bytes*/ = 0) {
      if (error) self->close();
      if (!self->closed_) next();
    };
  }

 private:
  Hall& hall_;
  bool closed_ = false;
  Pending deadline_;
  Instant rested_;
  Pending resting_;
};

using HttpRequest = boost::beast::http::request<boost::beast::http::string_body>;

void start_http_session(Hall& hall, client::Stream stream);
/// `request` asks for the upgrade to a WebSocket. `token` is the one in its headers.
void start_live_session(Hall& hall, client::Stream stream, const HttpRequest& request,
                        std::string token, Stage& stage);

}  // namespace halvard::gateway
