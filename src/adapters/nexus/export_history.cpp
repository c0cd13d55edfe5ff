#include <algorithm>
#include <tuple>
#include <utility>

#include "adapters/nexus/export.hpp"
#include "adapters/nexus/export_motors.hpp"
#include "adapters/nexus/layout.hpp"
#include "model/instrument/parts.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/revision.hpp"

namespace halvard::nexus {
namespace {

bool changes_bank(const Parts& before, const Parts& now, const std::string& bank) {
  const auto part = [](const Parts& parts, const std::string& name) {
    return parts.contains(name) ? std::optional(parts.at(name)) : std::nullopt;
  };
  return std::ranges::any_of(part_kinds(), [&](const PartKind& kind) {
    if (kind.name != "instrument" && kind.list != "bank") return false;
    const std::string name =
        kind.list.empty() ? std::string(kind.name) : fmt::format("{}/{}", kind.name, bank);
    return part(before, name) != part(now, name);
  });
}

/// Whether the same readings would put the bank elsewhere. Its logs tell of new readings.
bool changes_motors(const Instrument& before, const Instrument& now, const Bank& bank) {
  const auto its_motors = [&bank](const Instrument& instrument) {
    std::vector<std::tuple<std::string, Motor::Drives, double, double>> found;
    for (const auto& [name, source, motor] : motors_in(instrument)) {
      if (moves(motor, bank)) found.emplace_back(name, motor.drives, motor.offset, motor.scale);
    }
    return found;
  };
  return its_motors(before) != its_motors(now);
}

void write_geometry_changes(const Node& group, const Instrument& earlier,
                            const Instrument& instrument, const Parts& before, const Parts& now) {
  const Node banks = group.add_group("banks", "NXcollection");
  for (uint32_t bank = 0; bank < instrument.banks.size(); ++bank) {
    const std::string& name = instrument.banks[bank].name;
    if (changes_bank(before, now, name) ||
        changes_motors(earlier, instrument, instrument.banks[bank]))
      write_pixel_values(add_named_group(banks, name, "NXcollection"), instrument, bank);
  }
  if (instrument.moderator_distance_m > 0)
    group.add_scalar("moderator_distance", instrument.moderator_distance_m).set("units", "m");
  const Node monitors = group.add_group("monitors", "NXcollection");
  for (const SourceSpec& source : instrument.sources) {
    if (source.flight_path_m == 0) continue;
    add_named_group(monitors, source.name, "NXcollection")
        .add_scalar("flight_path", source.flight_path_m)
        .set("units", "m");
  }
}

/// Under the description's own keys.
void write_beam(const Node& group, const Instrument& instrument) {
  if (instrument.band || instrument.whole_times)
    group.add_text("times_from", instrument.band ? "latest_pulse" : "own_pulse");
  if (const std::optional<Band>& band = instrument.band) {
    group.add_scalar("wavelength_start", band->start).set("units", "angstrom");
    if (band->end) group.add_scalar("wavelength_end", *band->end).set("units", "angstrom");
    group.add_scalar("pulse_stride", int64_t{band->stride});
    group.add_scalar("pulse_phase", int64_t{band->phase});
    if (band->period_distance_m)
      group.add_scalar("period_distance", *band->period_distance_m).set("units", "m");
    const Node whole = group.add_group(kWholeTimeMonitors, "NXcollection");
    for (const SourceSpec& source : instrument.sources) {
      if (source.whole_times) whole.add_text(source.name, "own_pulse");
    }
  }
  if (instrument.emission_delay_us != 0)
    group.add_scalar("emission_delay_us", instrument.emission_delay_us).set("units", "us");
  const auto [incident, final] = instrument.energy;
  if (incident > 0) group.add_scalar("incident_energy", incident).set("units", "meV");
  if (final > 0) group.add_scalar("final_energy", final).set("units", "meV");
  if (instrument.ub.empty()) return;
  group.add("ub", instrument.ub, {3, 3}).set("units", "1/angstrom");
  group.add("goniometer", instrument.goniometer).set("units", "deg");
}

/// The pulses just before the run, which may have made some of its first events.
void write_earlier_pulses(const Node& group, const Window& first) {
  const RecentPulses& earlier = first.earlier;
  std::vector<int64_t> rows;
  std::vector<double> charges;
  for (uint32_t lag = RecentPulses::kLags; lag-- > 0;) {
    if (!earlier.is_declared(lag)) continue;
    charges.push_back(first.flight.charge_uah_at(lag));
    rows.insert(rows.end(), {lag + 1, earlier.is_vetoed(lag) ? 1 : 0, earlier.period(lag)});
  }
  group.add(kEarlierPulses, rows, {rows.size() / 3, 3});
  group.add(kEarlierCharges, charges).set("units", "uAh");
}

}  // namespace

std::vector<Period> periods_of(const offline::Run& run) {
  std::vector<Period> periods;
  for (const Window& window : run.windows) {
    const Settings& settings = run.settings.at(window.settings_version);
    const Settings* last = periods.empty() ? nullptr : periods.back().settings;
    if (last == nullptr || periods.back().end != window.begin ||
        (last->version != settings.version &&
         (last->revision.version != settings.revision.version ||
          last->veto_mask != settings.veto_mask || last->mask != settings.mask))) {
      periods.push_back({window.begin});
    }
    periods.back().end = window.end;
    periods.back().settings = &settings;
  }
  return periods;
}

Instrument described_for(const Instrument& first, const offline::Run& run) {
  if (run.settings.empty()) return first;
  Instrument instrument = revised(first, run.settings.begin()->second.revision.parts);
  for (const Period& period : periods_of(run)) {
    const Instrument later = revised(first, period.settings->revision.parts);
    for (SourceIndex source = 0; source < later.sources.size(); ++source) {
      for (const Sensor& sensor : later.sources[source].sensors) {
        const auto has_it = [&sensor](const SourceSpec& one) {
          return std::ranges::count(one.sensors, sensor.name, &Sensor::name) > 0;
        };
        if (std::ranges::none_of(instrument.sources, has_it))
          instrument.sources[source].sensors.emplace_back(sensor).motor.reset();
      }
    }
  }
  return instrument;
}

void write_history(const Node& history, const Instrument& first, const offline::Run& run,
                   const MotorLogs& motors) {
  const std::vector<Period> periods = periods_of(run);
  const uint64_t described =
      run.settings.empty() ? 0 : run.settings.begin()->second.revision.version;
  if (run.summary.lost.contains(kTimingSource) &&
      described != run.summary.exposure.first_revision) {
    history.add_text("note", fmt::format("The run began with version {} of the description, which "
                                         "is lost. This file has the geometry of version {}.",
                                         run.summary.exposure.first_revision, described));
  }
  Instrument earlier;
  Instrument instrument;
  for (size_t index = 0; index < periods.size(); ++index) {
    const auto& [begin, end, settings] = periods[index];
    const Node group = history.add_group(fmt::format("period_{}", index), "NXcollection");
    group.add_scalar("first_pulse", id_of(begin));
    group.add_scalar("end_pulse", id_of(end));
    group.add_scalar("description_version", settings->revision.version);
    group.add_scalar("veto_mask", int64_t{settings->veto_mask});
    std::vector<int64_t> mask;
    for (const PixelRange& range : normalise(settings->mask))
      mask.insert(mask.end(), {range.first, range.last});
    group.add("mask", mask, {mask.size() / 2, 2});
    const Revision& before = periods[index == 0 ? 0 : index - 1].settings->revision;
    const bool changed = before.version != settings->revision.version;
    if (index == 0 || changed)
      earlier = std::exchange(instrument, revised(first, settings->revision.parts));
    const Instrument at_start = motors.at_start_of(index, instrument);
    write_beam(group, at_start);
    motors.write_beam_moves(group, index, at_start);
    if (index == 0 && instrument.band) {
      write_earlier_pulses(group, run.windows.front());
      motors.write_steady(group);
    }
    if (changed)
      write_geometry_changes(group, earlier, at_start, before.parts, settings->revision.parts);
  }
}

}  // namespace halvard::nexus
