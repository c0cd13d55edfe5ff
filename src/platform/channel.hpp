#pragma once

#include <sys/uio.h>

#include <boost/asio/thread_pool.hpp>

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "platform/files.hpp"
#include "platform/loop.hpp"
#include "platform/tls.hpp"

namespace halvard::shell {

/// A connected socket that never blocks, with or without TLS.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  Channel(Loop& loop, Descriptor socket, std::unique_ptr<TlsSession> tls);
  ~Channel();
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  /// Finishes connecting, and calls back even if that fails. With `aside`, which is joined before
  /// the loop ends, the arithmetic is done there.
  void handshake(std::function<void()> done, boost::asio::thread_pool* aside = nullptr);

  /// Both return how many bytes they moved: 0 if the socket is not ready, or has failed.
  /// A read that does not fill `into` has taken all that there was.
  size_t read(std::span<const iovec> into);
  size_t write(std::span<const iovec> from);
  /// Sends what `write` took but could not send yet, and returns whether that is done.
  bool flush();

  /// Each calls back once, unless the channel is closed or destroyed first.
  void when_readable(std::function<void()> callback);
  void when_writable(std::function<void()> callback);

  /// Why nothing more can be read. Empty until then.
  const std::string& failure() const { return failure_; }
  bool write_failed() const { return write_failed_; }
  /// Whether the peer has the cluster's certificate or, on a Unix socket, this process's user id.
  bool peer_is_member();

  /// Null within a machine.
  const std::shared_ptr<SocketGauge>& gauge() const { return gauge_; }

  /// Gives the socket to a new channel on another loop. No wait of this one calls back any more.
  std::shared_ptr<Channel> move_to(Loop& loop);
  void finish_writing();
  void close(std::string reason);

 private:
  void go_on_with_handshake(bool finished, std::function<void()> done,
                            boost::asio::thread_pool* aside);
  size_t send(std::span<const iovec> from);
  void stop_waiting();

  Loop& loop_;
  Descriptor socket_;
  Poller::Watch watch_;
  std::unique_ptr<TlsSession> tls_;
  std::shared_ptr<SocketGauge> gauge_;
  std::string failure_;
  bool write_failed_ = false;
  /// Another thread has `tls_` and is reading the socket, so closing has to wait.
  bool lent_ = false;
  bool close_on_return_ = false;
};

}  // namespace halvard::shell
