#include "cluster/placement/agreed_places.hpp"

#include <algorithm>

#include "cluster/placement/placement.hpp"

namespace halvard::cluster {
namespace {

std::set<std::string> hosts_under(const Places& places, const std::string& key) {
  const auto found = places.find(key);
  if (found == places.end()) return {};
  return {found->second.begin(), found->second.end()};
}

std::set<std::string> hosts_with_working_disks(const Places& places) {
  std::set<std::string> hosts;
  for (const char* role : kRolesWithDisks) hosts.merge(hosts_under(places, role));
  for (const std::string& host : hosts_under(places, kDrained)) hosts.erase(host);
  return hosts;
}

}  // namespace

bool takes_back(Facility facility, const Places& before, const Places& after) {
  if (places_fit(facility, after)) return false;
  keep_places(facility, before);
  const Places next = places_of(facility);
  return next == before || std::ranges::any_of(kRolesWithDisks, [&](const char* role) {
           const std::set<std::string> had = hosts_under(before, role);
           const std::set<std::string> has = hosts_under(after, role);
           return std::ranges::any_of(hosts_under(next, role), [&](const std::string& host) {
             return had.contains(host) && !has.contains(host);
           });
         });
}

bool is_agreed(const Places& before, const Places& after, const std::set<std::string>& hosts) {
  const std::set<std::string> earlier = hosts_with_working_disks(before);
  const auto agrees = [&](const std::string& host) { return hosts.contains(host); };
  return 2 * std::ranges::count_if(earlier, agrees) > std::ssize(earlier) ||
         std::ranges::all_of(hosts_with_working_disks(after), agrees);
}

}  // namespace halvard::cluster
