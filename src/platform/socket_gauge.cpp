#include "platform/socket_gauge.hpp"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "platform/loop.hpp"
#include "runtime/durations.hpp"

namespace halvard::shell {
namespace {

/// Older bytes seem only as old as the oldest mark.
constexpr size_t kMaxMarks = 128;

/// The kernel's `tcp_info`. Some C libraries declare only its first 104 bytes.
struct TcpInfo {
  std::array<uint32_t, 36> earlier_fields;
  uint32_t unsent_bytes;
  uint32_t min_rtt;
};

}  // namespace

void SocketGauge::note_written(size_t bytes, Instant now) {
  const std::scoped_lock lock(mutex_);
  if (marks_.empty() || now - marks_.back().at > port::kShortQueue / 2) {
    if (marks_.size() == kMaxMarks) marks_.pop_front();
    marks_.push_back({written_, now});
  }
  written_ += bytes;
}

void SocketGauge::close() {
  const std::scoped_lock lock(mutex_);
  socket_ = -1;
}

std::optional<PathState> SocketGauge::read(Instant now) {
  const std::scoped_lock lock(mutex_);
  if (socket_ < 0 || marks_.empty()) return std::nullopt;
  TcpInfo info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket_, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  tcp_info head{};
  std::memcpy(&head, &info, std::min(sizeof head, sizeof info));
  // It is probing a closed window, or trying a silent machine again.
  if (head.tcpi_backoff > 0 || (head.tcpi_unacked == 0 && info.unsent_bytes > 0))
    return std::nullopt;
  int awaited = 0;
  if (head.tcpi_unacked > 0) ::ioctl(socket_, SIOCOUTQ, &awaited);  // NOLINT(*-vararg)
  const uint64_t acknowledged = written_ - std::min(written_, static_cast<uint64_t>(awaited));
  const auto after = std::ranges::upper_bound(marks_, acknowledged, {}, &Mark::offset);
  const Mark& oldest = after == marks_.begin() ? *after : *std::prev(after);
  return PathState{.round_trip = 1us * head.tcpi_rtt,
                   .least_round_trip = 1us * std::min(info.min_rtt, head.tcpi_rtt),
                   .acknowledged_ago = 1ms * head.tcpi_last_ack_recv,
                   .written_ago = now - oldest.at,
                   .awaits_acknowledgement = awaited > 0,
                   .sparse = written_ - oldest.offset <= head.tcpi_snd_mss};
}

std::vector<PathState> read_gauges(
    const std::multimap<std::string, std::shared_ptr<SocketGauge>>& gauges) {
  std::vector<PathState> paths;
  for (const auto& [peer, gauge] : gauges) {
    std::optional<PathState> path = gauge->read(Loop::now());
    if (!path) continue;
    path->peer = peer;
    paths.push_back(std::move(*path));
  }
  return paths;
}

}  // namespace halvard::shell
