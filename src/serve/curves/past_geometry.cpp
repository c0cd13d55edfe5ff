#include "serve/curves/past_geometry.hpp"

#include <ranges>

#include "model/instrument/makeup.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/parts.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/sensor_generations.hpp"
#include "pipeline/ingest/orders/saved_description.hpp"

namespace halvard::gateway {
namespace {

enum class Bearing : uint8_t { kOnBins, kOnCounts };

/// By name, those that bear on the histogram.
std::map<std::string, Motor> bearing_motors(const Instrument& first, const HistogramSpec& spec,
                                            const Parts& parts, Bearing bearing) {
  std::map<std::string, Motor> motors;
  if (motors_in(with_sensors_of(first, {.parts = parts})).empty()) return motors;
  const Instrument described = revised(first, parts);
  std::vector<std::string> names = motors_of(described, spec);
  if (bearing == Bearing::kOnCounts && spec.monitor.empty()) {
    HistogramSpec by_angle = spec;
    by_angle.set_axes({{Quantity::kTwoTheta}});
    std::ranges::copy(motors_of(described, by_angle), std::back_inserter(names));
  }
  for (const NamedMotor& one : motors_in(described)) {
    if (std::ranges::count(names, one.name) > 0) motors[one.name] = one.motor;
  }
  return motors;
}

void add_unlike_motors(const std::map<std::string, Motor>& ones,
                       const std::map<std::string, Motor>& others, std::set<std::string>& names) {
  const auto effect = [](const Motor& motor) {
    return std::tie(motor.drives, motor.banks, motor.offset, motor.scale);
  };
  for (const auto& [name, motor] : ones) {
    const auto other = others.find(name);
    if (other == others.end() || effect(motor) != effect(other->second)) {
      names.insert("sensor/" + name);
    } else if (!motor.stands_at(other->second.position) &&
               !(std::isnan(motor.position) && std::isnan(other->second.position))) {
      names.insert("position/" + name);
    }
  }
}

Parts without_positions(Parts parts) {
  std::erase_if(parts, [](const auto& part) { return part.first.starts_with("position/"); });
  return parts;
}

std::string recorded_position(const Parts& parts, const std::string& motor) {
  const auto part = parts.find("position/" + motor);
  return part != parts.end() ? part->second.keys : "";
}

/// All that the motor may have read during the sum, if that is known. In a sum of windows it is, if
/// the motor has had no position but its last: every window was then at that, or out of step.
std::optional<ValueRange> readings_during(const Instrument& first, const Summed& summed,
                                          const std::vector<Parts>& descriptions,
                                          const std::string& name, const Motor& motor) {
  if (summed.extremes.contains(name)) return summed.extremes.at(name);
  const auto stated = first.motor_positions.find(name);
  const bool began_with_none = stated == first.motor_positions.end() || std::isnan(stated->second);
  const auto has_no_other = [&](const Parts& then) {
    const std::string position = recorded_position(then, name);
    return position.empty() || position == recorded_position(descriptions.back(), name);
  };
  const Extent& extent = summed.extent;
  if (!began_with_none || !extent.complete || !extent.out_of_step.contains(name) ||
      !std::ranges::all_of(descriptions, has_no_other)) {
    return std::nullopt;
  }
  const ValueRange values = extent.out_of_step.at(name).values;
  return std::isnan(motor.position) ? values
                                    : values.with(ValueRange{motor.position, motor.position});
}

/// A position is recorded only after its motor has come to rest, so the readings go first.
void place_motor(const Instrument& first, const Summed& summed,
                 const std::vector<Parts>& descriptions, const std::string& name,
                 const Motor& motor, Bearing bearing, PastGeometry::Found& found) {
  if (const auto read = readings_during(first, summed, descriptions, name, motor)) {
    const auto [low, high] = *read;
    if (motor.stands_at(low) && motor.stands_at(high)) return;
    if (high - low <= 2 * motor.tolerance && can_follow(motor, (low + high) / 2)) {
      found.parts = with_motors_at(std::move(found.parts), {{name, (low + high) / 2}});
      return;
    }
  }
  if (!summed.extremes.contains(name) && summed.extent.exposure.good_pulses == 0) return;
  const std::string part = "position/" + name;
  const auto has_moved = [&](const Parts& then) {
    return recorded_position(then, name) != recorded_position(descriptions.back(), name);
  };
  if (bearing == Bearing::kOnCounts) {
    const std::map<std::string, OutOfStep>& astray = summed.extent.out_of_step;
    if (summed.extremes.contains(name) || (astray.contains(name) && astray.at(name).was_read) ||
        std::ranges::any_of(descriptions, has_moved)) {
      found.changed_besides.insert(part);
    }
    return;
  }
  // Only a live histogram that depends on a motor leaves out the windows that lagged it.
  if (std::ranges::count(summed.spec.motors, name) == 0 ||
      std::ranges::any_of(descriptions, has_moved)) {
    found.changed.insert(part);
  }
}

std::set<std::string> unlike_in(const Instrument& first, const HistogramSpec& spec,
                                const Parts& one, const Parts& other, Bearing bearing) {
  Parts all = one;
  all.insert(other.begin(), other.end());
  std::set<std::string> names;
  bool sensors_differ = false;
  for (const std::string& name : all | std::views::keys) {
    if (is_makeup_part(name) ||
        (one.contains(name) && other.contains(name) &&
         (one.at(name) == other.at(name) || same_part(name, one.at(name), other.at(name))))) {
      continue;
    }
    if (PartName(name).kind->list == "sensor") {
      sensors_differ = true;
    } else {
      names.insert(name);
    }
  }
  if (!sensors_differ) return names;
  const std::map<std::string, Motor> ones = bearing_motors(first, spec, one, bearing);
  const std::map<std::string, Motor> others = bearing_motors(first, spec, other, bearing);
  add_unlike_motors(ones, others, names);
  add_unlike_motors(others, ones, names);
  return names;
}

}  // namespace

bool PastBand::ends_like(const PastBand& other) const {
  if (!band || !other.band) return band == other.band;
  const auto is_near = [&](double one, double another) {
    return std::abs(one - another) <= tolerance + other.tolerance + 1e-9;
  };
  return is_near(band->start, other.band->start) &&
         is_near(band->end.value_or(0), other.band->end.value_or(0)) &&
         band->stride == other.band->stride;
}

std::set<std::string> unlike_parts(const Instrument& first, const HistogramSpec& spec,
                                   const Parts& one, const Parts& other) {
  return unlike_in(first, spec, one, other, Bearing::kOnCounts);
}

std::vector<const Settings*> PastGeometry::counted_under(const Summed& summed) {
  std::vector<const Settings*> all = binnings_.in_force(summed.extent.begin, summed.extent.end);
  std::vector<const Settings*> some = all;
  std::erase_if(some, [&](const Settings* one) {
    return !std::ranges::binary_search(summed.versions, one->version);
  });
  return some.empty() ? all : some;
}

std::optional<PastGeometry::Found> PastGeometry::of(const Summed& summed,
                                                    const HistogramSpec& spec) {
  if (summed.extent.empty()) {
    const Settings& newest = binnings_.newest();
    return Found{newest.revision.parts, {}, {normalise(newest.mask)}};
  }
  const std::vector<const Settings*> versions = counted_under(summed);
  if (versions.empty()) return std::nullopt;
  Found found{.masked =
                  summed.order && summed.order->mask
                      ? Masked{*summed.order->mask}
                      : binnings_.while_counting(masked_under(versions), summed.extent.exposure)};
  std::vector<Parts> descriptions;
  std::optional<uint64_t> version;
  for (const Settings* settings : versions) {
    if (std::exchange(version, settings->revision.version) == settings->revision.version) continue;
    note_regrouped(groupings_in(*versions.front()), groupings_in(*settings), found.masked);
    Revision revision{.parts = settings->revision.parts};
    if (summed.order) {
      revise(revision, with_driven_values(instrument_, revision.parts, summed.order->parts),
             /*from_file=*/false);
    }
    if (!descriptions.empty()) {
      const Parts before = without_positions(descriptions.back());
      const Parts after = without_positions(revision.parts);
      found.changed.merge(unlike_in(instrument_, spec, before, after, Bearing::kOnBins));
      found.changed_besides.merge(unlike_parts(instrument_, spec, before, after));
    }
    descriptions.push_back(std::move(revision.parts));
  }
  found.parts = descriptions.back();
  const auto of_bins = bearing_motors(instrument_, spec, found.parts, Bearing::kOnBins);
  for (const auto& [name, motor] :
       bearing_motors(instrument_, spec, found.parts, Bearing::kOnCounts)) {
    place_motor(instrument_, summed, descriptions, name, motor,
                of_bins.contains(name) ? Bearing::kOnBins : Bearing::kOnCounts, found);
  }
  return found;
}

std::optional<PastBand> PastGeometry::band_of(const Summed& summed) {
  // A monitor whose times are whole needs no band, but it sees only what the choppers let through.
  const std::optional<Found> found = of(summed, {.axis = Axis{Quantity::kTimeOfFlight}});
  if (!found) return std::nullopt;
  const Instrument described = with_sensors_of(instrument_, {.parts = found->parts});
  PastBand past{described.band, 0, found->changed.contains("band")};
  for (const auto& [name, source, motor] : motors_in(described)) {
    if (motor.drives != Motor::Drives::kBandStart) continue;
    past.tolerance = motor.tolerance * motor.scale;
    past.changed = past.changed || found->changed.contains("position/" + name) ||
                   found->changed.contains("sensor/" + name);
  }
  return past;
}

bool PastGeometry::fill(Parts& parts) {
  const std::optional<PixelTable> lacking = fill_tables(parts, tables_);
  if (!lacking) return true;
  if (failure_ && failure_->first == lacking->hash)
    throw Refusal(Status::kGone, "{}", std::exchange(failure_, {})->second);
  if (fetching_) return false;
  const auto done = [this](const Parts& fetched) {
    collect_values(fetched, tables_);
    on_ready_();
    fetching_.reset();
  };
  fetching_ = fetch_tables(log_, instrument_.stream_of(kTimingSource), parts, done,
                           [this, done, hash = lacking->hash](const std::string& cause) {
                             failure_ = {hash, cause};
                             done({});
                           });
  return false;
}

}  // namespace halvard::gateway
