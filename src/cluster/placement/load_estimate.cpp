#include "cluster/placement/load_estimate.hpp"

#include <algorithm>

#include "cluster/facility/gateway_order.hpp"
#include "model/instrument/histogram.hpp"
#include "model/shares/stripe_names.hpp"
#include "model/shares/tree_plan.hpp"
#include "storage/log/placement.hpp"
#include "storage/pieces/plan.hpp"
#include "storage/pieces/spreading.hpp"

namespace halvard::cluster {
namespace {

/// All on the high side. A delta grows with its events until it is dense, and then with its bins.
constexpr double kEventBytes = 4;
constexpr double kDeltaBytesPerEvent = 3;
constexpr double kDeltaBytesPerBin = 1.5;

double delta_bytes_per_second(const Instrument& instrument, double events_per_second) {
  double bins = 0;
  for (const HistogramSpec& spec : instrument.settings.histograms) {
    bins += shape_of(instrument, spec).size();
  }
  return std::min(events_per_second * kDeltaBytesPerEvent,
                  bins * kDeltaBytesPerBin / to_seconds(instrument.window_period()));
}

class Estimator {
 public:
  explicit Estimator(const Facility& facility) : facility_(facility), roster_(facility.roster()) {
    for (const Process& process : facility.processes()) {
      HostLoad& load = loads_[process.host];
      ++load.processes;
      load_at_[process.address()] = &load;
    }
  }

  void add(const Instrument& instrument, double events_per_second) {
    const double deltas = delta_bytes_per_second(instrument, events_per_second);
    const double shares = pieces::detector_shares(instrument);
    const auto nodes = facility_.addresses("node", instrument.name);
    const auto mergers = facility_.addresses("merger", instrument.name);
    const auto roots = facility_.addresses("root", instrument.name);
    for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
      const SourceSpec& spec = instrument.sources[source];
      if (spec.kind != SourceKind::kDetector || spec.absent) continue;
      for (Share share; share.value < spec.shares; ++share) {
        const uint32_t node = pieces::home_node(instrument, source, share);
        const double bytes = events_per_second * kEventBytes / shares;
        send(add_events(instrument, source, share, nodes[node], bytes), nodes[node], bytes);
        const Address& top = mergers.empty()
                                 ? nodes[node]
                                 : mergers[tree::merger_of_node(instrument.processes, node)];
        send(nodes[node], top, deltas / shares);
        send(top, roots.front(), deltas / shares);
      }
    }
    add_stream(instrument.frame_stream(), roots.front(), deltas);
    for (const Address& follower : std::span(roots).subspan(1))
      add_reader(instrument.frame_stream(), follower, deltas);
    for (const Process& gateway : own_gateways(facility_, instrument)) {
      add_reader(instrument.frame_stream(), gateway.address(), deltas);
    }
  }

  std::map<std::string, HostLoad> loads() && { return std::move(loads_); }

 private:
  void send(const Address& from, const Address& to, double bytes) {
    if (load_at_.at(from) == load_at_.at(to)) return;
    load_at_.at(from)->network_out += bytes;
    load_at_.at(to)->network_in += bytes;
  }

  /// Returns the log node that serves the share's node.
  Address add_events(const Instrument& instrument, SourceIndex source, Share share,
                     const Address& node, double bytes) {
    const std::string stream = instrument.stream_of(source);
    const auto layout = roster_.layouts.find(stream);
    if (layout == roster_.layouts.end()) {
      const Address ingest = facility_.addresses("ingest", instrument.name).front();
      load_at_.at(ingest)->network_in += bytes;
      return add_stream(stream, ingest, bytes);
    }
    const std::vector<pieces::Stripe>& stripes = layout->second.stripes;
    const auto stripe =
        --std::ranges::upper_bound(stripes, share, {}, &pieces::Stripe::first_share);
    const Address& first = stripe->keepers.front();
    load_at_.at(first)->network_in += bytes;
    const auto number = static_cast<uint32_t>(stripe - stripes.begin());
    std::vector<Address> keepers = stripe->keepers;
    if (keepers.size() > layout->second.copies &&
        !pieces::folds_stripe(layout->second, keepers.back(), number))
      keepers.pop_back();
    store(pieces::stripe_stream(stream, number), first, keepers, bytes);
    const auto beside = std::ranges::find(keepers, load_at_.at(node),
                                          [this](const Address& log) { return load_at_.at(log); });
    return beside == keepers.end() ? first : *beside;
  }

  /// Returns the stream's first log node.
  Address add_stream(const std::string& stream, const Address& writer, double bytes) {
    std::vector<Address> logs;
    for (const size_t log : log::first_nodes(roster_, stream)) logs.push_back(roster_.logs[log]);
    store(stream, writer, logs, bytes);
    return logs.front();
  }

  void add_reader(const std::string& stream, const Address& reader, double bytes) {
    const auto logs = log::first_nodes(roster_, stream);
    const auto beside = [&](size_t log) {
      return load_at_.at(roster_.logs[log]) == load_at_.at(reader);
    };
    if (std::ranges::none_of(logs, beside)) send(roster_.logs[logs.front()], reader, bytes);
  }

  void store(const std::string& stream, const Address& from, const std::vector<Address>& logs,
             double bytes) {
    for (const Address& log : logs) {
      send(from, log, bytes);
      load_at_.at(log)->log_writes += bytes;
    }
    const std::span archivers(pieces::archivers_of(roster_, stream));
    for (const Address& archiver :
         archivers.first(std::min(archivers.size(), log::kArchiveCopies))) {
      const Address& beside = roster_.beside.at(archiver);
      send(std::ranges::count(logs, beside) > 0 ? beside : logs.front(), archiver, bytes);
      load_at_.at(archiver)->archive_writes += bytes;
    }
  }

  const Facility& facility_;
  log::Roster roster_;
  std::map<std::string, HostLoad> loads_;
  /// That of each process's host.
  std::map<Address, HostLoad*> load_at_;
};

}  // namespace

std::map<std::string, HostLoad> estimate_load(const Facility& facility, double events_per_second) {
  Estimator estimator(facility);
  for (const Instrument& instrument : facility.instruments)
    estimator.add(instrument, events_per_second);
  return std::move(estimator).loads();
}

}  // namespace halvard::cluster
