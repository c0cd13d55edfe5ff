#include "ops/supervisor/archive_holders.hpp"

#include <algorithm>
#include <ranges>

#include "storage/archive/messages.hpp"

namespace halvard::cluster {

HostGroups ask_holding_groups(shell::RealEnv& env, const Facility& facility, Duration limit) {
  std::vector<std::string> instruments;
  std::ranges::transform(facility.instruments, std::back_inserter(instruments), &Instrument::name);
  std::ranges::copy(facility.former | std::views::keys, std::back_inserter(instruments));

  std::vector<Process> archivers = facility.processes("archiver");
  std::erase_if(archivers, [&](const Process& one) { return facility.is_replaced(one.host); });
  ArchivedRanges archived;
  std::map<Address, size_t> replies;
  std::set<Address> awaited;
  std::vector<std::unique_ptr<Link>> links;
  for (const Process& archiver : archivers) {
    const Address address = *awaited.insert(archiver.address()).first;
    Link& link = *links.emplace_back(env.dial(address));
    link.on_close = [&awaited, address](const std::string& /*reason*/) { awaited.erase(address); };
    link.on_message = [&, address](const Message& message) {
      (void)dispatch(message, [&](const archive::HoldingsReply& reply) {
        for (const archive::Holding& holding : reply.holdings) {
          log::Ranges& held = archived[holding.stream][archiver.host];
          if (!holding.unsound) held = log::in_either(held, holding.held);
        }
        if (++replies[address] == instruments.size()) awaited.erase(address);
      });
    };
    for (const std::string& instrument : instruments)
      link.send(archive::HoldingsRequest{instrument});
  }
  env.run_until([&] { return awaited.empty(); }, limit);

  HostGroups groups = holding_groups(archived);
  for (const Process& archiver : archivers) {
    if (replies[archiver.address()] == instruments.size() ||
        std::ranges::count(facility.drained, archiver.host) > 0) {
      continue;
    }
    for (const Process& other : archivers) {
      const auto [first, second] = std::minmax(archiver.host, other.host);
      if (first != second) groups.insert({{first, second}});
    }
  }
  return groups;
}

}  // namespace halvard::cluster
