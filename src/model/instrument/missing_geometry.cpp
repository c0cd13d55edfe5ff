#include "model/instrument/missing_geometry.hpp"

#include <algorithm>

#include "model/instrument/needs.hpp"
#include "model/instrument/reach.hpp"
#include "model/instrument/slicing.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {

void MissingGeometry::add(const Instrument& version) {
  by_bank.resize(version.banks.size());
  by_source.resize(version.sources.size());
  const auto lacked = [&version](const auto& one) {
    return lacks_of(version, one) | (plainly_wraps(version, one) ? kNeedTimeOrigin : 0U);
  };
  for (uint32_t bank = 0; bank < version.banks.size(); ++bank)
    by_bank[bank] |= lacked(version.banks[bank]);
  for (SourceIndex source = 0; source < version.sources.size(); ++source)
    by_source[source] |= lacked(version.sources[source]);
}

void MissingGeometry::add_all(const Instrument& instrument) {
  by_bank.assign(instrument.banks.size(), UINT16_MAX);
  by_source.assign(instrument.sources.size(), UINT16_MAX);
}

bool MissingGeometry::hinders(const Instrument& instrument, const HistogramSpec& spec) const {
  if (awaits_sensors(spec)) return true;
  // One that is taken although it wraps now is exempt, by `check_time_origin`.
  uint32_t needs = converts_times(spec) && !plainly_wraps(instrument, spec) ? kNeedTimeOrigin : 0U;
  for (const Axis& axis : spec.axes_and_cuts()) needs |= needs_of(axis);
  const auto lacks = [needs](const std::vector<uint32_t>& lacked, uint32_t index) {
    return index < lacked.size() && (lacked[index] & needs) != 0;
  };
  const auto lacks_in = [needs](const std::set<uint32_t>& lacking, Need need, uint32_t index) {
    return (needs & need) != 0 && lacking.contains(index);
  };
  if (const auto monitor = instrument.find_source(spec.monitor))
    return lacks(by_source, *monitor) || lacks_in(monitors, kNeedPath, *monitor);
  return std::ranges::any_of(banks_of(instrument, spec), [&](uint32_t bank) {
    return lacks(by_bank, bank) || lacks_in(flight_paths, kNeedPath, bank) ||
           lacks_in(difcs, kNeedDifc, bank);
  });
}

}  // namespace halvard
