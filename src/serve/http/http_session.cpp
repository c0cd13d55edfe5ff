#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket/rfc6455.hpp>

#include <sstream>

#include "platform/local_port.hpp"
#include "serve/api/limits.hpp"
#include "serve/http/session.hpp"

namespace halvard::gateway {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;

constexpr size_t kReadBytes = 16 << 10;
constexpr Duration kLookForHangUp = 100ms;

std::string token_of(const HttpRequest& message) {
  const std::string authorization(message[http::field::authorization]);
  const bool bearer = boost::istarts_with(authorization, "Bearer ");
  return bearer ? authorization.substr(authorization.find(' ') + 1) : authorization;
}

bool is_own_users(const client::Stream::Socket& socket) try {
  return shell::leads_to_own_user(socket.local_endpoint(), socket.remote_endpoint());
} catch (const boost::system::system_error&) {
  return false;
}

class HttpSession final : public Session {
 public:
  HttpSession(SessionGroup& group, const SiteCheck& check, client::Stream stream)
      : Session(group), check_(check), stream_(std::move(stream)) {}

  void start(bool plain_too) {
    own_user_ = plain_too && is_own_users(stream_.next_layer());
    if (!own_user_) count_as_stranger();
    close_after(kRequestTime);
    stream_.accept(plain_too, then([this] { read(); }));
  }

 private:
  void release() override {
    stream_.close();
    abandon_work();
    response_.ticket.reset();
  }

  void abandon_work() {
    work_.reset();
    body_room_.reset();
    answer_room_.reset();
    looking_.cancel();
    answering_.cancel();
    overdue_.cancel();
  }

  void read() {
    close_after(kRequestTime);
    keep_alive_ = false;
    origin_.clear();
    parser_.emplace();
    parser_->header_limit(kMaxHeadBytes);
    parser_->body_limit(body_limit_ = UINT64_MAX);
    http::async_read_header(stream_, buffer_, *parser_, parsed([this] { read_body(); }));
  }

  std::function<void(error_code, size_t)> parsed(std::function<void()> next) {
    return [this, self = shared_from_this(), next = std::move(next)](error_code error,
                                                                     size_t /*bytes*/) {
      if (!closed()) error ? refuse(error) : next();
    };
  }

  void read_body() {
    if (is_stranger() && group().site.is_valid(token_of(parser_->get()))) recognise();
    if (parser_->is_done()) return serve();
    body_limit_ =
        group().site.body_limit(std::string(parser_->get().target()), token_of(parser_->get()));
    parser_->body_limit(body_limit_);
    if (parser_->content_length().value_or(0) > body_limit_) return refuse(http::error::body_limit);
    const uint64_t bytes = parser_->content_length().value_or(body_limit_);
    const Duration allowed =
        kRequestTime + static_cast<int64_t>(bytes - std::min<uint64_t>(bytes, kMaxBodyBytes)) *
                           kRequestTimePerByte;
    if (bytes > kMaxBodyBytes) close_after(allowed);
    const bool large = parser_->content_length().value_or(kMaxBodyBytes) > kMaxAnonymousBodyBytes;
    if (large && !group().site.is_valid(token_of(parser_->get()))) {
      return send(error_response(Status::kUnauthorised, "a body this large needs a valid token"));
    }
    try {
      body_room_ = take_room(bytes * kParsingFactor);
    } catch (const Refusal& refusal) {
      // Most clients look for an answer only once they have sent everything.
      discarding_ = allowed;
      return send(error_response(refusal.status(), refusal.what()));
    }
    http::async_read(stream_, buffer_, *parser_, parsed([this] { serve(); }));
  }

  /// All callers without a valid token have one share.
  std::shared_ptr<void> take_room(size_t bytes) {
    const std::string token = token_of(parser_->get());
    return traffic().room.take(group().site.is_valid(token) ? token : "", bytes);
  }

  void refuse(error_code error) {
    if (error == http::error::body_limit) {
      send(error_response(Status::kBodyTooLarge,
                          fmt::format("a request's body may have {} bytes", body_limit_)));
    } else if (error == http::error::header_limit) {
      send(error_response(Status::kHeadTooLarge,
                          fmt::format("a request's head may have {} bytes", kMaxHeadBytes)));
    } else if (error != http::error::end_of_stream &&
               error.category() == make_error_code(http::error::bad_method).category()) {
      send(error_response(Status::kBadRequest, "this is not HTTP: " + error.message()));
    } else {
      close();
    }
  }

  void serve() {
    ++traffic().requests;
    metered([this] {
      try {
        dispatch(parser_->get());
      } catch (const Refusal& refusal) {
        send(error_response(refusal.status(), refusal.what()));
      }
    });
  }

  void dispatch(HttpRequest& message) {
    const std::string origin(message[http::field::origin]);
    check_.check(std::string(message[http::field::host]), origin);
    origin_ = origin;
    if (!requests_.take(group().env.now())) {
      throw Refusal(Status::kTooManyRequests, "over {} requests a second", kRequestsPerSecond);
    }
    charge_to(token_of(message));
    keep_alive_ = message.keep_alive();
    const auto body = std::make_shared<std::pair<std::string, std::shared_ptr<void>>>(
        std::move(message.body()), body_room_);
    Request request{.method = std::string(message.method_string()), .body = {body, &body->first}};
    if (!request.body->empty())
      request.unread = since_last_byte(stream_.next_layer().native_handle());
    parse_target(std::string(message.target()), request);
    request.caller = {token_of(message), own_user_};
    const std::string host(message[http::field::host]);
    request.host = boost::to_lower_copy(host.substr(0, host.find(':')));

    if (message.method() == http::verb::options) {
      return send({.status = Status::kNoContent,
                   .headers = {{"Access-Control-Allow-Methods", "GET, POST"},
                               {"Access-Control-Allow-Headers", "Authorization, Content-Type"},
                               {"Access-Control-Max-Age", "600"}}});
    }
    if (!boost::beast::websocket::is_upgrade(message)) return await(request);
    const auto door = group().site.admitter_for(request);
    door(std::make_shared<Upgrade>(Upgrade{std::move(stream_).loosen(), std::move(message),
                                           request.caller, count_connection(traffic())}));
    close();
  }

  void await(const Request& request) {
    stay_open();
    auto [handle, respond] =
        Pending::guard(std::function([this](Response response) { send(std::move(response)); }));
    answering_ = std::move(handle);
    work_ = group().site.handle(request, std::move(respond));
    if (!answering_.waiting()) return;
    overdue_ = group().env.after(kAnswerTime, [this] {
      send(error_response(Status::kUnavailable, "the frames for this did not come from the log"));
    });
    stream_.next_layer().async_wait(client::Stream::Socket::wait_read,
                                    [this, self = shared_from_this()](error_code error) {
                                      if (!error && !closed()) close_once_left();
                                    });
  }

  /// A caller that hangs up frees what its request holds. Unread bytes before that, such as the
  /// farewell of TLS, keep the socket readable, so no event tells of it.
  void close_once_left() {
    if (!answering_.waiting()) return;
    if (hung_up(stream_.next_layer().native_handle())) return close();
    looking_ = group().env.after(kLookForHangUp, [this] { close_once_left(); });
  }

  std::string head_of(const Response& response, size_t length) const {
    http::response<http::empty_body> head(static_cast<http::status>(response.status), 11);
    head.keep_alive(keep_alive_);
    if (response.status != Status::kNoContent) head.content_length(length);
    head.set(http::field::content_type, response.content_type);
    head.set(http::field::cache_control, "no-store");
    head.set("X-Content-Type-Options", "nosniff");
    if (!origin_.empty()) {
      head.set(http::field::access_control_allow_origin, origin_);
      head.set(http::field::access_control_expose_headers, "Content-Disposition");
    }
    for (const auto& [name, value] : response.headers) head.set(name, value);
    std::ostringstream text;
    text << head.base();
    return text.str();
  }

  void send(Response response) {
    answering_.cancel();
    overdue_.cancel();
    size_t length = 0;
    for (const Bytes& piece : response.body) length += piece.size();
    try {
      // A command has acted by now, so its answer is never withheld.
      if (parser_->get().method() != http::verb::post) answer_room_ = take_room(length);
    } catch (const Refusal& refusal) {
      response = error_response(refusal.status(), refusal.what());
      length = response.body.front().size();
    }
    if (response.status >= Status::kBadRequest) ++traffic().refused;
    response_ = std::move(response);
    Bytes head = Bytes::copy_of(head_of(response_, length + response_.more_bytes));
    if (parser_->get().method() == http::verb::head) {
      response_.body.clear();
      response_.more_bytes = 0;
    }
    response_.body.insert(response_.body.begin(), std::move(head));
    std::vector<asio::const_buffer> buffers;
    for (const Bytes& piece : response_.body) buffers.emplace_back(piece.data(), piece.size());
    traffic().sent_bytes += length;
    close_if_stuck(stream_.next_layer().native_handle());
    asio::async_write(stream_, buffers, then([this] { finish(); }));
  }

  void send_more(const Bytes& part) {
    if (part.empty()) return close();
    response_.body = {part};
    response_.more_bytes -= part.size();
    traffic().sent_bytes += part.size();
    close_if_stuck(stream_.next_layer().native_handle());
    asio::async_write(stream_, asio::buffer(part.data(), part.size()), then([this] { finish(); }));
  }

  void finish() {
    if (response_.more_bytes > 0) {
      stay_open();
      return response_.more([this](const Bytes& part) {
        const auto kept = shared_from_this();
        send_more(part);
      });
    }
    abandon_work();
    response_ = {};
    if (keep_alive_) return after_rest([this] { read(); });
    // Closing with bytes unread would reset the connection, and the caller might lose the answer.
    error_code ignored;
    stream_.next_layer().shutdown(client::Stream::Socket::shutdown_send, ignored);
    close_after(discarding_);
    discard();
  }

  void discard() {
    buffer_.clear();
    stream_.next_layer().async_read_some(buffer_.prepare(kReadBytes), then([this] { discard(); }));
  }

  const SiteCheck& check_;
  client::Stream stream_;
  boost::beast::flat_buffer buffer_{kMaxBodyBytes};
  std::optional<http::request_parser<http::string_body>> parser_;
  uint64_t body_limit_ = 0;
  /// Kept until the request is answered and nothing reads its body.
  std::shared_ptr<void> body_room_;
  std::shared_ptr<void> answer_room_;
  Duration discarding_ = 1s;
  Allowance requests_{kRequestsPerSecond, kRequestsPerSecond};
  bool own_user_ = false;
  bool keep_alive_ = false;
  /// The page that asked, if it is one of ours.
  std::string origin_;
  Work work_;
  Pending answering_;
  Pending overdue_;
  Pending looking_;
  Response response_;
};

}  // namespace

void start_http_session(SessionGroup& group, const SiteCheck& check, client::Stream stream,
                        bool plain_too) {
  const auto session = std::make_shared<HttpSession>(group, check, std::move(stream));
  group.sessions.insert(session);
  session->start(plain_too);
}

}  // namespace halvard::gateway
