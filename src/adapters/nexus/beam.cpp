#include "adapters/nexus/beam.hpp"

#include <fmt/ranges.h>

#include "adapters/nexus/layout.hpp"
#include "base/error.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/revision.hpp"

namespace halvard::nexus {
namespace {

std::optional<Node> stretch_of(const Recording& recording, size_t index = 0) {
  return recording.contents.entry.find(fmt::format("{}/period_{}", kHistory, index));
}

std::string keys_in(const Node& stretch, std::initializer_list<const char*> keys) {
  std::string text;
  for (const char* key : keys) {
    const std::optional<Node> field = stretch.find(key);
    if (!field) continue;
    if (!field->holds_numbers()) {
      text += fmt::format("{} = {:?}\n", key, field->text());
    } else if (const std::vector<double> numbers = field->read<double>(); numbers.size() == 1) {
      text += fmt::format("{} = {}\n", key, numbers[0]);
    } else {
      text += fmt::format("{} = [{}]\n", key, fmt::join(numbers, ", "));
    }
  }
  return text;
}

std::string band_keys_in(const Node& stretch) {
  return keys_in(stretch, {"times_from", "wavelength_start", "wavelength_end", "pulse_stride",
                           "pulse_phase", "period_distance"});
}

/// An instrument with nothing but what those keys say.
Instrument beam_in(const Node& stretch) {
  return revised({}, {{"band", {band_keys_in(stretch)}}});
}

/// One of the recording's IDs whose neutrons the choppers let through, if that is known.
std::optional<uint64_t> used_pulse_of(const Recording& recording, const ReplayOptions& options) {
  if (options.used_pulse) return options.used_pulse;
  const std::optional<Band> band = exported_band(recording);
  if (!band || band->stride == 1 || recording.renumbering.empty()) return std::nullopt;
  const uint64_t first = recording.renumbering.begin()->first;
  return (band->phase + band->stride - first % band->stride) * recording.stride;
}

bool band_follows_log(const Instrument& instrument, const Recording& recording) {
  return std::ranges::any_of(motors_in(instrument), [&](const NamedMotor& one) {
    return one.motor.drives == Motor::Drives::kBandStart &&
           std::ranges::count(recording.sensors, one.name, &SensorLog::name) > 0;
  });
}

}  // namespace

std::string beam_keys_of(const Recording& recording) {
  const std::optional<Node> stretch = stretch_of(recording);
  if (!stretch) return "";
  return band_keys_in(*stretch) +
         keys_in(*stretch, {"incident_energy", "final_energy", "ub", "goniometer"});
}

bool has_whole_times(const Recording& recording, const std::string& monitor) {
  const std::optional<Node> stretch = stretch_of(recording);
  return stretch && stretch->find(fmt::format("{}/{}", kWholeTimeMonitors, monitor));
}

std::optional<Band> exported_band(const Recording& recording) {
  const std::optional<Node> stretch = stretch_of(recording);
  return stretch ? beam_in(*stretch).band : std::nullopt;
}

void check_beam(const Instrument& instrument, const Recording& recording,
                const ReplayOptions& options) {
  const std::optional<Band>& own = instrument.band;
  if (own && own->stride > 1 && !used_pulse_of(recording, options)) {
    throw Error("{} uses one pulse in {}, and the file does not say which; give --used-pulse",
                instrument.name, own->stride);
  }
  if (own && own->period_distance_m > 0 && options.read.period)
    throw Error(
        "--period goes by the pulse that made a neutron, not by 'period_distance'; use "
        "--all-periods and a period axis");
  const std::optional<Node> first = stretch_of(recording);
  if (!first || options.ignore_places) return;
  constexpr std::string_view kAdvice =
      "give --ignore-places to replay it by the instrument's description all the same";
  const auto fixed_beam_in = [&](const Node& stretch) {
    Instrument beam = beam_in(stretch);
    if (own && beam.band && band_follows_log(instrument, recording))
      std::tie(beam.band->start, beam.band->end) = std::tie(own->start, own->end);
    return beam;
  };
  const Instrument stated = fixed_beam_in(*first);
  for (size_t index = 1; const std::optional<Node> later = stretch_of(recording, index); ++index) {
    if (fixed_beam_in(*later).band != stated.band)
      throw Error("the choppers' band changes during the file's run; {}", kAdvice);
  }
  if (stated.whole_times && own)
    throw Error("the file's times count from each neutron's own pulse, but {} unwraps them; {}",
                instrument.name, kAdvice);
  const std::optional<Band>& band = stated.band;
  if (band &&
      (!own || own->start != band->start || own->stride != band->stride * recording.stride)) {
    throw Error(
        "the file has a wavelength_start of {} and a pulse_stride of {}, and {} has not; change "
        "its description, or {}",
        band->start, band->stride * recording.stride, instrument.name, kAdvice);
  }
}

Pulse first_pulse_under(const Band& band, Pulse free, const Recording& recording,
                        const ReplayOptions& options) {
  const uint64_t used = used_pulse_of(recording, options).value_or(0);
  Pulse first = free + RecentPulses::kLags;
  while ((first.value + used) % band.stride != band.phase) ++first;
  return first;
}

std::vector<PulseInfo> pulses_before(Pulse first, const Recording& recording) {
  const std::optional<Node> stretch = stretch_of(recording);
  const std::optional<Node> field = stretch ? stretch->find(kEarlierPulses) : std::nullopt;
  const std::vector<uint32_t> rows = field ? field->read<uint32_t>() : std::vector<uint32_t>();
  const std::optional<Node> charged = stretch ? stretch->find(kEarlierCharges) : std::nullopt;
  std::vector<double> charges = charged ? charged->read<double>() : std::vector<double>();
  charges.resize(rows.size() / 3);
  std::vector<PulseInfo> pulses;
  for (size_t at = 0; at + 2 < rows.size(); at += 3) {
    const uint64_t back = rows[at] * recording.stride;
    if (back == 0 || back > RecentPulses::kLags) continue;
    pulses.push_back({.pulse = first - back,
                      .charge_uah = charges[at / 3],
                      .vetoed = rows[at + 1] != 0,
                      .period = rows[at + 2]});
  }
  return pulses;
}

}  // namespace halvard::nexus
