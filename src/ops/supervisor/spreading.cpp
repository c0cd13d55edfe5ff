#include "ops/supervisor/spreading.hpp"

#include <utility>

#include "ops/supervisor/guessing.hpp"

namespace halvard::cluster {
namespace {

bool are_in_step(const HostRecord& one, const HostRecord& other) {
  return one.changes == other.changes && one.agreed.has_value() == other.agreed.has_value() &&
         one.places == other.places;
}

/// The best record and its host. Its change counts as agreed if enough of the hosts have made it.
std::pair<std::string, HostRecord> best_news(const HostRecords& records, const Facility& facility) {
  std::pair<std::string, HostRecord> news = *records.begin();
  HostRecord& best = news.second;
  for (const auto& [host, record] : records) {
    if (!are_in_step(record, best) && supersedes(record, best, facility)) news = {host, record};
  }
  std::set<std::string> agreeing;
  for (const auto& [host, record] : records) {
    if (record.places != best.places) continue;
    agreeing.insert(host);
    if (!record.agreed) best.agreed.reset();
  }
  if (best.agreed && is_agreed(best.agreed->places, best.places, agreeing)) best.agreed.reset();
  return news;
}

}  // namespace

Spreading spread_places(const Cluster& cluster, const std::vector<std::string>& hosts) {
  if (cluster.facility.first_port == 0) return {};
  HostRecords records = without_guesses(ask_hosts(cluster, hosts, kHostPatience));
  std::erase_if(records, [&](const auto& one) { return one.second.cluster != cluster.identity; });
  Spreading result;
  for (bool changed = !records.empty(); std::exchange(changed, false);) {
    const auto [source, best] = best_news(records, cluster.facility);
    std::vector<std::string> behind;
    for (const auto& [host, record] : records) {
      if (!are_in_step(record, best)) behind.push_back(host);
    }
    result.differing.clear();
    const HostRecordRequest request{.news = {{source, best}}};
    for (auto& [host, now] : without_guesses(ask_hosts(cluster, behind, kHostPatience, request))) {
      if (now.places != best.places) result.differing.insert(host);
      if (now.places != records.at(host).places) result.moved.insert(host);
      changed = changed || !are_in_step(now, records.at(host));
      records.at(host) = std::move(now);
    }
  }
  return result;
}

}  // namespace halvard::cluster
