#include "cluster/facility/roster_plan.hpp"

#include "cluster/facility/archive_plan.hpp"
#include "cluster/facility/gateway_order.hpp"
#include "model/instrument/names.hpp"
#include "storage/archive/stream_files.hpp"
#include "storage/log/placement.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard::cluster {
namespace {

/// Returns each host's members of the ring.
std::map<std::string, std::vector<size_t>> add_ring(const Facility& facility, log::Roster& roster) {
  const std::vector<Process> logs = facility.processes("log");
  std::vector<std::string> hosts;
  hosts.reserve(logs.size());
  for (const Process& log : logs) hosts.push_back(log.host);
  locate_logs(facility, hosts, roster);
  for (const Address& name : facility.ring) {
    roster.ring.push_back(log::number_of(name).value_or(0));
  }
  std::map<std::string, std::vector<size_t>> on_host;
  for (const size_t log : log::ring_of(roster)) on_host[logs[log].host].push_back(log);
  return on_host;
}

/// An instrument's sources then have the same log nodes, and so share their appends and syncs.
void deal_instruments(const Facility& facility, log::Roster& roster) {
  std::vector<log::BusyStream> busy;
  busy.reserve(facility.instruments.size());
  for (const Instrument& instrument : facility.instruments) {
    busy.push_back({instrument.stream_of(kTimingSource), pieces::detector_shares(instrument)});
  }
  log::deal_seats(roster, std::move(busy));
  for (const Instrument& instrument : facility.instruments) {
    const size_t seat = roster.seats.at(instrument.stream_of(kTimingSource));
    for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
      roster.seats[instrument.stream_of(source)] = seat;
    }
  }
}

void deal_seats(const Facility& facility, log::Roster& roster) {
  if (roster.logs.size() > log::kCopies && facility.instruments.size() >= roster.logs.size()) {
    return deal_instruments(facility, roster);
  }
  std::vector<log::BusyStream> busy;
  for (const Instrument& instrument : facility.instruments) {
    for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
      if (instrument.sources[source].kind != SourceKind::kDetector) continue;
      busy.push_back({instrument.stream_of(source), instrument.sources[source].shares});
    }
  }
  log::deal_seats(roster, std::move(busy));
}

/// Of the three seats whose log nodes include the one at `seat`, that with most of the hosts that
/// write and read the instrument's bins.
size_t seat_for_frames(const Facility& facility, const Instrument& instrument,
                       const log::Roster& roster, size_t seat) {
  const std::vector<Process> logs = facility.processes("log");
  std::vector<Process> users = own_gateways(facility, instrument);
  std::ranges::copy(facility.processes("root", instrument.name), std::back_inserter(users));
  const auto beside = [&](size_t first) {
    ptrdiff_t count = 0;
    for (const size_t log : log::copies_from(roster, roster.ring[first])) {
      count += std::ranges::count(users, logs[log].host, &Process::host);
    }
    return count;
  };
  const size_t size = roster.ring.size();
  return std::ranges::max({seat, (seat + size - 1) % size, (seat + size - 2) % size}, {}, beside);
}

/// A stream of events sits with its first stripe, the frames with the last root, and the small
/// streams, which a frame waits for, with the first. Those are spread evenly, and mostly stay when
/// hosts come and go, so the stream's archive does.
void seat_by_places(const Facility& facility,
                    const std::map<std::string, std::vector<size_t>>& on_host,
                    log::Roster& roster) {
  for (const Instrument& instrument : facility.instruments) {
    const std::vector<Process> roots = facility.processes("root", instrument.name);
    for (const std::string& stream : archive::streams_of(instrument)) {
      const std::string& host =
          stream == instrument.frame_stream() ? roots.back().host : roots.front().host;
      const auto layout = roster.layouts.find(stream);
      const size_t log =
          layout == roster.layouts.end()
              ? on_host.at(host).front()
              : log::number_of(layout->second.stripes.front().keepers.front()).value_or(0);
      const auto seat = std::ranges::find(roster.ring, log);
      roster.seats[stream] = static_cast<size_t>(seat - roster.ring.begin());
    }
    size_t& of_frames = roster.seats[instrument.frame_stream()];
    of_frames = seat_for_frames(facility, instrument, roster, of_frames);
  }
}

}  // namespace

void locate_logs(const Facility& facility, const std::vector<std::string>& hosts,
                 log::Roster& roster) {
  std::map<std::string, size_t> racks;
  std::map<std::string, size_t> machines;
  for (const std::string& host : hosts) {
    roster.racks.push_back(racks.emplace(facility.rack_of(host), racks.size()).first->second);
    roster.machines.push_back(machines.emplace(host, machines.size()).first->second);
  }
  if (machines.size() == 1) roster.machines.clear();
}

uint32_t copies_in_force(const Facility& facility) {
  return facility.has_two_copies ? pieces::kQuorum : pieces::kCopies;
}

std::string second_keepers_of(const Instrument& instrument) {
  return address_in(instrument.name, "second-keeper");
}

log::Roster plan_roster(const Facility& facility) {
  log::Roster roster{facility.addresses("log"), facility.addresses("archiver")};
  auto on_host = add_ring(facility, roster);
  const auto log_on = [&](const std::string& host) {
    const std::vector<size_t>& local = on_host[host];
    return local.size() == 1 ? std::optional(local.front()) : std::nullopt;
  };
  for (const Instrument& instrument : facility.instruments) {
    std::vector<std::optional<size_t>> beside;
    for (const Process& node : facility.processes("node", instrument.name)) {
      beside.push_back(log_on(node.host));
    }
    std::vector<std::optional<size_t>> seconds;
    if (const auto hosts = facility.hosts.find(second_keepers_of(instrument));
        hosts != facility.hosts.end()) {
      for (const std::string& host : hosts->second) seconds.push_back(log_on(host));
    }
    pieces::plan_stripes(roster, instrument, beside, facility.number_of(instrument.name), seconds,
                         copies_in_force(facility));
  }
  facility.pool.empty() ? deal_seats(facility, roster) : seat_by_places(facility, on_host, roster);
  plan_archive(facility, roster);
  return roster;
}

}  // namespace halvard::cluster
