#include "adapters/epics/program/access.hpp"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <bit>
#include <ranges>
#include <vector>

#include "base/error.hpp"

namespace halvard::epics {
namespace {

/// A client that has searched by broadcast connects from that interface's address.
void add_own_addresses(std::vector<std::string>& hosts) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) throw Error("this machine's addresses could not be listed");
  for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
    if (one->ifa_addr == nullptr || one->ifa_addr->sa_family != AF_INET) continue;
    const auto bytes =
        std::bit_cast<std::array<uint8_t, 4>>(std::bit_cast<sockaddr_in>(*one->ifa_addr).sin_addr);
    hosts.push_back(fmt::to_string(fmt::join(bytes, ".")));
  }
  freeifaddrs(first);
}

}  // namespace

std::string rules_for_hosts(const std::string& hosts, bool allow_commands) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '.' || letter == '-' || letter == '_';
  };
  std::vector<std::string> names;
  for (const auto part : std::views::split(hosts, ',')) {
    const std::string name(part.begin(), part.end());
    if (name.empty() || !std::ranges::all_of(name, is_plain))
      throw Error("{:?} in --hosts is no host's name or IPv4 address", name);
    name == "localhost" ? add_own_addresses(names) : names.push_back(name);
  }
  return fmt::format(
      "HAG(known) {{ \"{}\" }}\n"
      "ASG(DEFAULT) {{ RULE(1, READ) {{ HAG(known) }} }}\n"
      "ASG(COMMAND) {{ RULE(1, READ) {{ HAG(known) }} {} }}\n",
      fmt::join(names, "\", \""), allow_commands ? "RULE(0, WRITE) { HAG(known) }" : "");
}

}  // namespace halvard::epics
