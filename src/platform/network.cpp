#include "platform/network.hpp"

#include <arpa/inet.h>

namespace halvard::shell {

bool is_loopback(const std::string& host) {
  in_addr address{};
  return host == "localhost" || (::inet_pton(AF_INET, host.c_str(), &address) == 1 &&
                                 ntohl(address.s_addr) >> 24 == IN_LOOPBACKNET);
}

std::string listening_address(const std::string& host) {
  if (host == "localhost") return "127.0.0.1";
  return is_loopback(host) ? host : "0.0.0.0";
}

}  // namespace halvard::shell
