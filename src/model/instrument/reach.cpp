#include "model/instrument/reach.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/mask_flags.hpp"
#include "model/instrument/needs.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {
namespace {

/// Whether `holds` for the histogram's monitor, or for any pixel of its banks.
template <class Holds>
bool any_pixel(const Instrument& instrument, const HistogramSpec& spec, Holds holds) {
  if (const auto monitor = instrument.find_source(spec.monitor))
    return holds(PixelGeometry{{}, instrument.sources[*monitor].flight_path_m, NAN});
  for (const uint32_t bank : banks_of(instrument, spec)) {
    const BankGeometry geometry(instrument, bank);
    for (uint32_t position = 0; position < instrument.banks[bank].pixels(); ++position) {
      if (holds(geometry.at(position))) return true;
    }
  }
  return false;
}

double longest_flight_ns(const Instrument& instrument) {
  return std::max(1e9 / instrument.pulse_hz,
                  static_cast<double>(instrument.longest_flight_time.count())) -
         instrument.emission_delay_ns();
}

constexpr std::string_view kTimeAdvice =
    "If times count from the latest pulse, state 'wavelength_start', where the choppers' band "
    "begins. If they count from the pulse that made each neutron, state times_from = "
    "\"own_pulse\" and 'longest_flight_time_ms'";

std::optional<std::string> check_elastic_reach(const Instrument& instrument,
                                               const HistogramSpec& spec, const Axis& axis) {
  const double longest_ns = longest_flight_ns(instrument);
  const double middle =
      axis.logarithmic ? std::sqrt(axis.low * axis.high) : (axis.low + axis.high) / 2;
  // Q and energy fall with time, and the others rise.
  const double sign = axis.quantity >= Quantity::kQ ? -1 : 1;
  double furthest = -sign * INFINITY;
  const auto reaches_middle = [&](const PixelGeometry& pixel) {
    const double value = value_of(axis.quantity, std::min<double>(longest_ns, INT32_MAX),
                                  pixel.flight_path_m, pixel.difc);
    if (sign * value > sign * furthest) furthest = value;
    return sign * value >= sign * middle;
  };
  if (any_pixel(instrument, spec, reaches_middle)) return std::nullopt;
  return fmt::format(
      "most of its {} axis, {:g} to {:g}, is out of reach: the longest time of "
      "flight, {:.4g} ms, gives {:.4g} {}. Change the range, or describe longer flights. {}",
      quantity_name(axis.quantity), axis.low, axis.high, longest_ns / 1e6, furthest,
      unit_of(axis.quantity), kTimeAdvice);
}

std::optional<std::string> check_transfer_reach(const Instrument& instrument,
                                                const HistogramSpec& spec, const Axis& axis) {
  const auto [incident, final] = instrument.energy;
  if (incident > 0 ? axis.low >= incident : axis.high <= -final) {
    return fmt::format(
        "no neutron can {} more than the {} energy of {:g} meV, so none has an energy_transfer "
        "from {:g} to {:g}",
        incident > 0 ? "lose" : "gain", incident > 0 ? "incident" : "final", incident + final,
        axis.low, axis.high);
  }
  const double pace_ns = 1000 * std::sqrt(kEnergyFactor / (incident + final));
  const auto is_in_time = [&](const PixelGeometry& pixel) {
    return pace_ns * pixel.flight_path_m <= longest_flight_ns(instrument);
  };
  if (states_time_origin(instrument) || any_pixel(instrument, spec, is_in_time))
    return std::nullopt;
  return fmt::format(
      "its elastic line is out of reach: it comes after the longest time of flight, {:.4g} ms. {}",
      longest_flight_ns(instrument) / 1e6, kTimeAdvice);
}

/// In angstrom.
double span_of_period(const Instrument& instrument, double path_m) {
  return value_of(Quantity::kWavelength, 1e9 / instrument.pulse_hz, path_m, NAN);
}

bool wraps_at(const Instrument& instrument, double path_m) {
  return !states_time_origin(instrument) &&
         (instrument.close_delay > Duration() ||
          (path_m > 0 && span_of_period(instrument, path_m) < kLeastPlainBand));
}

/// A DIFC alone gives the least that the path can be.
double least_path_m(const Instrument& instrument, const PixelGeometry& pixel) {
  return std::isnan(pixel.flight_path_m)
             ? std::fmax(pixel.difc / kDifcFactor, instrument.moderator_distance_m)
             : pixel.flight_path_m;
}

/// Without the tables that bear on no pixel's path, so that they are not read.
Instrument for_paths_alone(Instrument instrument) {
  for (Bank& bank : instrument.banks) {
    bank.groups = {};
    if (has_flight_paths(instrument, bank)) bank.calibration = {};
  }
  return instrument;
}

/// Nothing if its table cannot be had.
std::optional<bool> has_wrapping_pixel(const Instrument& instrument, const std::string& bank) try {
  if (states_time_origin(instrument)) return false;
  return any_pixel(instrument, {.banks = {bank}}, [&](const PixelGeometry& pixel) {
    return wraps_at(instrument, least_path_m(instrument, pixel));
  });
} catch (const Error&) {
  return std::nullopt;
}

using ReachCheck = std::optional<std::string> (*)(const Instrument&, const HistogramSpec&);

std::optional<std::string> check_each(const Instrument& instrument, ReachCheck check) {
  for (const HistogramSpec& spec : instrument.settings.histograms) {
    if (const auto cause = check(instrument, spec))
      return fmt::format("{}: {}", instrument.name, *cause);
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> check_reach(const Instrument& instrument, const HistogramSpec& spec) {
  for (const Axis& axis : spec.axes()) {
    std::optional<std::string> cause;
    const bool is_elastic = axis.quantity >= Quantity::kWavelength &&
                            axis.quantity <= Quantity::kEnergy &&
                            !(axis.quantity == Quantity::kQ && instrument.energy);
    if (is_elastic && !instrument.band) cause = check_elastic_reach(instrument, spec, axis);
    if (axis.quantity == Quantity::kEnergyTransfer)
      cause = check_transfer_reach(instrument, spec, axis);
    if (cause) return fmt::format("histogram '{}': {}", spec.name, *cause);
  }
  return std::nullopt;
}

std::optional<std::string> check_time_origin(const Instrument& instrument,
                                             const HistogramSpec& spec) {
  const std::optional<SourceIndex> monitor = instrument.find_source(spec.monitor);
  if (states_time_origin(instrument) || (monitor && instrument.sources[*monitor].whole_times) ||
      !converts_times(spec)) {
    return std::nullopt;
  }
  double span = 0;
  const auto is_far = [&](const PixelGeometry& pixel) {
    span = span_of_period(instrument, least_path_m(instrument, pixel));
    return span < kLeastPlainBand;
  };
  const bool said_long = instrument.close_delay > Duration();
  if (!said_long && !any_pixel(instrument, spec, is_far)) return std::nullopt;
  return fmt::format(
      "histogram '{}': {}, so the description must say what its times count from. {}", spec.name,
      said_long ? "flights are longer than a period"
                : fmt::format("one period spans only {:.3g} angstrom", span),
      kTimeAdvice);
}

std::optional<std::string> check_time_origin(const Instrument& instrument) {
  return check_each(instrument, check_time_origin);
}

std::optional<std::string> check_time_origin(const Instrument& first, const Instrument& described,
                                             const HistogramSpec& spec) {
  const auto cause = check_time_origin(described, spec);
  return cause && !check_time_origin(first.under(0)) ? cause : std::nullopt;
}

bool states_time_origin(const Instrument& instrument) {
  return instrument.band || instrument.whole_times;
}

bool converts_times(const HistogramSpec& spec) {
  return std::ranges::any_of(spec.axes_and_cuts(), [](const Axis& axis) {
    return (needs_of(axis) & (kNeedPath | kNeedDifc)) != 0;
  });
}

bool plainly_wraps(const Instrument& instrument, const Bank& bank) {
  return wraps_at(instrument, instrument.moderator_distance_m + bank.placement.distance_m);
}

bool plainly_wraps(const Instrument& instrument, const SourceSpec& monitor) {
  return !monitor.whole_times && wraps_at(instrument, monitor.flight_path_m);
}

bool plainly_wraps(const Instrument& instrument, const HistogramSpec& spec) {
  if (!converts_times(spec)) return false;
  if (const auto monitor = instrument.find_source(spec.monitor))
    return plainly_wraps(instrument, instrument.sources[*monitor]);
  const auto wraps = [&](const Bank& bank) { return plainly_wraps(instrument, bank); };
  // It takes long to find the banks of a large region.
  return std::ranges::any_of(instrument.banks, wraps) &&
         std::ranges::any_of(banks_of(instrument, spec),
                             [&](uint32_t bank) { return wraps(instrument.banks[bank]); });
}

std::vector<std::string> banks_that_come_to_wrap(const Instrument& first, const Parts& before,
                                                 const Parts& after) {
  const Instrument old = for_paths_alone(revised(first, before));
  const Instrument next = for_paths_alone(revised(first, after));
  const auto stays = [&](const std::string& part) {
    return before.contains(part) == after.contains(part) &&
           (!after.contains(part) || before.at(part) == after.at(part));
  };
  std::vector<std::string> names;
  for (const Bank& bank : next.banks) {
    const auto was = std::ranges::find(old.banks, bank.name, &Bank::name);
    const bool is_new = was == old.banks.end();
    if (!is_new && !states_time_origin(old) && was->arm == bank.arm && stays("instrument") &&
        stays("place/" + bank.name) &&
        (has_flight_paths(next, bank) || stays("calibration/" + bank.name))) {
      continue;
    }
    if (has_wrapping_pixel(next, bank.name).value_or(states_time_origin(old)) &&
        (is_new || !has_wrapping_pixel(old, bank.name).value_or(false))) {
      names.push_back(bank.name);
    }
  }
  return names;
}

std::optional<std::string> check_lags(const Instrument& instrument) {
  if (!instrument.band) return std::nullopt;
  const Band& band = *instrument.band;
  for (uint32_t number = 0; number < instrument.banks.size(); ++number) {
    const Bank& bank = instrument.banks[number];
    if (!bank.placement.positions) continue;
    const BankGeometry geometry(instrument, number);
    for (uint32_t pixel = 0; pixel < bank.pixels(); ++pixel) {
      const auto [x, y, z] = geometry.position_of(pixel);
      if (const double far_m = std::sqrt(x * x + y * y + z * z); far_m > kFurthestTabledM) {
        return fmt::format(
            "{}: the 'position_file' of bank '{}' has a pixel {:g} m from the sample, and with a "
            "'wavelength_start' the limit is {:g} m",
            instrument.name, bank.name, far_m, kFurthestTabledM);
      }
    }
  }
  double pulses = 0;
  const auto is_too_far = [&](const PixelGeometry& pixel) {
    const double earliest_ns =
        slowness_of(band.start) * pixel.flight_path_m + instrument.emission_delay_ns();
    pulses = std::ceil(earliest_ns * instrument.pulse_hz / 1e9) + band.stride;
    return pulses > RecentPulses::kLags;
  };
  const auto is_far_monitor = [&](const SourceSpec& source) {
    return !source.whole_times && is_too_far({{}, source.flight_path_m});
  };
  if (std::ranges::none_of(instrument.sources, is_far_monitor) &&
      !any_pixel(instrument, {}, is_too_far))
    return std::nullopt;
  return fmt::format(
      "{}: with a 'wavelength_start' of {:g} angstrom, neutrons fly for {:g} periods, and the "
      "limit is {}",
      instrument.name, band.start, pulses, RecentPulses::kLags);
}

std::optional<std::string> check_new_description(const Instrument& instrument) {
  std::vector<std::string> masked;
  masked.reserve(instrument.settings.mask.size());
  for (const auto& [first, last] : instrument.settings.mask)
    masked.push_back(first == last ? fmt::to_string(first) : fmt::format("{}-{}", first, last));
  if (const auto cause = check_not_flags(masked))
    return fmt::format("{}: in 'mask', {}", instrument.name, *cause);
  if (auto cause = check_each(instrument, check_reach)) return cause;
  if (auto cause = check_time_origin(instrument)) return cause;
  return check_lags(instrument);
}

std::optional<std::string> check_changed_description(const Instrument& before,
                                                     const Instrument& after) {
  for (const ReachCheck check : std::initializer_list<ReachCheck>{check_reach, check_time_origin}) {
    for (const HistogramSpec& spec : after.settings.histograms) {
      if (const auto cause = check(after, spec); cause && !check(before, spec))
        return fmt::format("{}: {}", after.name, *cause);
    }
  }
  return check_lags(after);
}

}  // namespace halvard
