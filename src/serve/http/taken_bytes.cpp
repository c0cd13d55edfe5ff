// It stands alone because only the kernel's header has this count, and Asio includes the C
// library's, which clashes with it.

#include "serve/http/taken_bytes.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace halvard::gateway {
namespace {

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 ? info : tcp_info{};
}

}  // namespace

uint64_t bytes_taken(int socket) {
  return info_of(socket).tcpi_bytes_acked;
}

Duration since_last_byte(int socket) {
  return std::chrono::milliseconds(info_of(socket).tcpi_last_data_recv);
}

}  // namespace halvard::gateway
