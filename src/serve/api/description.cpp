#include "serve/api/description.hpp"

#include <fmt/ranges.h>

#include <sstream>

#include "base/error.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/makeup.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/parts.hpp"
#include "model/instrument/reach.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/validate.hpp"

namespace halvard::gateway {
namespace {

constexpr const char* kTableKey = "table";

PixelTable parse_table(const Json& json) {
  std::vector<double> values;
  for (const Json& value : list_of(json, kTableKey, 1, kMaxTableBytes / sizeof(double))) {
    values.push_back(value_as<double>(value, "each item of a table"));
  }
  return make_table(values);
}

/// A null in a list leaves that angle of a trial goniometer to its motor.
std::string toml_of(const Json& value) {
  if (!value.is_array()) return to_text(value);
  std::vector<std::string> items;
  for (const Json& item : value) items.push_back(item.is_null() ? "nan" : to_text(item));
  return fmt::format("[{}]", fmt::join(items, ","));
}

Part parse_part(const std::string& name, const Json& json) {
  if (json.is_null()) return {};
  const PartKind& kind = *PartName(name).kind;
  std::vector<std::string_view> keys = kind.keys;
  std::ranges::replace(keys, kind.file_key, kTableKey);
  const Fields fields(json, name.substr(0, kMaxPartKeyBytes), keys);
  Part part{"\n"};
  for (const auto& [key, value] : json.items()) {
    if (value.is_null()) continue;
    if (key == kTableKey) part.table = parse_table(value);
    // Numbers, texts and lists are written alike in JSON and TOML.
    part.keys += key == kTableKey
                     ? fmt::format("{} = \"{:016x}\"\n", kind.file_key, part.table->hash)
                     : fmt::format("{} = {}\n", key, toml_of(value));
  }
  return part;
}

Parts parts_in(const Json& json) {
  if (!json.is_object() || json.empty()) throw Error("'parts' must be a JSON object of parts");
  Parts parts;
  for (const auto& [name, part] : json.items()) parts[name] = parse_part(name, part);
  if (const auto cause = check_level_for(parts, known_level())) throw Error("{}", *cause);
  return parts;
}

}  // namespace

Parts parse_trial_parts(const Instrument& first, const Json& json) {
  Parts parts = parts_in(json);
  if (!check_parts(first, parts)) return parts;
  if (const auto cause = check_parts(first, with_any_driven_values(parts)))
    throw Error("{}", *cause);
  if (known_level() < kLevel4)
    throw Error("leaving a value to a motor needs format level 4; run `halvard level --raise`");
  return parts;
}

Parts parse_parts(const Instrument& first, const Settings& settings, const Json& json) try {
  Parts parts = parts_in(json);
  if (const auto cause = check_parts(first, parts)) throw Error("{}", *cause);
  for (const auto& [name, part] : parts) {
    if (is_makeup_part(name)) throw Error("banks and sources change by the facility file");
    if (is_of_absent(first, name)) throw Error("{}: that has been retired", name);
  }
  Revision next = settings.revision;
  revise(next, parts, /*from_file=*/false);
  Instrument before = revised(first, settings.revision.parts);
  Instrument after = revised(first, next.parts);
  before.settings.histograms = after.settings.histograms = settings.histograms;
  if (const auto cause = check_band(after)) throw Error("{}", *cause);
  if (const auto cause = check_motors(after)) throw Error("{}", *cause);
  if (const auto cause = check_undriven(first, settings.revision.parts, next.parts, parts))
    throw Error("{}", *cause);
  for (const HistogramSpec& spec : settings.histograms) {
    if (const auto cause = check_histogram(after, spec)) throw Error("{}", *cause);
  }
  if (const auto cause = check_changed_description(before, after)) throw Error("{}", *cause);
  return parts;
} catch (const Refusal&) {
  throw;
} catch (const Error& error) {
  throw Refusal(Status::kBadRequest, "{:.500}", error.what());
}

Json describe(const Revision& revision) {
  Json parts = Json::object();
  for (const auto& [name, part] : revision.parts) {
    if (is_makeup_part(name)) continue;
    std::ostringstream text;
    text << toml::json_formatter(toml::parse(part.keys));
    parts[name] = part.keys.empty() ? Json() : Json::parse(text.view());
  }
  return {{"version", revision.version},

          {"parts", std::move(parts)}};
}

}  // namespace halvard::gateway
