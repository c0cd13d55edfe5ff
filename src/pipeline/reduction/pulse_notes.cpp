#include "pipeline/reduction/pulse_notes.hpp"

#include "base/error.hpp"
#include "formats/reduction.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/slicing.hpp"

namespace halvard::reduction {

bool apply_note(const PulseNote& note, Pulse noted, PulseBlocks& pulse) {
  pulse.sensor = note.sensor;
  if (pulse.exposure.size() > kLedgerEntries && (!note.enters || pulse.pulse != noted))
    pulse.exposure[kLedgerEntries] = 0;
  return pulse.exposure.empty() || !note.fails || pulse.exposure[kLedgerPulses] == 0;
}

std::shared_ptr<const Settings> MotorPlacer::place(std::shared_ptr<const Settings> settings,
                                                   Pulse pulse, const PulseNote& note) {
  if (note.motors.empty()) return settings;
  const auto [motors, is_new] = motors_.try_emplace(settings->version);
  if (is_new) {
    const Instrument described = revised(first_, settings->revision.parts);
    const HistogramSpec& spec = settings->histograms.front();
    const bool is_backfill = (spec.id & Reduction::kIdBit) == 0;
    const std::vector<std::string> names =
        is_backfill ? motors_of(described, spec) : motors_of_reduction(described, spec);
    std::ranges::copy_if(
        motors_in(described), std::back_inserter(motors->second),
        [&](const NamedMotor& one) { return std::ranges::count(names, one.name) > 0; });
  }
  std::map<std::string, double> positions;
  for (const auto& [name, source, motor] : motors->second) {
    const auto reading = note.motors.find(name);
    if (reading == note.motors.end() || motor.stands_at(reading->second)) continue;
    if (can_follow(motor, reading->second)) {
      positions.insert(*reading);
    } else if (!note.fails) {
      throw Error(
          "motor '{}' had no position in pulse {}; a filter on that sensor leaves such pulses out",
          name, id_of(pulse));
    }
  }
  if (positions.empty()) return settings;
  // Folders are kept by version, and this is none of the instrument's own.
  const uint64_t version = checksum(encode(positions).span(), settings->version) | uint64_t{1}
                                                                                       << 63;
  if (last_ && last_->version == version) return last_;
  Settings placed = *settings;
  placed.version = version;
  placed.revision.parts = with_motors_at(std::move(placed.revision.parts), positions);
  return last_ = std::make_shared<const Settings>(std::move(placed));
}

}  // namespace halvard::reduction
