#include "model/instrument/band.hpp"

#include <fmt/core.h>

#include "model/instrument/geometry.hpp"

namespace halvard {

std::optional<std::string> check_band(const Instrument& instrument) {
  if (!instrument.band) return std::nullopt;
  for (const Bank& bank : instrument.banks) {
    if (has_flight_paths(instrument, bank)) continue;
    return fmt::format(
        "'wavelength_start' needs 'moderator_distance' and the distance of bank '{}'", bank.name);
  }
  for (const SourceSpec& source : instrument.sources) {
    if (!source.is_monitor() || source.flight_path_m > 0 || source.whole_times) continue;
    return fmt::format(
        "'wavelength_start' needs the 'flight_path' of monitor '{}', unless that has times_from = "
        "\"own_pulse\"",
        source.name);
  }
  return std::nullopt;
}

}  // namespace halvard
