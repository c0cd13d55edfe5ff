#include <algorithm>

#include "adapters/nexus/export.hpp"
#include "adapters/nexus/layout.hpp"
#include "model/instrument/parts.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/revision.hpp"

namespace halvard::nexus {
namespace {

/// Pulses of a run with one description and one pair of masks.
struct Period {
  Pulse begin;
  Pulse end;
  const Settings* settings = nullptr;
};

std::vector<Period> periods_of(const recount::Run& run) {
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

bool changes_bank(const Parts& before, const Parts& now, const std::string& bank) {
  const auto part = [](const Parts& parts, const std::string& name) {
    return parts.contains(name) ? std::optional(parts.at(name)) : std::nullopt;
  };
  return std::ranges::any_of(part_kinds(), [&](const PartKind& kind) {
    if (!kind.list.empty() && kind.list != "bank") return false;
    const std::string name =
        kind.list.empty() ? std::string(kind.name) : fmt::format("{}/{}", kind.name, bank);
    return part(before, name) != part(now, name);
  });
}

void write_geometry_changes(const Node& group, const Instrument& instrument, const Parts& before,
                            const Parts& now) {
  const Node banks = group.add_group("banks", "NXcollection");
  for (uint32_t bank = 0; bank < instrument.banks.size(); ++bank) {
    const std::string& name = instrument.banks[bank].name;
    if (changes_bank(before, now, name))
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

}  // namespace

Instrument described_for(const Instrument& first, const recount::Run& run) {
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
          instrument.sources[source].sensors.push_back(sensor);
      }
    }
  }
  return instrument;
}

void write_history(const Node& history, const Instrument& first, const recount::Run& run) {
  const std::vector<Period> periods = periods_of(run);
  const uint64_t described =
      run.settings.empty() ? 0 : run.settings.begin()->second.revision.version;
  if (run.summary.lost.contains(kTimingSource) &&
      described != run.summary.exposure.first_revision) {
    history.add_text("note", fmt::format("The run began with version {} of the description, which "
                                         "is lost. This file has the geometry of version {}.",
                                         run.summary.exposure.first_revision, described));
  }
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
    if (before.version == settings->revision.version) continue;
    write_geometry_changes(group, revised(first, settings->revision.parts), before.parts,
                           settings->revision.parts);
  }
}

}  // namespace halvard::nexus
