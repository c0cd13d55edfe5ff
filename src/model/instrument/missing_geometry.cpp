#include "model/instrument/missing_geometry.hpp"

#include <algorithm>

#include "model/instrument/geometry.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {

void MissingGeometry::add(const Instrument& version) {
  for (uint32_t bank = 0; bank < version.banks.size(); ++bank) {
    if (!has_flight_paths(version, version.banks[bank])) flight_paths.insert(bank);
    if (!has_difc(version, version.banks[bank])) difcs.insert(bank);
  }
  for (SourceIndex source = 0; source < version.sources.size(); ++source) {
    const SourceSpec& spec = version.sources[source];
    if (spec.kind == SourceKind::kMonitor && spec.flight_path_m == 0) monitors.insert(source);
  }
}

void MissingGeometry::add_all(const Instrument& instrument) {
  for (uint32_t bank = 0; bank < instrument.banks.size(); ++bank) {
    flight_paths.insert(bank);
    difcs.insert(bank);
  }
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].kind == SourceKind::kMonitor) monitors.insert(source);
  }
}

bool MissingGeometry::hinders(const Instrument& instrument, const HistogramSpec& spec) const {
  if (!spec.axis || spec.axis->quantity == Quantity::kTimeOfFlight) return false;
  if (const auto monitor = instrument.find_source(spec.monitor)) return monitors.contains(*monitor);
  const std::set<uint32_t>& banks =
      spec.axis->quantity == Quantity::kWavelength ? flight_paths : difcs;
  return std::ranges::any_of(banks_of(instrument, spec),
                             [&banks](uint32_t bank) { return banks.contains(bank); });
}

}  // namespace halvard
