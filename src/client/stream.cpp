#include "client/stream.hpp"

#include <boost/asio/connect.hpp>
#include <boost/asio/ssl/host_name_verification.hpp>

#include "base/error.hpp"

namespace halvard::client {

namespace asio = boost::asio;
using boost::system::error_code;

Stream::Stream(Socket socket, asio::ssl::context* tls)
    : socket_(std::make_unique<Socket>(std::move(socket))),
      tls_(tls != nullptr ? std::make_unique<Tls>(*socket_, *tls) : nullptr) {}

void Stream::handshake(Tls::handshake_type side, const Done& done) {
  error_code ignored;
  socket_->set_option(asio::ip::tcp::no_delay(true), ignored);
  if (!tls_) return done({});
  tls_->async_handshake(side, done);
}

void Stream::accept(const Done& done) {
  handshake(Tls::server, done);
}

void Stream::connect(const std::string& host, const std::string& port, const Done& done) {
  if (tls_) tls_->set_verify_callback(asio::ssl::host_name_verification(host));
  const auto connect_to = [this, done](const asio::ip::tcp::resolver::results_type& endpoints) {
    asio::async_connect(*socket_, endpoints, [this, done](error_code error, const auto& /*peer*/) {
      if (error) return done(error);
      handshake(Tls::client, done);
    });
  };
  const auto resolver = std::make_shared<asio::ip::tcp::resolver>(get_executor());
  error_code not_numeric;
  const auto numeric =
      resolver->resolve(host, port, asio::ip::tcp::resolver::numeric_host, not_numeric);
  if (!not_numeric) return connect_to(numeric);
  resolver->async_resolve(host, port,
                          [this, resolver, connect_to, done](error_code error, const auto& found) {
                            if (error || closed_)
                              return done(error ? error : asio::error::timed_out);
                            connect_to(found);
                          });
}

void Stream::close() {
  closed_ = true;
  error_code ignored;
  socket_->close(ignored);
}

std::shared_ptr<asio::ssl::context> make_trust(const Url& url, const std::string& authority) {
  if (!url.secure) return nullptr;
  if (authority.empty()) throw Error("no authority's certificate is given for {}", url.authority);
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  context->add_certificate_authority(asio::buffer(authority));
  context->set_verify_mode(asio::ssl::verify_peer);
  return context;
}

}  // namespace halvard::client
