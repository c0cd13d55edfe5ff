#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/access/cluster.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// Asks the `halvard up` of each host, and runs `env` until each has answered or its link has
/// failed, or for `limit`. Returns the replies, by host.
template <class Reply, class Request>
std::map<std::string, Reply> ask_each(shell::RealEnv& env, const std::vector<std::string>& hosts,
                                      const Request& request, Duration limit) {
  std::map<std::string, Reply> replies;
  std::set<std::string> awaited(hosts.begin(), hosts.end());
  std::vector<std::unique_ptr<Link>> links;
  for (const std::string& host : std::set(awaited)) {
    Link& link = *links.emplace_back(env.dial(supervisor_address(host)));
    link.on_close = [&awaited, host](const std::string& /*reason*/) { awaited.erase(host); };
    link.on_message = [&, host](const Message& message) {
      (void)dispatch(message, [&](Reply reply) { replies[host] = std::move(reply); });
      awaited.erase(host);
    };
    link.send(request);
    // An `up` that does not know the request answers only this.
    link.send(ReportRequest{});
  }
  env.run_until([&] { return awaited.empty(); }, limit);
  return replies;
}

}  // namespace halvard::cluster
