#pragma once

#include <fmt/format.h>

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/access/cluster.hpp"
#include "platform/real_env.hpp"

namespace halvard::cluster {

/// How hard hosts are tried.
struct Insistence {
  static constexpr Duration kRemindEvery = 10s;

  Duration limit{};
  /// A busy host drops a link that it was slow to greet. With more than one, the request must be
  /// harmless if it comes twice.
  uint32_t dials = 1;
  /// If it is set, it gets a line about the hosts that are still awaited, now and then.
  std::function<void(const std::string&)> remind;
};

/// Asks the `halvard up` of each host, and runs `env` until each has answered or its last link has
/// failed, or for the limit. Returns the replies, by host.
template <class Reply, class Request>
std::map<std::string, Reply> ask_each(shell::RealEnv& env, const std::vector<std::string>& hosts,
                                      const Request& request, const Insistence& insistence) {
  std::map<std::string, Reply> replies;
  std::set<std::string> awaited(hosts.begin(), hosts.end());
  std::list<std::unique_ptr<Link>> links;
  std::function<void(const std::string&, uint32_t)> dial = [&](const auto& host, uint32_t left) {
    Link& link = *links.emplace_back(env.dial(supervisor_address(host)));
    link.on_close = [&, host, left](const std::string& /*reason*/) {
      if (left > 1 && awaited.contains(host)) return dial(host, left - 1);
      awaited.erase(host);
    };
    link.on_message = [&, host](const Message& message) {
      (void)dispatch(message, [&](Reply reply) { replies.try_emplace(host, std::move(reply)); });
      awaited.erase(host);
    };
    link.send(request);
    // An `up` that does not know the request answers only this.
    link.send(ReportRequest{});
  };
  for (const std::string& host : std::set(awaited)) dial(host, insistence.dials);
  Pending reminder;
  const std::function<void()> remind_later = [&] {
    reminder = env.after(Insistence::kRemindEvery, [&] {
      insistence.remind(fmt::format("still waiting for {}", fmt::join(awaited, ", ")));
      remind_later();
    });
  };
  if (insistence.remind) remind_later();
  env.run_until([&] { return awaited.empty(); }, insistence.limit);
  return replies;
}

template <class Reply, class Request>
std::map<std::string, Reply> ask_each(shell::RealEnv& env, const std::vector<std::string>& hosts,
                                      const Request& request, Duration limit) {
  return ask_each<Reply>(env, hosts, request, Insistence{limit});
}

}  // namespace halvard::cluster
