#include "platform/tls.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/ssl/context.hpp>

#include <algorithm>
#include <array>
#include <cstring>
#include <mutex>

#include "base/check.hpp"
#include "base/error.hpp"
#include "platform/files.hpp"

namespace halvard::shell {
namespace {

namespace ssl = boost::asio::ssl;

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
/// How much one system call reads ahead. It stays in the cache.
constexpr size_t kReadAheadBytes = size_t{128} << 10;
/// How much is encrypted for one. A piece at full rate fits, and so leaves no short packet over.
constexpr size_t kBatchBytes = size_t{256} << 10;

}  // namespace

/// A certificate with its chain and key, as their files last had them together.
class TlsContexts::Certificate {
 public:
  Certificate(std::filesystem::path chain, std::filesystem::path key)
      : chain_(std::move(chain)), key_(std::move(key)) {
    read();
  }

  int show_in(SSL* session) {
    const std::scoped_lock lock(mutex_);
    try {
      if (std::chrono::steady_clock::now() - read_at_ > 1s) read();
    } catch (const Error&) {
      // One of the two may have been replaced before the other.
      ERR_clear_error();
    }
    SSL_CTX* const holder = holder_->native_handle();
    STACK_OF(X509)* chain = nullptr;
    SSL_CTX_get0_chain_certs(holder, static_cast<void*>(&chain));
    return SSL_use_cert_and_key(session, SSL_CTX_get0_certificate(holder),
                                SSL_CTX_get0_privatekey(holder), chain, 1);
  }

 private:
  void read() {
    read_at_ = std::chrono::steady_clock::now();
    const std::string chain = read_file(chain_);
    if (holder_ && chain == text_) return;
    auto holder = std::make_unique<ssl::context>(ssl::context::tls);
    try {
      holder->use_certificate_chain(boost::asio::buffer(chain));
      holder->use_private_key_file(key_, ssl::context::pem);
    } catch (const boost::system::system_error& error) {
      throw Error("cannot use the certificate {} with the key {}: {}", chain_.string(),
                  key_.string(), error.what());
    }
    if (SSL_CTX_check_private_key(holder->native_handle()) != 1)
      throw Error("{} is not the key of the certificate {}", key_.string(), chain_.string());
    holder_ = std::move(holder);
    text_ = chain;
  }

  std::filesystem::path chain_;
  std::filesystem::path key_;
  std::mutex mutex_;
  Instant read_at_;
  std::string text_;
  Context holder_;
};

int TlsContexts::show_own(SSL* session, void* self) {
  return static_cast<TlsContexts*>(self)->own_->show_in(session);
}

int TlsContexts::show_by_name(SSL* session, void* self) {
  const TlsContexts& contexts = *static_cast<TlsContexts*>(self);
  const char* const name = SSL_get_servername(session, TLSEXT_NAMETYPE_host_name);
  const bool is_alias =
      name != nullptr && std::ranges::count(contexts.credentials_.aliases,
                                            boost::to_lower_copy(std::string(name))) > 0;
  return is_alias ? contexts.of_aliases_->show_in(session) : show_own(session, self);
}

TlsContexts::TlsContexts(Credentials credentials) : credentials_(std::move(credentials)) {}
TlsContexts::~TlsContexts() = default;

ssl::context& TlsContexts::make_once(Context& context, int verify_mode, int least_version) {
  if (context) return *context;
  auto made = std::make_unique<ssl::context>(ssl::context::tls);
  try {
    made->add_certificate_authority(boost::asio::buffer(credentials_.authority));
  } catch (const boost::system::system_error& error) {
    throw Error("cannot use the cluster's certificates: {}", error.what());
  }
  SSL_CTX* native = made->native_handle();
  if (credentials_.member()) {
    if (!own_) own_ = std::make_unique<Certificate>(credentials_.certificate, credentials_.key);
    SSL_CTX_set_cert_cb(native, show_own, this);
  }
  SSL_CTX_set_verify(native, verify_mode, nullptr);
  SSL_CTX_set_min_proto_version(native, least_version);
  SSL_CTX_set_ciphersuites(native, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_cipher_list(native, "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_num_tickets(native, 0);
  context = std::move(made);
  return *context;
}

void TlsContexts::follow(const Credentials& credentials) {
  if (credentials.authority == credentials_.authority) return;
  credentials_ = credentials;
  client_.reset();
  if (own_ && credentials.member())
    own_ = std::make_unique<Certificate>(credentials.certificate, credentials.key);
}

ssl::context& TlsContexts::client() {
  // Debian's etcd goes no higher than TLS 1.2.
  return make_once(client_, SSL_VERIFY_PEER, TLS1_2_VERSION);
}

ssl::context& TlsContexts::link_server() {
  return make_once(link_server_, SSL_VERIFY_PEER, TLS1_3_VERSION);
}

ssl::context& TlsContexts::https_server() {
  ssl::context& context = make_once(https_server_, SSL_VERIFY_NONE, TLS1_2_VERSION);
  if (!of_aliases_ && !credentials_.alias_key.empty()) {
    of_aliases_ =
        std::make_unique<Certificate>(credentials_.alias_certificate, credentials_.alias_key);
    SSL_CTX_set_cert_cb(context.native_handle(), show_by_name, this);
  }
  return context;
}

TlsSession::TlsSession(ssl::context& context, int socket, Side side)
    : ssl_(SSL_new(context.native_handle())), socket_(socket) {
  static const BIO_METHOD* const plumbing = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "plumbing");
    BIO_meth_set_write(method, collect);
    BIO_meth_set_read(method, receive);
    BIO_meth_set_ctrl(method, [](BIO* bio, int command, long, void*) -> long {
      if (command == BIO_CTRL_EOF)
        return static_cast<TlsSession*>(BIO_get_data(bio))->ended_ ? 1 : 0;
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  BIO* both = BIO_new(plumbing);
  HALVARD_CHECK(ssl_ != nullptr && both != nullptr);
  BIO_set_data(both, this);
  BIO_set_init(both, 1);
  SSL_set_bio(ssl_, both, both);
  // Messages carry their own lengths, so a cut is noticed without TLS's closing alert.
  SSL_set_options(ssl_, SSL_OP_IGNORE_UNEXPECTED_EOF | SSL_OP_NO_RENEGOTIATION);
  SSL_set_read_ahead(ssl_, 1);
  SSL_set_default_read_buffer_len(ssl_, kReadAheadBytes);
  if (side == Side::kClient) {
    SSL_set_connect_state(ssl_);
  } else {
    SSL_set_accept_state(ssl_);
  }
}

TlsSession::~TlsSession() {
  SSL_free(ssl_);
}

int TlsSession::collect(BIO* bio, const char* data, int size) {
  std::vector<char>& output = static_cast<TlsSession*>(BIO_get_data(bio))->output_;
  output.insert(output.end(), data, data + size);
  return size;
}

int TlsSession::receive(BIO* bio, char* data, int size) {
  TlsSession& self = *static_cast<TlsSession*>(BIO_get_data(bio));
  BIO_clear_retry_flags(bio);
  const ssize_t count =
      self.drained_ ? -1 : ::recv(self.socket_, data, static_cast<size_t>(size), 0);
  if (self.drained_ || (count < 0 && (errno == EAGAIN || errno == EINTR))) BIO_set_retry_read(bio);
  self.drained_ = count < size;
  self.ended_ = count == 0;
  return static_cast<int>(count);
}

void TlsSession::explain(int result, std::string& failure) const {
  const int kind = SSL_get_error(ssl_, result);
  if (kind == SSL_ERROR_WANT_READ) return;
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  if (kind == SSL_ERROR_SSL && reason != nullptr) {
    const long verdict = SSL_get_verify_result(ssl_);
    failure = verdict == X509_V_OK
                  ? fmt::format("TLS: {}", reason)
                  : fmt::format("TLS: the peer's certificate is not this cluster's: {}",
                                X509_verify_cert_error_string(verdict));
  } else {
    failure = kind == SSL_ERROR_SYSCALL && errno != 0 ? last_error() : kPeerClosed;
  }
  ERR_clear_error();
}

void TlsSession::expect_host(const std::string& host) {
  HALVARD_CHECK(!host.empty() && SSL_set1_host(ssl_, host.c_str()) == 1);
}

bool TlsSession::handshake(std::string& failure) {
  ERR_clear_error();
  drained_ = false;
  const int result = SSL_do_handshake(ssl_);
  if (result != 1) explain(result, failure);
  return result == 1;
}

size_t TlsSession::read(std::span<const iovec> into, std::string& failure) {
  if (ERR_peek_error() != 0) ERR_clear_error();
  drained_ = false;
  size_t total = 0;
  for (const iovec& piece : into) {
    for (size_t filled = 0; filled < piece.iov_len;) {
      size_t count = 0;
      const int result = SSL_read_ex(ssl_, static_cast<char*>(piece.iov_base) + filled,
                                     piece.iov_len - filled, &count);
      if (result != 1) {
        explain(result, failure);
        return total;
      }
      filled += count;
      total += count;
    }
  }
  return total;
}

size_t TlsSession::encrypt(std::span<const iovec> from) {
  // Small pieces share a record; whole records are encrypted from where they lie.
  std::array<char, kRecordBytes> record;  // NOLINT(*-member-init)
  size_t staged = 0;
  size_t taken = 0;
  bool healthy = true;
  const auto seal = [&](const char* data, size_t size) {
    healthy = healthy && (size == 0 || SSL_write(ssl_, data, static_cast<int>(size)) > 0);
  };
  for (const iovec& piece : from) {
    std::span rest(static_cast<const char*>(piece.iov_base), piece.iov_len);
    while (!rest.empty() && taken < kBatchBytes) {
      const size_t count = std::min(rest.size(), kRecordBytes - staged);
      if (count == kRecordBytes) {
        seal(rest.data(), count);
      } else {
        std::memcpy(record.data() + staged, rest.data(), count);
        staged += count;
        if (staged == kRecordBytes) seal(record.data(), std::exchange(staged, 0));
      }
      taken += count;
      rest = rest.subspan(count);
    }
  }
  seal(record.data(), staged);
  return healthy ? taken : 0;
}

void TlsSession::mark_sent(size_t count) {
  sent_ += count;
  if (sent_ < output_.size()) return;
  output_.clear();
  sent_ = 0;
}

bool TlsSession::peer_has_certificate() const {
  return SSL_get0_peer_certificate(ssl_) != nullptr && SSL_get_verify_result(ssl_) == X509_V_OK;
}

}  // namespace halvard::shell
