#include "serve/offline/ask_archivers.hpp"

#include "serve/offline/archiver_patience.hpp"

namespace halvard::offline {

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
    const size_t missing = archivers.size() - replies.size();
    if (env.now() - start > patience_for_archivers(missing, archivers.size())) break;
  }
  return replies;
}

}  // namespace halvard::offline
