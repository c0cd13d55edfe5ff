#include "serve/api/run_plans.hpp"

#include "serve/api/json_object.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kMaxListedTexts = 256;

const Json& as_object(const Json& json, const char* name) {
  if (json.is_object()) return json;
  throw Refusal(Status::kBadRequest, "'{}' must be a JSON object", name);
}

RunField parse_run_field(const std::string& name, const Json& value) {
  if (value.is_string()) return {RunField::Form::kText, {value.get<std::string>()}};
  if (value.is_number()) return {RunField::Form::kNumber, {value.dump()}};
  if (value.is_array() && value.size() <= kMaxListedTexts &&
      std::all_of(value.begin(), value.end(), std::mem_fn(&Json::is_string))) {
    return {RunField::Form::kList, value.get<std::vector<std::string>>()};
  }
  throw Refusal(Status::kBadRequest,
                "the field '{:.64}' must be text, a number, or a list of up to {} texts", name,
                kMaxListedTexts);
}

Json number_or_null(std::optional<double> number) {
  return number ? Json(*number) : Json();
}

}  // namespace

ValueRange parse_value_range(const Json& json, std::string_view name) {
  constexpr double kNoBound = std::numeric_limits<double>::infinity();
  list_of(json, name, 2, 2);
  return {json[0].is_null() ? -kNoBound : value_as<double>(json[0], name),
          json[1].is_null() ? kNoBound : value_as<double>(json[1], name)};
}

Preset parse_preset(const Json& json) {
  const Fields fields(json, "a preset",
                      {"seconds", "charge_uah", "counts", "relative_error", "monitor", "histogram",
                       "range", "result"});
  Preset preset{.seconds = fields.get("seconds", 0.0),
                .charge_uah = fields.get("charge_uah", 0.0),
                .counts = fields.get<uint64_t>("counts", 0),
                .monitor = fields.get<std::string>("monitor", ""),
                .histogram = fields.get<std::string>("histogram", ""),
                .relative_error = fields.get("relative_error", 0.0),
                .result = fields.get<std::string>("result", "")};
  if (const Json* range = fields.find("range")) preset.range = parse_value_range(*range, "range");
  return preset;
}

RunFields parse_run_fields(const Json& json) {
  RunFields fields;
  for (const auto& [name, value] : as_object(json, "fields").items()) {
    if (!value.is_null()) fields[name] = parse_run_field(name, value);
  }
  return fields;
}

Gates parse_gates(const Json& json) {
  Gates gates;
  for (const auto& [name, range] : as_object(json, "gates").items())
    gates[name].range = parse_value_range(range, "a gate's range");
  return gates;
}

Json describe(const Preset& preset) {
  Json json = json_object({{"seconds", preset.seconds},
                           {"charge_uah", preset.charge_uah},
                           {"counts", preset.counts},
                           {"monitor", preset.monitor}});
  if (preset.relative_error > 0) json["relative_error"] = preset.relative_error;
  if (!preset.histogram.empty()) json["histogram"] = preset.histogram;
  if (!preset.result.empty()) json["result"] = preset.result;
  if (preset.range) json["range"] = {preset.range->low, preset.range->high};
  return json;
}

Json describe(const RunFields& fields) {
  Json json = Json::object();
  for (const auto& [name, field] : fields) {
    Json& value = json[name] =
        field.form == RunField::Form::kList ? Json(field.texts) : Json(field.text());
    if (field.form != RunField::Form::kNumber) continue;
    if (Json number = Json::parse(field.text(), nullptr, false); number.is_number())
      value = std::move(number);
  }
  return json;
}

Json describe_gates(const RunSummary& run) {
  Json json = Json::object();
  for (const auto& [name, gate] : run.plan.gates) {
    const SensorSum sum = run.sensors.contains(name) ? run.sensors.at(name) : SensorSum();
    json[name] = json_object({{"range", {gate.range.low, gate.range.high}},
                              {"unit", gate.unit},
                              {"unguarded_pulses", sum.unguarded_pulses},
                              {"unguarded_charge_uah", sum.unguarded_charge_uah},
                              {"unguarded", describe(sum.unguarded)}});
  }
  return json;
}

Json describe_sensors(const RunSummary& run) {
  Json json = Json::object();
  for (const auto& [name, sum] : run.sensors) {
    if (!sum.extremes) continue;
    // The names differ, so none need be looked for.
    json.get_ref<Json::object_t&>().emplace_back(
        name, json_object({{"mean", number_or_null(sum.mean())},
                           {"min", sum.extremes->low},
                           {"max", sum.extremes->high},
                           {"unit", sum.unit},
                           {"unknown_pulses", run.exposure.good_pulses - sum.pulses},
                           {"marked", sum.marked}}));
  }
  return json;
}

Json describe(const PulseRanges& ranges) {
  Json json = Json::array();
  for (const PulseRange& pulses : ranges) {
    json.push_back(
        json_object({{"first_pulse", id_of(pulses.begin)}, {"last_pulse", id_of(pulses.end - 1)}}));
  }
  return json;
}

}  // namespace halvard::gateway
