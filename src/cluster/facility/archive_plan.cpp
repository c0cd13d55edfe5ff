#include "cluster/facility/archive_plan.hpp"

#include <algorithm>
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
      : roster_(roster),
        logs_(facility.processes("log")),
        archivers_(facility.processes("archiver")),
        spread_(count_hosts(archivers_) > 1),
        first_keeps_all_(facility.archivers_asked == 1 && logs_.size() == log::kCopies),
        turns_(logs_.size()),
        beside_(logs_.size()) {
    for (const Process& archiver : archivers_)
      beside_[log_beside(archiver).index].push_back(&archiver);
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

 private:
  /// The first two `seats` are neighbours.
  std::vector<Address> archivers_at(std::vector<size_t> seats) {
    if (first_keeps_all_) {
      seats = streams_++ % 2 == 0 ? std::vector<size_t>{1, 2} : std::vector<size_t>{2, 1};
    }
    std::vector<const Process*> ranked;
    if (first_keeps_all_) ranked.push_back(&archivers_.front());
    for (const size_t log : seats) ranked.push_back(archiver_for(log));
    for (const Process& archiver : archivers_) ranked.push_back(&archiver);

    std::vector<Address> chosen;
    std::set<std::string> taken;
    for (const Process* archiver : ranked) {
      if (chosen.size() > log::kArchiveCopies) continue;
      if (taken.insert(spread_ ? archiver->host : archiver->name()).second) {
        chosen.push_back(archiver->address());
      }
    }
    return chosen;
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

  const log::Roster& roster_;
  std::vector<Process> logs_;
  std::vector<Process> archivers_;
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
  for (const Process& archiver : facility.processes("archiver")) {
    roster.beside[archiver.address()] = planner.log_beside(archiver).address();
  }
  for (const Instrument& instrument : facility.instruments) {
    for (const std::string& stream : archive::streams_of(instrument)) {
      roster.keepers[stream] = planner.archivers_for(stream);
    }
    // Archivers take turns, so a later instrument must come after all of this one.
    for (const auto& [stream, layout] : roster.layouts) {
      if (!stream.starts_with(instrument.name + "/")) continue;
      for (uint32_t stripe = 0; stripe < layout.stripes.size(); ++stripe) {
        roster.keepers[pieces::stripe_stream(stream, stripe)] =
            planner.archivers_for(layout.stripes[stripe]);
      }
    }
  }
}

}  // namespace halvard::cluster
