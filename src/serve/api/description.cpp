#include "serve/api/description.hpp"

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
                     : fmt::format("{} = {}\n", key, to_text(value));
  }
  return part;
}

}  // namespace

Parts parse_parts(const Instrument& first, const Json& json) {
  if (!json.is_object() || json.empty()) throw Error("'parts' must be a JSON object of parts");
  Parts parts;
  for (const auto& [name, part] : json.items()) parts[name] = parse_part(name, part);
  if (const auto cause = check_parts(first, parts)) throw Error("{}", *cause);
  return parts;
}

Parts parse_parts(const Instrument& first, const Settings& settings, const Json& json) try {
  Parts parts = parse_parts(first, json);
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
