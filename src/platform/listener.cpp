#include "platform/listener.hpp"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <algorithm>

#include "platform/sockets.hpp"
#include "storage/pieces/messages.hpp"

namespace halvard::shell {
namespace {

/// As on a new host, which has no list of tokens until etcd answers.
constexpr const char* kDoubtfulToken =
    "the token is wrong or has been revoked, unless it is new here, which etcd cannot say just now";

/// How long a peer on the network has to prove who it is.
constexpr Duration kGreetingLimit = 10s;
constexpr Duration kAcceptRetry = 50ms;
constexpr int kAcceptsPerTurn = 16;

/// Why a member may not link to this process, or nothing.
std::string mismatch(const Hello& hello, const LinkIdentity& own) {
  const auto differ = [](uint64_t a, uint64_t b) { return a != 0 && b != 0 && a != b; };
  if (differ(hello.cluster, own.cluster)) {
    return fmt::format("its host belongs to the cluster {:016x}, and the caller's to {:016x}",
                       own.cluster, hello.cluster);
  }
  if (differ(hello.description, own.description)) {
    return "its host and the caller's have different descriptions of the instrument";
  }
  return {};
}

}  // namespace

Listener::Listener(Loop& loop, TlsContexts& tls, Address own, const Route& route, Identify identify)
    : loop_(loop), tls_(tls), own_(std::move(own)), identify_(std::move(identify)) {
  if (route.port != 0) {
    tls_.link_server();
    add_port(listen_on_port(route.host, route.port), true);
  }
  if (!route.socket.empty()) add_port(listen_on_path(route.socket), false);
  for (Port& port : ports_) port.ready->when_readable([this, &port] { accept_from(port); });
}

Listener::~Listener() {
  for (const Port& port : ports_) port.ready->close({});
  while (!strangers_.empty()) dismiss(strangers_.begin()->first);
}

void Listener::add_port(Descriptor socket, bool tls) {
  const int number = socket.get();
  ports_.push_back({std::make_shared<Channel>(loop_, std::move(socket), nullptr), number, tls});
}

void Listener::accept_from(Port& port) {
  for (int turn = 0; turn < kAcceptsPerTurn; ++turn) {
    Descriptor socket(::accept4(port.socket, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket) {
      meet(std::move(socket), port.tls);
    } else if (errno == EAGAIN) {
      break;
    } else {
      spdlog::warn("cannot accept a connection: {}", last_error());
      port.retry = loop_.after(kAcceptRetry, [this, &port] { accept_from(port); });
      return;
    }
  }
  port.ready->when_readable([this, &port] { accept_from(port); });
}

void Listener::meet(Descriptor socket, bool tls) {
  // The oldest goes, so that idle connections cannot keep out a peer that greets at once.
  if (strangers_.size() >= kMaxStrangerLinks) dismiss(strangers_.begin()->first);
  std::unique_ptr<TlsSession> session;
  if (tls) {
    tune_tcp_socket(socket);
    session =
        std::make_unique<TlsSession>(tls_.link_server(), socket.get(), TlsSession::Side::kServer);
  } else {
    tune_unix_socket(socket);
  }
  const uint64_t id = next_id_++;
  const auto channel = std::make_shared<Channel>(loop_, std::move(socket), std::move(session));
  strangers_[id] = {.channel = channel,
                    .deadline = loop_.after(kGreetingLimit, [this, id] { dismiss(id); })};
  if (tls && !handshakes_) handshakes_.emplace(1);
  channel->handshake([this, id] { await_greeting(id); }, tls ? &*handshakes_ : nullptr);
}

void Listener::await_greeting(uint64_t id) {
  Stranger& stranger = strangers_.at(id);
  if (!stranger.channel->failure().empty()) {
    spdlog::info("a handshake failed: {}", stranger.channel->failure());
    return dismiss(id);
  }
  stranger.connection = std::make_shared<Connection>(loop_);
  stranger.connection->inbox.max_message_bytes = kMaxHelloBytes;
  stranger.connection->intercept = [this, id](const Message& message) {
    greet(id, message);
    return true;
  };
  stranger.connection->attach(stranger.channel);
}

void Listener::dismiss(uint64_t id) {
  const auto stranger = strangers_.extract(id);
  if (stranger.mapped().connection) stranger.mapped().connection->fail({});
  stranger.mapped().channel->close({});
}

void Listener::greet(uint64_t id, const Message& message) {
  const std::shared_ptr<Connection> connection = strangers_.at(id).connection;
  std::string refusal = "the first message is not a greeting";

  (void)dispatch(message, [&](const Hello& hello) { refusal = admit(hello, strangers_.at(id)); });
  if (!refusal.empty()) {
    // It stays a stranger, so that those who are refused count against the limit.
    spdlog::warn("refused a connection: {}", refusal);
    return connection->refuse(refusal, refusal == kDoubtfulToken || refusal == kSuspendedTokens);
  }
  strangers_.erase(id);
  connection->intercept = [this, &peer = *connection](const Message& later) {
    return screen(peer, later);
  };
  if (accept) return accept(connection->make_link());
  unclaimed_[id] = connection->make_link();
  unclaimed_[id]->on_close = [this, id](const std::string& /*reason*/) { unclaimed_.erase(id); };
}

/// Returns why the peer is refused, or nothing.
std::string Listener::admit(const Hello& hello, Stranger& stranger) {
  if (hello.to != own_) return fmt::format("this is {}, and another process was dialled", own_);
  if (hello.token.empty()) {
    if (!stranger.channel->peer_is_member()) return "a token is needed";
    if (std::string why = mismatch(hello, identify_(hello.from, own_)); !why.empty()) return why;
    stranger.connection->admit_member(hello.from);
    return {};
  }
  if (access == nullptr) return fmt::format("only the cluster's own processes may reach {}", own_);
  std::optional<Principal> principal = access->check(hello.token);
  if (access->is_suspended(hello.token)) return kSuspendedTokens;
  if (!principal && !access->is_current() && !access->is_revoked(hello.token))
    return kDoubtfulToken;
  if (access->has_expired(hello.token)) return "the token has expired";
  if (!principal) return "the token is wrong or has been revoked";
  std::erase_if(outsiders_, [](const Outsider& outsider) {
    const auto connection = outsider.connection.lock();
    return !connection || !connection->open();
  });
  if (std::cmp_greater_equal(std::ranges::count(outsiders_, hello.token, &Outsider::token),
                             kMaxLinksPerToken)) {
    return fmt::format("the token already has {} connections here", kMaxLinksPerToken);
  }
  stranger.connection->admit_outsider(std::move(*principal));
  const auto sibling = std::ranges::find(outsiders_, hello.token, &Outsider::token);
  stranger.connection->inbox.room = sibling != outsiders_.end()
                                        ? sibling->room
                                        : std::make_shared<Inbox::Room>(kMaxArrivingBytesPerToken);
  outsiders_.push_back({hello.token, stranger.connection, stranger.connection->inbox.room});
  if (!rechecking_.waiting()) recheck_tokens();
  return {};
}

/// Returns whether the message ends here.
bool Listener::screen(Connection& connection, const Message& message) const {
  if (!connection.member() && !open_to_outsiders(message.type)) {
    // A source sends it only so that TCP notices a dead link, and needs nobody to read it.
    if (message.type == pieces::Greet::kType) return true;
    connection.refuse(fmt::format("only the cluster's own processes may send message type {:#06x}",
                                  message.type));
    return true;
  }
  const auto answer = answers.find(message.type);
  if (answer == answers.end()) return false;
  connection.send(answer->second(message));
  return true;
}

void Listener::recheck_tokens() {
  std::erase_if(outsiders_, [this](const Outsider& outsider) {
    const auto connection = outsider.connection.lock();
    if (connection && !access->check(outsider.token)) {
      connection->refuse(access->has_expired(outsider.token) ? "the token has expired"
                                                             : "the token has been revoked");
    }
    return !connection || !connection->open();
  });
  if (!outsiders_.empty())
    rechecking_ = loop_.after(kTokenRefresh / 2, [this] { recheck_tokens(); });
}

}  // namespace halvard::shell
