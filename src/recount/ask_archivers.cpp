#include "recount/ask_archivers.hpp"

namespace halvard::recount {
namespace {

constexpr Duration kPatienceForOne = 2s;
constexpr Duration kPatienceForSeveral = 10s;
constexpr Duration kDialAgainAfter = 200ms;

}  // namespace

std::map<Address, Bytes> ask_archivers(shell::RealEnv& env, const std::vector<Address>& archivers,
                                       const Packet& request) {
  std::map<Address, Bytes> replies;
  std::map<Address, std::unique_ptr<Link>> links;
  for (const Instant start = env.now();;) {
    for (const Address& archiver : archivers) {
      std::unique_ptr<Link>& link = links[archiver];
      if (link || replies.contains(archiver)) continue;
      link = env.dial(archiver);
      link->on_message = [&replies, archiver](const Message& reply) {
        replies[archiver] = reply.body;
      };
      link->on_close = [&link](const std::string& /*reason*/) { link.reset(); };
      link->send_packet(request);
    }
    if (env.run_until([&] { return replies.size() == archivers.size(); }, kDialAgainAfter)) break;
    const bool last = replies.size() + 1 == archivers.size() && !replies.empty();
    if (env.now() - start > (last ? kPatienceForOne : kPatienceForSeveral)) break;
  }
  return replies;
}

}  // namespace halvard::recount
