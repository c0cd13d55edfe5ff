#include "pipeline/reduction/past_settings.hpp"

#include "base/error.hpp"
#include "model/instrument/axis_unit.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/strict_table.hpp"
#include "model/instrument/validate.hpp"
#include "pipeline/ingest/orders/saved_description.hpp"
#include "storage/log/record_reader.hpp"

namespace halvard::reduction {
namespace {

constexpr size_t kKeptVersions = 16;

std::map<std::string, std::string> units_for(const ReductionOrder& order,
                                             const Instrument& described) {
  std::map<std::string, std::string> units;
  const std::vector<Axis> axes = order.histogram.axes();
  for (const SourceSpec& source : described.sources) {
    for (const Sensor& sensor : source.sensors) {
      if (std::ranges::count(order.filter.sensors, sensor.name, &SensorRange::sensor) > 0 ||
          std::ranges::count(axes, sensor.name, &Axis::sensor) > 0 ||
          order.parts.contains("sensor/" + sensor.name)) {
        units[sensor.name] = sensor.unit;
      }
    }
  }
  return units;
}

}  // namespace

Settings changed_by(const Instrument& first, const ReductionOrder& order, Settings settings) {
  settings.histograms = {order.histogram};
  if (order.mask) settings.mask = *order.mask;
  if (order.parts.empty()) return settings;
  revise(settings.revision, with_driven_values(first, settings.revision.parts, order.parts),
         /*from_file=*/false);
  return settings;
}

std::shared_ptr<const Settings> PastSettings::of(const Window& window) {
  const auto [found, is_new] = versions_.try_emplace(window.settings_version);
  Version& version = found->second;
  if (!version.failure.empty()) throw Error("{}", version.failure);
  if (window.begin < order_.filter.pulses.end) require_same_units(version);
  if (!is_new) return version.settings;
  version.reading = read_records(
      log_,
      {.stream = instrument_.stream_of(kTimingSource),
       .from = window.settings_at,
       .on_gone = failing(version)},
      [this, &version, number = found->first](Offset /*at*/, Record record, const auto& /*body*/) {
        if (!record.settings || record.settings->version != number) return;
        version.own_parts = without_values(record.settings->revision.parts);
        Settings changed;
        try {
          changed = changed_by(instrument_, order_, std::move(*record.settings));
        } catch (const Error& error) {
          return failing(version)(error.what());
        }
        take(version, std::move(changed));
      });
  return nullptr;
}

std::function<void(const std::string&)> PastSettings::failing(Version& version) {
  return [this, &version](const std::string& cause) {
    version.failure = cause;
    conclude(version);
  };
}

void PastSettings::take(Version& version, Settings settings) {
  TableValues known;
  for (const auto& [number, other] : versions_) {
    if (other.settings) collect_values(other.settings->revision.parts, known);
  }
  if (fill_tables(settings.revision.parts, known)) {
    const auto fetched = [this, &version, settings](Parts parts) {
      Settings whole = settings;
      whole.revision.parts = std::move(parts);
      take(version, std::move(whole));
    };
    version.reading = fetch_tables(log_, instrument_.stream_of(kTimingSource),
                                   settings.revision.parts, fetched, failing(version));
    return;
  }
  try {
    check(version.own_parts, settings);
    version.units = units_for(order_, revised(instrument_, version.own_parts));
    version.settings = std::make_shared<const Settings>(std::move(settings));
  } catch (const Error& error) {
    version.failure = error.what();
  }
  conclude(version);
}

void PastSettings::check(const Parts& own_parts, const Settings& settings) const {
  if (const auto cause = check_trial(instrument_, own_parts, order_.parts))
    throw Error("{}", *cause);
  Instrument described = revised(instrument_, settings.revision.parts);
  described.settings.histograms = settings.histograms;
  if (const auto cause = check_band(described)) throw Error("{}", *cause);
  const std::optional<Band> own = revised(instrument_, own_parts).band;
  if (const auto band = order_.parts.find("band");
      band != order_.parts.end() && described.band && own && own->stride > 1 &&
      !toml::parse(band->second.keys).contains("pulse_stride")) {
    throw Error(
        "the run skipped pulses, and a band is replaced whole; give 'pulse_stride' = {} and "
        "'pulse_phase' = {} to keep that, or 'pulse_stride' = 1",
        own->stride, own->phase);
  }
  if (const auto cause =
          check_undriven(instrument_, own_parts, settings.revision.parts, order_.parts))
    throw Error("{}", *cause);
  if (const auto cause = check_motors(described)) throw Error("{}", *cause);
  for (const NamedMotor& one : motors_in(described)) {
    if (order_.parts.contains("position/" + one.name))
      throw Error("the readings of '{}' give its position; change its 'offset' instead", one.name);
  }
  HistogramSpec spec = order_.histogram;
  fill_axis_unit(spec, described_axis_unit(described, spec));
  if (const auto cause = check_histogram(described, spec)) throw Error("{}", *cause);
}

void PastSettings::require_same_units(const Version& version) {
  for (const auto& [sensor, unit] : version.units) {
    const std::string& other = units_.try_emplace(sensor, unit).first->second;
    if (other == unit) continue;
    throw Error(
        "sensor '{}' is in {:?} at some of these pulses, and in {:?} at others; give the "
        "'seconds' of one unit",
        sensor, other, unit);
  }
}

// Versions are forgotten only once all who waited for them have had their turn.
void PastSettings::conclude(Version& version) {
  if (!telling_.waiting() && versions_.size() > kKeptVersions) {
    std::erase_if(versions_, [&version](const auto& one) {
      return one.second.settings.use_count() == 1 && &one.second != &version;
    });
  }
  telling_ = env_.after({}, on_news_);
  version.reading.reset();
}

}  // namespace halvard::reduction
