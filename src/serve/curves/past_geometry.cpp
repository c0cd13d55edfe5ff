#include "serve/curves/past_geometry.hpp"

#include <ranges>

#include "model/instrument/makeup.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/parts.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/sensor_generations.hpp"
#include "pipeline/ingest/orders/saved_description.hpp"

namespace halvard::gateway {

std::vector<std::string> unlike_parts(std::span<const std::string> motors, const Parts& one,
                                      const Parts& other) {
  Parts all = one;
  all.insert(other.begin(), other.end());
  std::vector<std::string> names;
  for (const std::string& name : all | std::views::keys) {
    if (is_makeup_part(name)) continue;
    const PartName part(name);
    const bool bears = part.kind->name == "position" ? std::ranges::count(motors, part.name) > 0
                                                     : part.kind->name != "sensor";
    if (bears &&
        !(one.contains(name) && other.contains(name) &&
          (one.at(name) == other.at(name) || same_part(name, one.at(name), other.at(name))))) {
      names.push_back(name);
    }
  }
  return names;
}

std::optional<PastGeometry::Found> PastGeometry::of(const Summed& summed,
                                                    const HistogramSpec& spec) {
  const Extent& extent = summed.extent;
  if (extent.empty()) {
    const Settings& newest = binnings_.newest();
    return Found{newest.revision.parts, false, {normalise(newest.mask)}};
  }
  const auto versions = binnings_.in_force(extent.begin, extent.end);
  if (versions.empty()) return std::nullopt;
  const Masked* const masked = binnings_.masked_in(extent.begin, extent.end);
  if (masked == nullptr) return std::nullopt;
  Found found{.masked = summed.order && summed.order->mask ? Masked{*summed.order->mask} : *masked};
  std::optional<uint64_t> version;
  for (const Settings* settings : versions) {
    if (version == settings->revision.version) continue;
    Revision revision{.parts = settings->revision.parts};
    if (summed.order) revise(revision, summed.order->parts, /*from_file=*/false);
    if (version && !unlike_parts({}, found.parts, revision.parts).empty()) found.changed = true;
    version = settings->revision.version;
    found.parts = std::move(revision.parts);
  }
  place_motors(summed, spec, found);
  return found;
}

void PastGeometry::place_motors(const Summed& summed, const HistogramSpec& spec, Found& found) {
  const auto motors = motors_in(with_sensors_of(instrument_, {.parts = found.parts}));
  if (motors.empty()) return;
  found.motors = motors_of(revised(instrument_, found.parts), spec);
  for (const NamedMotor& one : motors) {
    if (std::ranges::count(found.motors, one.name) == 0) continue;
    if (const auto read = summed.extremes.find(one.name); read != summed.extremes.end()) {
      const auto [low, high] = read->second;
      if (one.motor.stands_at(low) && one.motor.stands_at(high)) continue;
      if (high - low <= 2 * one.motor.tolerance && can_follow(one.motor, (low + high) / 2)) {
        found.parts = with_motors_at(std::move(found.parts), {{one.name, (low + high) / 2}});
        continue;
      }
    }
    // Only a live histogram that depends on a motor leaves out the windows that lagged it.
    const auto versions = binnings_.in_force(summed.extent.begin, summed.extent.end);
    const auto has_moved = [&](const Settings* then) {
      return !unlike_parts({&one.name, 1}, then->revision.parts, versions.back()->revision.parts)
                  .empty();
    };
    if (std::ranges::count(summed.spec.motors, one.name) == 0 ||
        std::ranges::any_of(versions, has_moved)) {
      found.changed = true;
    }
  }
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
