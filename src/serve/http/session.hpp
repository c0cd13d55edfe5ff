#pragma once

#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

#include <list>
#include <memory>
#include <set>

#include "sdk/client/stream.hpp"
#include "serve/api/limits.hpp"
#include "serve/http/server.hpp"
#include "serve/http/taken_bytes.hpp"

namespace halvard::gateway {

class Session;

/// What the connections of one thread share. Destroying it closes them.
struct SessionGroup {
  ~SessionGroup();

  Env& env;
  Site& site;
  Pacer pacer;
  std::set<std::shared_ptr<Session>> sessions;
  /// Those whose callers have yet to prove who they are. The oldest comes first.
  std::list<Session*> strangers;
};

/// Counts as one of the gateway's connections until it is dropped.
inline std::shared_ptr<void> count_connection(Traffic& traffic) {
  ++traffic.connections;
  return {&traffic, [](Traffic* counted) { --counted->connections; }};
}

/// One connection. Unfinished operations may keep it alive after `close`, and even after its server
/// has gone, so every handler first looks at `closed`.
class Session : public std::enable_shared_from_this<Session> {
 public:
  explicit Session(SessionGroup& group)
      : group_(group), counted_(count_connection(group.site.traffic)) {}
  virtual ~Session() = default;

  void close() {
    if (std::exchange(closed_, true)) return;
    const auto self = shared_from_this();
    deadline_.cancel();
    resting_.cancel();
    release();
    counted_.reset();
    share_.reset();
    recognise();
    group_.sessions.erase(self);
  }

 protected:
  /// Closes the socket, and lets go of everything that belongs to the server.
  virtual void release() = 0;

  SessionGroup& group() { return group_; }
  Traffic& traffic() { return group_.site.traffic; }
  bool closed() const { return closed_; }
  void close_after(Duration delay) {
    deadline_ = group_.env.after(delay, [this] { close(); });
  }
  /// Closes once the peer has taken no bytes for `kStuckTime`.
  void close_if_stuck(int socket) { watch_progress(socket, {}, group_.env.now()); }
  void stay_open() { deadline_.cancel(); }
  /// The oldest goes, so that idle connections cannot keep out a caller that shows a token at once.
  void count_as_stranger() {
    if (++traffic().strangers > kMaxStrangers && group_.strangers.size() >= kStrangersOfAnyThread)
      group_.strangers.front()->close();
    stranger_ = group_.strangers.insert(group_.strangers.end(), this);
  }
  bool is_stranger() const { return stranger_.has_value(); }
  void recognise() {
    if (!stranger_) return;
    --traffic().strangers;
    group_.strangers.erase(*stranger_);
    stranger_.reset();
  }
  /// From now on it counts as that token's, if there is one. Throws a `Refusal`.
  void charge_to(const std::string& token) {
    if (token.empty() || token == charged_to_) return;
    share_ = traffic().shares.take(token, traffic().connections);
    charged_to_ = token;
  }

  /// Runs `work`, which a caller asked for, and notes what it cost.
  void metered(const std::function<void()>& work) {
    const Instant began = group_.env.now();
    work();
    const Instant now = group_.env.now();
    rested_ = now + group_.pacer.charge(began, now);
  }
  /// Calls `next` when it is this connection's turn again.
  void after_rest(const std::function<void()>& next) {
    const Duration rest = rested_ - group_.env.now();
    if (rest <= Duration()) return next();
    resting_ = group_.env.after(rest, next);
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
  void watch_progress(int socket, std::optional<uint64_t> before, Instant since) {
    deadline_ = group_.env.after(1s, [=, this] {
      const uint64_t taken = bytes_taken(socket);
      if (taken != before) return watch_progress(socket, taken, group_.env.now());
      group_.env.now() - since >= kStuckTime ? close() : watch_progress(socket, taken, since);
    });
  }

  SessionGroup& group_;
  std::shared_ptr<void> counted_;
  std::string charged_to_;
  std::shared_ptr<void> share_;
  std::optional<std::list<Session*>::iterator> stranger_;
  bool closed_ = false;
  Pending deadline_;
  Instant rested_;
  Pending resting_;
};

inline SessionGroup::~SessionGroup() {
  while (!sessions.empty()) (*sessions.begin())->close();
}

using HttpRequest = boost::beast::http::request<boost::beast::http::string_body>;

struct Upgrade {
  client::Stream::Loose stream;
  HttpRequest request;
  /// With the token in the request's headers.
  Caller caller;
  std::shared_ptr<void> counted;
};

/// With `plain_too`, the caller chooses whether it uses TLS.
void start_http_session(SessionGroup& group, const SiteCheck& check, client::Stream stream,
                        bool plain_too);

/// Whether the peer has closed its end, though some of its bytes may be unread.
bool hung_up(int socket);

}  // namespace halvard::gateway
