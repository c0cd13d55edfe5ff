#include "sdk/client/stream.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/error.hpp"

#include "base/parse_number.hpp"
#include "platform/host_names.hpp"
#include "platform/local_port.hpp"

namespace halvard::client {

namespace asio = boost::asio;
using boost::system::error_code;
using Side = shell::TlsSession::Side;

namespace {

constexpr char kTlsHandshakeByte = 0x16;

std::shared_ptr<asio::ssl::context> trust_in(const std::string& authority) {
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  context->add_certificate_authority(asio::buffer(authority));
  context->set_verify_mode(asio::ssl::verify_peer);
  return context;
}

}  // namespace

Stream::Stream(Socket socket, asio::ssl::context* tls)
    : socket_(std::move(socket)), context_(tls) {}

Stream::Stream(asio::io_context& io, Loose loose) : socket_(io), tls_(std::move(loose.tls)) {
  error_code error;
  socket_.assign(loose.protocol, loose.descriptor.get(), error);
  closed_ = error.failed();
  if (!closed_) loose.descriptor.release();
  socket_.non_blocking(true, error);
}

Stream::Loose Stream::loosen() && {
  error_code ignored;
  const asio::ip::tcp protocol = socket_.local_endpoint(ignored).protocol();
  return {shell::Descriptor(socket_.release(ignored)), protocol, std::move(tls_)};
}

void Stream::accept(bool plain_too, const Done& done) {
  if (!plain_too) return start(Side::kServer, "", done);
  const auto first = std::make_shared<char>();
  socket_.async_receive(asio::buffer(first.get(), 1), Socket::message_peek,
                        [this, first, done](error_code error, size_t /*bytes*/) {
                          if (error) return done(error);
                          if (*first != kTlsHandshakeByte) context_ = nullptr;
                          start(Side::kServer, "", done);
                        });
}

void Stream::connect(const std::string& host, const std::string& port, const std::string& authority,
                     const Done& done) {
  const auto connect_to = [=, this](const asio::ip::address& address) {
    const asio::ip::tcp::endpoint peer(address, parse_number<uint16_t>(port).value_or(0));
    socket_.async_connect(peer, [=, this](error_code error) {
      if (error) return done(error);
      if (context_ == nullptr && address.is_loopback() &&
          !shell::leads_to_own_user(socket_.local_endpoint(error), peer)) {
        return demand_proof(authority, done);
      }
      start(Side::kClient, host, done);
    });
  };
  error_code not_numeric;
  const asio::ip::address numeric = asio::ip::make_address(host, not_numeric);
  if (!not_numeric) return connect_to(numeric);

  // The timer's wait owns the lookup, so that it ends with the event loop.
  auto& io = static_cast<asio::io_context&>(get_executor().context());
  const auto timer =
      std::make_shared<asio::steady_timer>(io, asio::steady_timer::time_point::max());
  const auto found = std::make_shared<std::optional<asio::ip::address_v4>>();
  auto lookup = shell::find_address(
      [&io](std::function<void()> callback) { asio::post(io, std::move(callback)); },
      {.host = host},
      [found, weak = std::weak_ptr(timer)](const auto& address, const std::string& failure) {
        if (failure.empty()) *found = address;
        if (const auto waiting = weak.lock()) waiting->cancel();
      });
  timer->async_wait(
      [=, this, kept = std::pair(timer, std::move(lookup))](error_code /*cancelled*/) {
        if (closed_) return done(asio::error::timed_out);
        found->has_value() ? connect_to(**found) : done(asio::error::host_not_found);
      });
}

void Stream::close() {
  closed_ = true;
  error_code ignored;
  socket_.close(ignored);
}

std::string Stream::explain(error_code error) const {
  return failure_.empty() ? error.message() : failure_;
}

void Stream::start(Side side, const std::string& host, const Done& done) {
  error_code ignored;
  socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
  socket_.non_blocking(true, ignored);
  if (context_ == nullptr) return done({});
  tls_ = std::make_unique<shell::TlsSession>(*context_, socket_.native_handle(), side);
  if (!host.empty()) tls_->expect_host(host);
  handshake(done);
}

void Stream::demand_proof(const std::string& authority, const Done& done) {
  if (authority.empty()) {
    failure_ = "another user may be listening, and no authority is given";
    return done(asio::error::connection_aborted);
  }
  own_context_ = trust_in(authority);
  context_ = own_context_.get();
  // Any member will do, and a tunnel gives a gateway another name.
  start(Side::kClient, "", [this, done](error_code error) {
    if (error) failure_ = "its listener is no proven gateway: " + explain(error);
    done(error);
  });
}

void Stream::handshake(const Done& done) {
  // The session reads by the descriptor's number, which may be another's once it is closed.
  if (closed_) return done(asio::error::operation_aborted);
  const bool finished = tls_->handshake(failure_);
  flush(0, [this, done, finished](error_code error, size_t /*bytes*/) {
    if (error || finished || tls_error()) return done(error ? error : tls_error());
    socket_.async_wait(Socket::wait_read, [this, done](error_code waited) {
      waited ? done(waited) : handshake(done);
    });
  });
}

error_code Stream::tls_error() const {
  if (closed_) return asio::error::operation_aborted;
  if (failure_.empty()) return {};
  return failure_ == shell::kPeerClosed ? error_code(asio::error::eof)
                                        : error_code(asio::error::connection_aborted);
}

void Stream::read(std::vector<iovec> into, Transferred done) {
  if (into.empty() || tls_error()) return complete(std::move(done), tls_error());
  if (!drained_) {
    size_t room = 0;
    for (const iovec& piece : into) room += piece.iov_len;
    const size_t bytes = tls_->read(into, failure_);
    drained_ = bytes < room;
    if (bytes != 0) return complete(std::move(done), {}, bytes);
    if (tls_error()) return complete(std::move(done), tls_error());
  }
  socket_.async_wait(Socket::wait_read, [this, into = std::move(into),
                                         done = std::move(done)](error_code error) mutable {
    drained_ = false;
    error ? done(error, 0) : read(std::move(into), std::move(done));
  });
}

void Stream::write(const std::vector<iovec>& from, Transferred done) {
  const size_t bytes = tls_->encrypt(from);
  if (bytes == 0 && !from.empty()) return complete(std::move(done), asio::error::broken_pipe);
  flush(bytes, std::move(done));
}

void Stream::flush(size_t bytes, Transferred done) {
  error_code error;
  while (!error && !tls_->unsent().empty()) {
    const std::span<char> unsent = tls_->unsent();
    tls_->mark_sent(socket_.write_some(asio::buffer(unsent.data(), unsent.size()), error));
  }
  if (error != asio::error::would_block) return complete(std::move(done), error, bytes);
  socket_.async_wait(Socket::wait_write,
                     [this, bytes, done = std::move(done)](error_code waited) mutable {
                       waited ? done(waited, 0) : flush(bytes, std::move(done));
                     });
}

void Stream::complete(Transferred done, error_code error, size_t bytes) {
  asio::post(get_executor(), [done = std::move(done), error, bytes] { done(error, bytes); });
}

std::shared_ptr<asio::ssl::context> make_trust(const Url& url, const std::string& authority) {
  if (!url.secure) return nullptr;
  if (authority.empty()) throw Error("no authority's certificate is given for {}", url.authority);
  return trust_in(authority);
}

}  // namespace halvard::client
