#include "platform/local_port.hpp"

#include <fmt/format.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>
#include <optional>

namespace halvard::shell {
namespace {

using boost::asio::ip::tcp;

bool switch_option(int socket, int option, int on) {
  return ::setsockopt(socket, SOL_SOCKET, option, &on, sizeof on) == 0;
}

void copy_address(const boost::asio::ip::address& address, void* into) {
  const auto copy = [into](const auto& bytes) { std::memcpy(into, bytes.data(), bytes.size()); };
  address.is_v4() ? copy(address.to_v4().to_bytes()) : copy(address.to_v6().to_bytes());
}

/// The socket at `own` that is connected to `other`, or else the one that listens there.
std::optional<inet_diag_msg> find_socket(const tcp::endpoint& own, const tcp::endpoint& other) {
  struct {
    nlmsghdr head;
    inet_diag_req_v2 body;
  } question{};
  question.head = {.nlmsg_len = sizeof question,
                   .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                   .nlmsg_flags = NLM_F_REQUEST};
  question.body = {.sdiag_family = static_cast<uint8_t>(own.protocol().family()),
                   .sdiag_protocol = IPPROTO_TCP,
                   .id = {.idiag_sport = htons(own.port()),
                          .idiag_dport = htons(other.port()),
                          .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  copy_address(own.address(), &question.body.id.idiag_src);
  copy_address(other.address(), &question.body.id.idiag_dst);
  struct {
    nlmsghdr head;
    inet_diag_msg body;
  } answer{};
  const Descriptor kernel(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (::send(kernel.get(), &question, sizeof question, 0) < 0 ||
      ::recv(kernel.get(), &answer, sizeof answer, MSG_DONTWAIT) != sizeof answer ||
      answer.head.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  return answer.body;
}

}  // namespace

Descriptor claim_name(std::string_view name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  Descriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return Descriptor();
  }
  return socket;
}

// SO_REUSEPORT shares a port within one user, and SO_REUSEADDR with anybody. The second is needed
// only to bind past connections that are closing.
Descriptor hold_port(const tcp::endpoint& endpoint) {
  Descriptor socket(::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  const bool held =
      switch_option(socket.get(), SO_REUSEPORT, 1) &&
      switch_option(socket.get(), SO_REUSEADDR, 1) &&
      ::bind(socket.get(), endpoint.data(), static_cast<socklen_t>(endpoint.size())) == 0 &&
      switch_option(socket.get(), SO_REUSEADDR, 0);
  return held ? std::move(socket) : Descriptor();
}

HeldPortListener::HeldPortListener(boost::asio::io_context& io, const tcp::endpoint& endpoint)
    : claim(claim_name(
          fmt::format("halvard-listener-{}-{}", endpoint.address().to_string(), endpoint.port()))),
      acceptor(io, endpoint.protocol()) {
  if (!claim) throw boost::system::system_error(boost::asio::error::address_in_use);
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  if (endpoint.address().is_loopback()) switch_option(acceptor.native_handle(), SO_REUSEPORT, 1);
  acceptor.bind(endpoint);
  acceptor.listen();
}

// A connection that nobody has accepted yet has no inode, and some kernels call it root's. It dies
// with its listener, so if it is still there, that is the listener that was found just before.
bool leads_to_own_user(const tcp::endpoint& near, const tcp::endpoint& far) {
  const auto is_own = [](const inet_diag_msg& one) {
    return one.idiag_uid == 0 || one.idiag_uid == ::geteuid();
  };
  const auto listener = find_socket(far, {far.protocol(), 0});
  const auto end = find_socket(far, near);
  if (!end || end->id.idiag_dport == 0) return false;
  return end->idiag_inode != 0 ? is_own(*end) : listener && is_own(*listener);
}

}  // namespace halvard::shell
