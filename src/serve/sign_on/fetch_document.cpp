#include "serve/sign_on/fetch_document.hpp"

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include <optional>

#include "base/error.hpp"
#include "base/time.hpp"
#include "platform/local_port.hpp"
#include "sdk/client/url.hpp"

namespace halvard::gateway {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kFetchTime = 5s;
constexpr Duration kLookForGivingUp = 50ms;
constexpr size_t kMaxDocumentBytes = 256 << 10;

/// One request, on an event loop of its own. The loop is never run again once a step has failed.
class DocumentFetch {
 public:
  DocumentFetch(const std::string& url, const std::atomic<bool>& given_up)
      : url_(client::parse_url(url)), given_up_(given_up) {
    const size_t path = url.find('/', url.find("//") + 2);
    request_ = {http::verb::get, path == std::string::npos ? "/" : url.substr(path), 11};
    request_.set(http::field::host, url_.authority);
    request_.set(http::field::accept, "application/json");
    request_.set(http::field::user_agent, "halvard");
    request_.keep_alive(false);
    parser_.body_limit(kMaxDocumentBytes);
  }

  std::string run() {
    connect();
    if (!url_.secure) {
      if (!shell::leads_to_own_user(socket_.local_endpoint(), socket_.remote_endpoint()))
        throw Error("another user listens there, so it must use https");
      return exchange(socket_);
    }
    asio::ssl::context trust(asio::ssl::context::tls_client);
    trust.set_default_verify_paths();
    trust.set_verify_mode(asio::ssl::verify_peer);
    SSL_CTX_set_min_proto_version(trust.native_handle(), TLS1_2_VERSION);
    asio::ssl::stream<tcp::socket&> tls(socket_, trust);
    SSL* const session = tls.native_handle();
    if (SSL_set1_host(session, url_.host.c_str()) != 1 ||
        SSL_ctrl(session, SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name,
                 url_.host.data()) != 1) {
      throw Error("TLS cannot take the host's name");
    }
    await([&](auto done) { tls.async_handshake(asio::ssl::stream_base::client, done); });
    return exchange(tls);
  }

 private:
  void connect() {
    tcp::resolver resolver(io_);
    tcp::resolver::results_type addresses;
    await([&](auto done) {
      resolver.async_resolve(url_.host, url_.port, [&, done](error_code error, auto found) {
        addresses = std::move(found);
        done(error);
      });
    });
    await([&](auto done) { asio::async_connect(socket_, addresses, done); });
  }

  std::string exchange(auto& stream) {
    await([&](auto done) { http::async_write(stream, request_, done); });
    await([&](auto done) { http::async_read(stream, buffer_, parser_, done); });
    if (parser_.get().result() != http::status::ok)
      throw Error("it answers with status {}", parser_.get().result_int());
    return parser_.release().body();
  }

  void await(const auto& start) {
    std::optional<error_code> outcome;
    start([&outcome](error_code error, const auto&... /*results*/) { outcome = error; });
    io_.restart();
    while (!outcome && !given_up_ && std::chrono::steady_clock::now() < deadline_)
      io_.run_one_for(kLookForGivingUp);
    if (!outcome) throw Error("it does not answer");
    if (outcome->failed()) throw Error("{}", outcome->message());
  }

  client::Url url_;
  const std::atomic<bool>& given_up_;
  std::chrono::steady_clock::time_point deadline_ = std::chrono::steady_clock::now() + kFetchTime;
  http::request<http::empty_body> request_;
  http::response_parser<http::string_body> parser_;
  boost::beast::flat_buffer buffer_;
  asio::io_context io_;
  tcp::socket socket_{io_};
};

}  // namespace

std::string fetch_document(const std::string& url, const std::atomic<bool>& given_up) try {
  return DocumentFetch(url, given_up).run();
} catch (const std::exception& error) {
  throw Error("{}: {}", url, error.what());
}

}  // namespace halvard::gateway
