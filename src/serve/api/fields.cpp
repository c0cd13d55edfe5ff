#include "serve/api/fields.hpp"

#include <algorithm>

#include "model/instrument/spelling.hpp"

namespace halvard::gateway {
namespace {

constexpr int kMaxDepth = 8;

}  // namespace

Json parse_json(std::string_view text, int max_keys) {
  int keys = 0;
  const auto check = [&keys, max_keys](int depth, Json::parse_event_t event, Json& /*value*/) {
    if (event == Json::parse_event_t::key || event == Json::parse_event_t::object_start) ++keys;
    if (depth > kMaxDepth || keys > max_keys) {
      throw Refusal(Status::kBadRequest, "the JSON is nested too deeply, or has too many keys");
    }
    return true;
  };
  try {
    return Json::parse(text, check);
  } catch (const Json::exception& error) {
    throw Refusal(Status::kBadRequest, "this is not JSON: {:.200}", error.what());
  }
}

std::string to_text(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

const Json& list_of(const Json& value, std::string_view name, size_t least, size_t most) {
  if (value.is_array() && value.size() >= least && value.size() <= most) return value;
  throw Refusal(Status::kBadRequest, "'{}' must be a list of {} items", name,
                least == most ? std::to_string(most) : fmt::format("{} to {}", least, most));
}

Fields::Fields(const Json& object, std::string_view what, const std::vector<std::string_view>& keys)
    : object_(object) {
  if (!object.is_object()) throw Refusal(Status::kBadRequest, "{} must be a JSON object", what);
  for (const auto& item : object.items()) {
    if (std::ranges::find(keys, item.key()) != keys.end()) continue;
    const std::string key = item.key().substr(0, kMaxNameLength);
    throw Refusal(Status::kBadRequest, "{} has no field '{}'; {}", what, key, suggest(key, keys));
  }
}

const Json* Fields::find(const char* key) const {
  const auto found = object_.find(key);
  return found == object_.end() || found->is_null() ? nullptr : &*found;
}

const Json& Fields::require(const char* key) const {
  const Json* value = find(key);
  if (value == nullptr) throw Refusal(Status::kBadRequest, "'{}' is missing", key);
  return *value;
}

}  // namespace halvard::gateway
