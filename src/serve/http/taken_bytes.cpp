// It stands alone because only the kernel's header has this count, and Asio includes the C
// library's, which clashes with it.

#include "serve/http/taken_bytes.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace halvard::gateway {

uint64_t bytes_taken(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 ? info.tcpi_bytes_acked : 0;
}

}  // namespace halvard::gateway
