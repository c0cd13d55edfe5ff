#include "serve/api/reductions.hpp"

#include <cmath>

#include "model/instrument/slicing.hpp"
#include "model/instrument/spelling.hpp"
#include "model/instrument/validate.hpp"
#include "serve/api/describe.hpp"
#include "serve/api/description.hpp"
#include "serve/api/orders.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kMaxFilterSensors = 16;
/// It is in the run's record before any description has checked it.
constexpr size_t kMaxAxisUnitBytes = 256;

/// A null leaves its end open.
std::pair<double, double> parse_range(const Json& json, std::string_view name) {
  list_of(json, name, 2, 2);
  const double low = json[0].is_null() ? -HUGE_VAL : value_as<double>(json[0], name);
  const double high = json[1].is_null() ? HUGE_VAL : value_as<double>(json[1], name);
  if (low >= high) throw Error("the range of '{}' must rise, and not go {} to {}", name, low, high);
  return {low, high};
}

PulseRange parse_seconds(const Json& json, PulseRange run, double pulse_hz) {
  const auto pulses = static_cast<double>(run.end - run.begin);
  const auto first_from = [&](double seconds) {
    // A time that is a pulse's own must not be rounded past it.
    const double pulse = std::ceil(seconds * pulse_hz - 1e-6);
    return run.begin + static_cast<uint64_t>(std::clamp(pulse, 0.0, pulses));
  };
  const auto [from, to] = parse_range(json, "seconds");
  const PulseRange chosen{first_from(from), first_from(to)};
  if (chosen.empty()) {
    throw Error("no pulse lies from {} s to {} s of a run that lasted {:g} s", from, to,
                pulses / pulse_hz);
  }
  return chosen;
}

std::vector<SensorRange> parse_sensors(const Json& json) {
  if (!json.is_object() || json.size() > kMaxFilterSensors)
    throw Error("'sensors' must be an object with a range for up to {} names", kMaxFilterSensors);
  std::vector<SensorRange> ranges;
  for (const auto& [name, range] : json.items()) {
    if (name.size() > kMaxNameLength) throw Error("there is no sensor '{:.100}'", name);
    const auto [low, high] = parse_range(range, name);
    ranges.push_back({name, low, high});
  }
  return ranges;
}

/// Tables and masks are too large for a run's record.
Json options_of(const ReductionOrder& order, const Fields& fields) {
  Json options = Json::object();
  for (const char* key : {"veto_mask", "seconds", "sensors"}) {
    if (const Json* value = fields.find(key)) options[key] = *value;
  }
  uint64_t pixels = 0;
  for (const PixelRange& range : order.mask.value_or(std::vector<PixelRange>()))
    pixels += 1ULL + range.last - range.first;
  if (order.mask) options["masked_ids"] = pixels;
  for (const auto& [name, part] : order.parts) options["parts"].push_back(name);
  return options;
}

}  // namespace

ReductionCommand parse_reduction(const Instrument& instrument, PulseRange pulses, const Json& json,
                                 const LateDoubts& doubts) try {
  if (json.is_object() && json.contains("remove"))
    return {Fields(json, "a removal", {"id", "remove"}).get<HistogramId>("remove")};
  const Fields fields(
      json, "a reduction",
      {"id", "replaces", "name", "axis", "axes", "where", "banks", "groups_per_bank", "monitor",
       "region", "mask", "shapes", "veto_mask", "parts", "seconds", "sensors"});
  ReductionOrder order{.pulses = pulses,
                       .histogram = parse_binning(instrument, fields),
                       .veto_mask = fields.maybe<uint32_t>("veto_mask")};
  order.histogram.id = Reduction::kIdBit;
  if (const auto cause = check_histogram_form(instrument, order.histogram))
    throw Error("{}", *cause);
  if (fields.find("mask") != nullptr || fields.find("shapes") != nullptr)
    order.mask = parse_mask(instrument, fields);
  if (const Json* parts = fields.find("parts")) order.parts = parse_trial_parts(instrument, *parts);
  if (const Json* seconds = fields.find("seconds"))
    order.filter.pulses = parse_seconds(*seconds, pulses, instrument.pulse_hz);
  if (const Json* sensors = fields.find("sensors")) order.filter.sensors = parse_sensors(*sensors);
  const Axis* const axis = sensor_axis(order.histogram);
  if (axis != nullptr && axis->unit.size() > kMaxAxisUnitBytes)
    throw Error("an axis's 'unit' has at most {} bytes", kMaxAxisUnitBytes);
  for (const auto& [name, doubt] : doubts) {
    const bool filters = std::ranges::count(order.filter.sensors, name, &SensorRange::sensor) > 0;
    if (filters || (axis != nullptr && axis->sensor == name)) order.late_doubts[name] = doubt;
  }
  return {fields.get<HistogramId>("replaces", 0),
          Reduction{.spec = order.histogram,
                    .command = fields.get<uint64_t>("id", 0),
                    .options = to_text(options_of(order, fields))},
          encode(order)};
} catch (const Error& error) {
  throw Refusal(Status::kBadRequest, "{:.500}", error.what());
}

Json describe(const Instrument& instrument, const RunSummary& run, const Reduction& reduction) {
  uint64_t events = 1;
  for (const Tallies& source : run.exposure.tallies) events += source.saved;
  const double part = static_cast<double>(reduction.events) / static_cast<double>(events);
  const char* const ending = reduction.result_at ? "done" : "failed";
  Json json = describe(instrument, reduction.spec);
  json.update({{"state", reduction.is_pending() ? "pending" : ending},
               {"progress", reduction.result_at ? 1 : std::min(part, 1.0)},
               {"events", reduction.events},
               {"error", reduction.failure.empty() ? Json() : Json(reduction.failure)},
               {"by", reduction.by},
               {"ordered_ns", reduction.ordered_ns},
               {"options", Json::parse(reduction.options, nullptr, false)}});
  return json;
}

}  // namespace halvard::gateway
