#include "model/instrument/reach.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "model/instrument/geometry.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {

std::optional<std::string> check_reach(const Instrument& instrument, const HistogramSpec& spec) {
  if (!spec.axis || spec.axis->quantity == Quantity::kTimeOfFlight) return std::nullopt;
  const Axis& axis = *spec.axis;
  const double longest_ns = std::max(1e9 / instrument.pulse_hz,
                                     static_cast<double>(instrument.longest_flight_time.count()));
  const auto tof_ns = static_cast<int32_t>(std::min<double>(longest_ns, INT32_MAX));
  const double middle =
      axis.logarithmic ? std::sqrt(axis.low * axis.high) : (axis.low + axis.high) / 2;
  // Q falls with time, and the others rise.
  const double sign = axis.quantity == Quantity::kQ ? -1 : 1;
  double furthest = -sign * INFINITY;
  const auto reaches_middle = [&](double flight_path_m, double difc) {
    const double value = value_of(axis.quantity, tof_ns, flight_path_m, difc);
    if (sign * value > sign * furthest) furthest = value;
    return sign * value >= sign * middle;
  };

  if (const auto monitor = instrument.find_source(spec.monitor)) {
    if (reaches_middle(instrument.sources[*monitor].flight_path_m, NAN)) return std::nullopt;
  } else {
    for (const uint32_t bank : banks_of(instrument, spec)) {
      const BankGeometry geometry(instrument, bank);
      for (uint32_t position = 0; position < instrument.banks[bank].pixels(); ++position) {
        const PixelGeometry pixel = geometry.at(position);
        if (reaches_middle(pixel.flight_path_m, pixel.difc)) return std::nullopt;
      }
    }
  }
  return fmt::format(
      "histogram '{}': most of its {} axis, {:g} to {:g}, is out of reach: the longest time of "
      "flight, {:.4g} ms, gives {:.4g} {}. Change the range, or set 'longest_flight_time_ms' if "
      "the "
      "sources count times from the pulse that made each neutron",
      spec.name, quantity_name(axis.quantity), axis.low, axis.high, longest_ns / 1e6, furthest,
      unit_of(axis.quantity));
}

std::optional<std::string> check_reach(const Instrument& instrument) {
  for (const HistogramSpec& spec : instrument.settings.histograms) {
    if (const auto cause = check_reach(instrument, spec))
      return fmt::format("{}: {}", instrument.name, *cause);
  }
  return std::nullopt;
}

}  // namespace halvard
