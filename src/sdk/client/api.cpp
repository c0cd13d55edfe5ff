#include "sdk/client/api.hpp"

#include <poll.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include <random>
#include <thread>

#include "base/error.hpp"
#include "model/instrument/spelling.hpp"
#include "sdk/client/stream.hpp"

namespace halvard::client {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;

constexpr Duration kFirstTry = 500ms;
/// Below the burst that a gateway allows one connection.
constexpr int kMaxRequestsPerConnection = 500;
constexpr uint64_t kMaxAnswerBytes = uint64_t{1} << 30;

struct Reply {
  /// 0 if there was none, and then `body` says why.
  unsigned status = 0;
  std::string body;
  std::string disposition;
  std::string notes;
};

std::string cause_of(const Reply& reply) {
  const auto json = nlohmann::json::parse(reply.body, nullptr, false);
  return json.is_object() ? json.value("error", reply.body) : reply.body;
}

/// The numbers under `count`, rising but for `first`.
std::vector<size_t> in_order_from(size_t first, size_t count) {
  std::vector<size_t> order{first};
  for (size_t index = 0; index < count; ++index) {
    if (index != first) order.push_back(index);
  }
  return order;
}

}  // namespace

/// It stays open between requests, since a TLS handshake costs a gateway far more than an answer.
class Api::Connection {
 public:
  Connection(Url url, const Access& access)
      : url_(std::move(url)),
        authority_(access.authority),
        trust_(make_trust(url_, access.authority)),
        stream_(Stream::Socket(io_), trust_.get()) {
    buffer_.reserve(64 << 10);
  }

  /// False after a failure, and once the gateway has closed it.
  bool usable() {
    pollfd socket{.fd = stream_.next_layer().native_handle(), .events = POLLIN};
    return kept_ && requests_ < kMaxRequestsPerConnection && ::poll(&socket, 1, 0) == 0;
  }

  /// Gives up when the gateway has been silent for `limit`.
  Reply exchange(http::request<http::string_body>& request, Duration limit) {
    http::response_parser<http::string_body> parser;
    parser.body_limit(kMaxAnswerBytes);
    request.set(http::field::host, url_.authority);
    error_code result = asio::error::timed_out;
    const auto finish = [&](error_code error, size_t /*bytes*/ = 0) { result = error; };
    const auto send = [&](error_code connected) {
      if (connected) return finish(connected);
      http::async_write(stream_, request, [&](error_code written, size_t /*bytes*/) {
        if (written) return finish(written);
        http::async_read(stream_, buffer_, parser, finish);
      });
    };
    io_.restart();
    requests_++ == 0 ? stream_.connect(url_.host, url_.port, authority_, send) : send({});
    while (io_.run_one_for(limit) != 0) {
    }
    kept_ = !result && parser.keep_alive();
    if (result) return {.body = fmt::format("{}: {}", url_.authority, stream_.explain(result))};
    return {parser.get().result_int(), std::move(parser.get().body()),
            std::string(parser.get()[http::field::content_disposition]),
            std::string(parser.get()["Halvard-Notes"])};
  }

 private:
  asio::io_context io_{1};
  Url url_;
  std::string authority_;
  std::shared_ptr<asio::ssl::context> trust_;
  Stream stream_;
  boost::beast::flat_buffer buffer_;
  int requests_ = 0;
  bool kept_ = false;
};

Api::Api(Access access, const std::string& instrument, Duration patience)
    : access_(std::move(access)), prefix_("/api/instruments/" + instrument), patience_(patience) {
  if (const auto cause = check_name(instrument)) throw Error("{}", *cause);
  if (access_.urls.empty()) throw Error("the cluster has no gateway");
}

Api::~Api() = default;

std::string Api::fetch(const std::string& path) {
  return download(path).body;
}

Api::File Api::download(const std::string& path) {
  return call(path, "");
}

nlohmann::json Api::get(const std::string& path) {
  return nlohmann::json::parse(fetch(path));
}

nlohmann::json Api::command(nlohmann::json body) {
  const bool closes = body["command"] == "close_source" && !check_name(body.value("name", ""));
  const std::string query = closes ? "?source=" + body["name"].get<std::string>() : "";
  body["ticket"] = get("/ticket" + query)["ticket"];
  return post("/commands", std::move(body));
}

nlohmann::json Api::post(const std::string& path, nlohmann::json body) {
  std::random_device entropy;
  if (!body.contains("id")) body["id"] = std::uniform_int_distribution<uint64_t>(1)(entropy);
  std::string text;
  try {
    text = body.dump();
  } catch (const nlohmann::json::type_error&) {
    throw Error("titles and names must be UTF-8 text");
  }
  return nlohmann::json::parse(call(path, text).body);
}

void Api::move_on() {
  connection_.reset();
  current_ = (current_ + 1) % access_.urls.size();
}

Api::File Api::call(const std::string& path, const std::string& body) {
  http::request<http::string_body> request(body.empty() ? http::verb::get : http::verb::post,
                                           prefix_ + path, 11, body);
  if (!access_.token.empty()) request.set(http::field::authorization, "Bearer " + access_.token);
  request.set(http::field::content_type, "application/json");
  request.prepare_payload();

  const auto began = std::chrono::steady_clock::now();
  const auto deadline = began + patience_;
  std::string cause;
  bool explained = false;
  // Each round waits twice as long, so a paused gateway costs little and a slow answer still comes.
  for (Duration limit = kFirstTry;; limit = std::min(2 * limit, patience_)) {
    // However many gateways make a round long, the first has time for a slow answer.
    Duration least = std::min<Duration>(std::chrono::steady_clock::now() - began, patience_);
    for (const size_t gateway : in_order_from(current_, access_.urls.size())) {
      if (std::exchange(current_, gateway) != gateway) connection_.reset();
      if (!connection_ || !connection_->usable()) {
        if (!cause.empty()) access_.find_again(gateway);
        connection_ = std::make_unique<Connection>(parse_url(access_.urls[current_]), access_);
      }
      Reply reply = connection_->exchange(request, std::max(limit, std::exchange(least, {})));
      if (reply.status == 200)
        return {std::move(reply.body), std::move(reply.disposition), std::move(reply.notes)};
      if ((reply.status == 401 || reply.status == 403) && !body.empty() && !cause.empty())
        throw Error("{}; an earlier try may take effect", cause_of(reply));
      if (reply.status != 0 && reply.status != 503) throw Refused(reply.status, cause_of(reply));
      explained = explained || reply.status != 0;
      if (reply.status != 0) cause = cause_of(reply);
      if (reply.status == 0) access_.find_again(gateway);
      if (!explained) cause = fmt::format("no gateway answers ({})", reply.body);
      connection_.reset();
    }
    current_ = 0;
    if (std::chrono::steady_clock::now() >= deadline) throw Error("{}", cause);
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace halvard::client
