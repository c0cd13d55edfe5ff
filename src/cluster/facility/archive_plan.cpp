#include "cluster/facility/archive_plan.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "model/shares/stripe_names.hpp"
#include "storage/archive/stream_files.hpp"
#include "storage/log/chain.hpp"
#include "storage/log/placement.hpp"

namespace halvard::cluster {
namespace {

size_t count_hosts(const std::vector<Process>& processes) {
  std::set<std::string> hosts;
  for (const Process& process : processes) hosts.insert(process.host);
  return hosts.size();
}

class Planner {
 public:
  Planner(const Facility& facility, const log::Roster& roster)
      : facility_(facility),
        roster_(roster),
        logs_(facility.processes("log")),
        archivers_(facility.processes("archiver")),
        spread_(count_hosts(archivers_) > 1),
        first_keeps_all_(facility.archivers_asked == 1 && logs_.size() == log::kCopies),
        turns_(logs_.size()),
        beside_(logs_.size()) {
    for (const Process& archiver : archivers_) {
      beside_[log_beside(archiver).index].push_back(&archiver);
      sites_.push_back(site_of(archiver));
      if (!is_retired(archiver)) in_service_.push_back(&archiver);
    }
  }

  bool is_retired(const Process& archiver) const {
    return log::is_retired(roster_, log_beside(archiver).address());
  }

  const Process& log_beside(const Process& archiver) const {
    const Process& numbered = logs_[archiver.index % logs_.size()];
    if (numbered.host == archiver.host) return numbered;
    for (const size_t log : log::ring_of(roster_)) {
      if (logs_[log].host == archiver.host) return logs_[log];
    }
    const auto local = std::ranges::find(logs_, archiver.host, &Process::host);
    return local == logs_.end() ? numbered : *local;
  }

  std::vector<Address> archivers_for(const std::string& stream) {
    auto seats = log::first_nodes(roster_, stream);
    if (log::copies_from(roster_, seats[0])[1] != seats[1]) std::swap(seats[1], seats[2]);
    return archivers_at({seats.begin(), seats.end()});
  }

  std::vector<Address> archivers_for(const pieces::Stripe& stripe) {
    return archivers_at(seats_of(stripe.keepers));
  }

  /// An archiver that is beside no copy of a piece must write it again. So where the archives do
  /// not follow the pieces, the pieces follow the archives, unless they would then leave the
  /// machine that folds them.
  void lead_pieces_to(const std::vector<Address>& archives, pieces::Stripe& stripe) const {
    if (!first_keeps_all_ || count_hosts(logs_) > 1) return;
    const auto has_archive = [&](const Address& keeper) {
      return std::ranges::any_of(
          archives | std::views::take(log::kArchiveCopies),
          [&](const Address& archive) { return roster_.beside.at(archive) == keeper; });
    };
    std::ranges::stable_partition(stripe.keepers, has_archive);
  }

  /// Those that it had, as far as they stay. No other stream has a say in the rest.
  std::vector<Address> archivers_for_former(const std::string& stream,
                                            const std::vector<Address>& had) const {
    std::vector<const Process*> ranked;
    for (const Address& address : had) {
      const auto found = std::ranges::find(archivers_, address, &Process::address);
      if (found != archivers_.end()) ranked.push_back(&*found);
    }
    if (first_keeps_all_) ranked.push_back(&archivers_.front());
    for (const size_t log : seats_of(log::preferred_nodes(roster_, stream))) {
      std::ranges::copy(beside_[log], std::back_inserter(ranked));
    }
    std::erase_if(ranked, [this](const Process* archiver) { return is_retired(*archiver); });
    return spread_out(std::move(ranked));
  }

  racks::Site site_of(const Process& archiver) const {
    return {log::spread(facility_.rack_of(archiver.host)),
            log::spread(spread_ ? archiver.host : archiver.name())};
  }

  /// Its source may send no pieces. Its log nodes only remember how far it has been released.
  pieces::Stripe former_stripe(const std::vector<Address>& keepers) const {
    pieces::Stripe stripe;
    for (const Process& archiver : archivers_) {
      if (std::ranges::count(keepers, archiver.address()) > 0)
        stripe.keepers.push_back(log_beside(archiver).address());
    }
    return stripe;
  }

 private:
  /// Two keepers and a spare: the first of `ranked` that share no host, and as few racks as can be.
  std::vector<Address> spread_out(std::vector<const Process*> ranked) const {
    const auto site = [this](const Process* archiver) { return sites_[archiver->index]; };
    std::vector<Address> chosen;
    std::vector<racks::Site> taken;
    while (chosen.size() <= log::kArchiveCopies && !ranked.empty()) {
      const Process* const best = *racks::best_next(ranked, taken, site);
      chosen.push_back(best->address());
      taken.push_back(site(best));
      std::erase_if(ranked, [&](const Process* one) { return site(one).host == site(best).host; });
    }
    return chosen;
  }

  /// The first two `seats` are neighbours.
  std::vector<Address> archivers_at(std::vector<size_t> seats) {
    if (first_keeps_all_) {
      seats = streams_++ % 2 == 0 ? std::vector<size_t>{1, 2} : std::vector<size_t>{2, 1};
    }
    std::vector<const Process*> ranked;
    if (first_keeps_all_) ranked.push_back(&archivers_.front());
    for (const size_t log : seats) ranked.push_back(archiver_for(log));
    std::ranges::copy(in_service_, std::back_inserter(ranked));
    return spread_out(std::move(ranked));
  }

  static std::vector<size_t> seats_of(const std::vector<Address>& nodes) {
    std::vector<size_t> seats;
    seats.reserve(nodes.size());
    for (const Address& node : nodes) {
      seats.push_back(log::number_of(node).value_or(0));
    }
    return seats;
  }

  /// Those beside one log node take turns.
  const Process* archiver_for(size_t log) {
    const std::vector<const Process*>& own = beside_[log];
    return own.empty() ? &archivers_[log % archivers_.size()] : own[turns_[log]++ % own.size()];
  }

  const Facility& facility_;
  const log::Roster& roster_;
  std::vector<Process> logs_;
  std::vector<Process> archivers_;
  std::vector<racks::Site> sites_;
  std::vector<const Process*> in_service_;
  /// If they are all on one host, each archiver counts as a host.
  bool spread_;
  /// With three log nodes each holds every stream, so any pair costs no network. A facility that
  /// asks for one archiver then still has one directory with everything, to back up.
  bool first_keeps_all_;
  /// By log node.
  std::vector<size_t> turns_;
  std::vector<std::vector<const Process*>> beside_;
  size_t streams_ = 0;
};

}  // namespace

uint32_t count_archivers(const Facility& facility) {
  if (facility.archivers_asked == 0) return 0;
  Facility trial = facility;
  trial.archiver_hosts.clear();
  trial.archivers = std::max(facility.archivers_asked, facility.logs);
  const size_t wanted = std::min(log::kArchiveCopies, count_hosts(trial.processes("log")));
  if (count_hosts(trial.processes("archiver")) < wanted) trial.archivers += facility.logs;
  return std::min(trial.archivers, std::max(facility.archivers_asked, ports_of("archiver")));
}

void plan_archive(const Facility& facility, log::Roster& roster) {
  if (facility.archivers == 0) return;
  Planner planner(facility, roster);
  // Three hosts have no fourth to even out with, and on one the archives share a disk.
  if (count_hosts(facility.processes("archiver")) > log::kCopies &&
      roster.logs.size() > log::kCopies)
    roster.term_entries = facility.archive_term_entries;
  for (const Process& archiver : facility.processes("archiver")) {
    roster.beside[archiver.address()] = planner.log_beside(archiver).address();
    roster.archiver_sites[archiver.address()] = planner.site_of(archiver);
    if (planner.is_retired(archiver)) roster.retired_archivers.insert(archiver.address());
    if (facility.is_replaced(archiver.host)) roster.resting_archivers.insert(archiver.address());
  }
  for (const Instrument& instrument : facility.instruments) {
    for (const std::string& stream : archive::streams_of(instrument)) {
      roster.keepers[stream] = planner.archivers_for(stream);
    }
    // Archivers take turns, so a later instrument must come after all of this one.
    for (auto& [stream, layout] : roster.layouts) {
      if (!stream.starts_with(instrument.name + "/")) continue;
      for (uint32_t stripe = 0; stripe < layout.stripes.size(); ++stripe) {
        const std::vector<Address>& archives =
            roster.keepers[pieces::stripe_stream(stream, stripe)] =
                planner.archivers_for(layout.stripes[stripe]);
        if (layout.copies < pieces::kCopies)
          planner.lead_pieces_to(archives, layout.stripes[stripe]);
      }
    }
  }
  for (const auto& [name, streams] : facility.former) {
    for (const auto& [stream, had] : streams) {
      roster.keepers[stream] = planner.archivers_for_former(stream, had);
      if (!pieces::is_stripe(stream)) continue;
      auto& stripes = roster.layouts[std::string(pieces::listing_stream(stream))].stripes;
      stripes.resize(std::max<size_t>(stripes.size(), pieces::stripe_of(stream) + 1));
      stripes[pieces::stripe_of(stream)] = planner.former_stripe(roster.keepers[stream]);
    }
  }
  // A log node without an archiver of its own may have been given one of those.
  for (const auto& [stream, archivers] : roster.keepers) {
    for (const Address& archiver : archivers) roster.retired_archivers.erase(archiver);
  }
}

}  // namespace halvard::cluster
