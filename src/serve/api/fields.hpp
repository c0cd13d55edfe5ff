#pragma once

#include <nlohmann/json.hpp>

#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/parse_number.hpp"
#include "serve/api/refusal.hpp"

namespace halvard::gateway {

using Json = nlohmann::ordered_json;

/// Throws a `Refusal` if it is not JSON, or is nested or wide beyond any real request.
/// Objects count as keys too. An ordered object takes time quadratic in its keys.
Json parse_json(std::string_view text, int max_keys = 1024);
/// Bytes that are not UTF-8 become U+FFFD.
std::string to_text(const Json& json);

/// A caller's value as a `T`, or a `Refusal` that calls it `name`.
template <class T>
T value_as(const Json& value, std::string_view name) {
  std::string wanted;
  if constexpr (std::is_same_v<T, std::string>) {
    if (value.is_string()) return value.get<T>();
    wanted = "text";
  } else if constexpr (std::is_same_v<T, bool>) {
    if (value.is_boolean()) return value.get<T>();
    wanted = "true or false";
  } else if constexpr (std::is_floating_point_v<T>) {
    if (value.is_number()) return value.get<T>();
    wanted = "a number";
  } else {
    constexpr T kMost = std::numeric_limits<T>::max();
    if (value.is_number_unsigned() && value.get<uint64_t>() <= kMost) return value.get<T>();
    wanted = fmt::format("a whole number from 0 to {}", kMost);
  }
  throw Refusal(Status::kBadRequest, "'{}' must be {}", name, wanted);
}

/// A caller's list of `least` to `most` items, or a `Refusal` that calls it `name`.
const Json& list_of(const Json& value, std::string_view name, size_t least, size_t most);

/// Reads a caller's JSON object, and refuses misspelt keys. A null counts as absent.
class Fields {
 public:
  Fields(const Json& object, std::string_view what, const std::vector<std::string_view>& keys);

  const Json* find(const char* key) const;
  const Json& require(const char* key) const;

  template <class T>
  T get(const char* key) const {
    return value_as<T>(require(key), key);
  }
  template <class T>
  std::optional<T> maybe(const char* key) const {
    const Json* value = find(key);
    return value != nullptr ? std::optional(value_as<T>(*value, key)) : std::nullopt;
  }
  template <class T>
  T get(const char* key, T otherwise) const {
    return maybe<T>(key).value_or(std::move(otherwise));
  }

 private:
  const Json& object_;
};

}  // namespace halvard::gateway
