#pragma once

#include <sys/uio.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "platform/network.hpp"

struct ssl_st;
struct bio_st;
namespace boost::asio::ssl {
class context;
}

namespace halvard::shell {

inline constexpr const char* kPeerClosed = "the peer closed the connection";

/// A process's TLS settings, each made on first use. They throw `Error` on bad credentials.
/// A certificate whose file is replaced is shown in new sessions within a second.
class TlsContexts {
 public:
  explicit TlsContexts(Credentials credentials);
  ~TlsContexts();
  TlsContexts(const TlsContexts&) = delete;
  TlsContexts& operator=(const TlsContexts&) = delete;

  /// If they are of another authority, `client` is made again from them. Open sessions go on.
  void follow(const Credentials& credentials);
  /// Trusts only the cluster's authority, and shows a member's certificate when asked.
  boost::asio::ssl::context& client();
  /// Takes a peer without a certificate too, which must then show a token.
  boost::asio::ssl::context& link_server();
  boost::asio::ssl::context& https_server();

 private:
  class Certificate;
  using Context = std::unique_ptr<boost::asio::ssl::context>;
  boost::asio::ssl::context& make_once(Context& context, int verify_mode, int least_version);
  static int show_own(ssl_st* session, void* self);
  static int show_by_name(ssl_st* session, void* self);

  Credentials credentials_;
  std::unique_ptr<Certificate> own_;
  std::unique_ptr<Certificate> of_aliases_;
  Context client_;
  Context link_server_;
  Context https_server_;
};

/// TLS on one socket. It reads the socket itself. What it encrypts is collected, so that the caller
/// sends many records in one system call, where OpenSSL would make one for each 16 KiB.
class TlsSession {
 public:
  enum class Side { kClient, kServer };

  TlsSession(boost::asio::ssl::context& context, int socket, Side side);
  ~TlsSession();
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  /// Before the handshake: the peer's certificate must be for this name or IP address.
  void expect_host(const std::string& host);
  /// Returns whether it is finished. If not, it has set `failure` or needs more input.
  bool handshake(std::string& failure);
  size_t read(std::span<const iovec> into, std::string& failure);
  /// Takes a bounded amount and returns its size, or 0 if the session is broken.
  size_t encrypt(std::span<const iovec> from);
  std::span<char> unsent() { return std::span(output_).subspan(sent_); }
  void mark_sent(size_t count);
  bool peer_has_certificate() const;

 private:
  static int collect(bio_st* bio, const char* data, int size);
  static int receive(bio_st* bio, char* data, int size);
  void explain(int result, std::string& failure) const;

  ssl_st* ssl_;
  int socket_;
  /// The last system call took less than it could, so another would find nothing.
  bool drained_ = false;
  bool ended_ = false;
  std::vector<char> output_;
  size_t sent_ = 0;
};

}  // namespace halvard::shell
