#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "runtime/path_state.hpp"

namespace halvard::shell {

/// Reads a TCP socket's `PathState` from the kernel. The socket may be on a link thread, so any
/// thread may call it. Nothing is asked of the kernel until somebody wants to know.
class SocketGauge {
 public:
  explicit SocketGauge(int socket) : socket_(socket) {}

  void note_written(size_t bytes, Instant now);
  /// Call it before the socket is closed.
  void close();
  /// Nothing if it is closed, has carried nothing, or its peer has stopped reading.
  std::optional<PathState> read(Instant now);

 private:
  /// The bytes from `offset` on were written no earlier than `at`, and soon after it.
  struct Mark {
    uint64_t offset = 0;
    Instant at;
  };

  std::mutex mutex_;
  int socket_;
  uint64_t written_ = 0;
  std::deque<Mark> marks_;
};

std::vector<PathState> read_gauges(
    const std::multimap<std::string, std::shared_ptr<SocketGauge>>& gauges);

}  // namespace halvard::shell
