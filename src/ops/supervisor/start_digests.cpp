#include "ops/supervisor/start_digests.hpp"

#include "cluster/facility/exporter_settings.hpp"
#include "cluster/facility/gateway_order.hpp"
#include "model/instrument/makeup.hpp"

namespace halvard::cluster {

StartDigests::StartDigests(const Cluster& cluster)
    : cluster_(cluster),
      common_(std::to_string(checksum(Bytes::copy_of(cluster.credentials.token).span()))) {
  for (const Instrument& instrument : cluster.facility.instruments) {
    const ProcessCounts& counts = instrument.processes;
    instruments_[instrument.name] = fmt::format(
        "{} {} {} {} {} {} {} {};", instrument.name, counts.workers, counts.nodes, counts.mergers,
        counts.roots, counts.ingests, instrument.stand_in, instrument.snapshots);
    for (const std::string& text : makeups_known(instrument))
      instruments_[instrument.name] += text + ";";
  }
}

uint32_t StartDigests::of(const Process& process) const {
  // A renewed certificate is read as it is needed.
  std::string text = cluster_.credentials.authority + cluster_.credentials.certificate.string();
  if (process.role != "etcd") text += common_;
  if (const auto route = cluster_.route(process.address())) text += std::to_string(route->port);
  if (!process.instrument.empty()) text += instruments_.at(process.instrument);
  if (process.role == "exporter") text += exporter_settings(cluster_.facility, process.instrument);
  if (process.role == "root") {
    for (const SourceSpec& source : cluster_.facility.instrument(process.instrument).sources)
      text += fmt::format(" {}", source.silence_limit.count());
  }
  if (process.role == "ingest") {
    const Instrument& instrument = cluster_.facility.instrument(process.instrument);
    for (const SourceSpec& source : instrument.sources) {
      if (source.shares_timing_clock) text += " shares the clock: " + source.name;
    }
    if (instrument.pulse_clock_lead != Duration{})
      text += fmt::format(" leads by {}", instrument.pulse_clock_lead.count());
  }
  // An archiver takes a new instrument on by itself.
  if (process.role == "gateway") {
    for (const auto& [name, recipe] : instruments_) text += recipe;
  }
  if (process.role == "gateway" || process.role == "archiver") {
    for (const Instrument& instrument : cluster_.facility.instruments) {
      if (instrument.makeup > 0) text += fmt::format(" {} {}", instrument.name, instrument.makeup);
    }
  }
  if (process.role == "archiver") {
    for (const auto& [name, keepers] : cluster_.facility.former) text += " former " + name;
    text += cluster_.data_of(process.address()).filename();
  }
  if (process.role == "gateway") {
    // It follows the others' addresses by itself.
    text += cluster_.gateway_urls().at(process.index);
    if (const Facility& facility = cluster_.facility; !facility.gateway_key.empty()) {
      text += fmt::format("{} {} {}", fmt::join(facility.gateway_aliases, " "),
                          facility.gateway_certificate.string(), facility.gateway_key.string());
    }
    if (const auto& sign_on = cluster_.facility.sign_on)
      text += fmt::to_string(fmt::join(sign_on->values(), "\n"));
    for (const Instrument& instrument : cluster_.facility.instruments) {
      text += is_own_gateway(cluster_.facility, instrument, process.index) ? " own" : " other";
      if (!instrument.export_pattern.empty()) text += " exports";
    }
  }
  if (process.role == "log") text += std::to_string(cluster_.facility.log_limit_bytes);
  if (process.role == "archiver") {
    text += fmt::format("{} {}", cluster_.facility.archive_limit_bytes,
                        cluster_.facility.archive_term_entries);
  }
  return static_cast<uint32_t>(checksum(Bytes::copy_of(text).span()));
}

}  // namespace halvard::cluster
