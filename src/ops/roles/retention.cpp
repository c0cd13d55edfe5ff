#include "ops/roles/retention.hpp"

#include <algorithm>
#include <set>

#include "model/shares/stripe_names.hpp"
#include "storage/log/placement.hpp"
#include "storage/store/disk_store.hpp"

namespace halvard::cluster {

uint64_t kept_in_log(const Facility& facility, const Address& archiver) {
  const log::Roster roster = facility.roster();
  // Shares stand for bytes. The first one is for the streams that have none.
  uint64_t own_shares = 1;
  uint64_t all_shares = 1;
  for (const Instrument& instrument : facility.instruments) {
    for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
      const uint32_t shares = instrument.sources[source].shares;
      all_shares += shares;
      const std::string stream = instrument.stream_of(source);
      const auto layout = roster.layouts.find(stream);
      if (layout == roster.layouts.end()) continue;
      const std::vector<pieces::Stripe>& stripes = layout->second.stripes;
      for (uint32_t stripe = 0; stripe < stripes.size(); ++stripe) {
        const std::span keepers(roster.keepers.at(pieces::stripe_stream(stream, stripe)));
        if (std::ranges::count(keepers.first(log::kArchiveCopies), archiver) == 0) continue;
        const Share end =
            stripe + 1 < stripes.size() ? stripes[stripe + 1].first_share : Share{shares};
        own_shares += end - stripes[stripe].first_share;
      }
    }
  }

  // A disk is quickest while the log keeps little on it, and log nodes may share one.
  std::set<std::string> hosts;
  const std::vector<Process> logs = facility.processes("log");
  const std::vector<size_t> ring = log::ring_of(roster);
  for (const size_t log : ring) hosts.insert(logs[log].host);
  const uint64_t amounts = std::min<uint64_t>(ring.size(), log::kCopies * hosts.size());
  const uint64_t kept_by_all =
      std::min(facility.log_limit_bytes / 4 * ring.size(), store::kRecentBytes * amounts);
  return kept_by_all / log::kCopies * own_shares / all_shares;
}

}  // namespace halvard::cluster
