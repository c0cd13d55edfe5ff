#include "cluster/access/shared_keys.hpp"

#include <fmt/format.h>

#include "base/codec.hpp"
#include "cluster/facility/exporter_settings.hpp"

namespace halvard::cluster {

SharedKeys shared_keys(const Facility& facility) {
  SharedKeys keys;
  const auto add = [&keys](const std::string& name, const auto&... values) {
    keys[name] = checksum(Bytes::join(Rope{encode(values)...}).span());
  };
  add("replace_after_s", facility.replace_after.count());
  add("log_limit_gb", facility.log_limit_bytes);
  add("archive_limit_gb", facility.archive_limit_bytes);
  add("piece_copies", facility.piece_copies);
  add("gateways", facility.gateways);
  add("gateway_aliases", facility.gateway_aliases);
  add("sign_on", facility.sign_on.value_or(SignOnSettings()).values());
  add("racks", facility.racks);
  std::vector<std::string> names;
  for (const Instrument& instrument : facility.instruments) {
    const std::string of = names.emplace_back(instrument.name) + "'s ";
    const ProcessCounts& counts = instrument.processes;
    add(of + "processes", counts.workers, counts.nodes, counts.mergers, counts.roots,
        counts.ingests, counts.exporters);
    add(of + "stand_in", instrument.stand_in);
    add(of + "snapshots", instrument.snapshots);
    add(of + "pulse_clock_lead_s", instrument.pulse_clock_lead.count());
    add(of + "export or retention", exporter_settings(facility, instrument.name));
    for (const SourceSpec& source : instrument.sources) {
      const std::string owner = fmt::format("{}/{}'s ", instrument.name, source.name);
      add(owner + "silence_limit_s", source.silence_limit.count());
      add(owner + "shares_timing_clock", source.shares_timing_clock);
    }
  }
  add("instruments", names);
  return keys;
}

std::vector<std::string> differing_keys(const SharedKeys& own, const SharedKeys& other) {
  std::vector<std::string> names;
  for (const auto& [name, digest] : own) {
    if (other.contains(name) && other.at(name) != digest) names.push_back(name);
  }
  return names;
}

}  // namespace halvard::cluster
