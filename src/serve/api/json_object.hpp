#pragma once

#include "serve/api/fields.hpp"

namespace halvard::gateway {

/// As `Json{{key, value}, ...}`, with room for a few more members. A `Json` object copies all that
/// it holds each time that it grows.
inline Json json_object(Json::initializer_list_t members) {
  constexpr size_t kSpareMembers = 4;
  Json::object_t object;
  object.reserve(members.size() + kSpareMembers);
  for (const auto& member : members) {
    Json pair = member.moved_or_copied();
    object.emplace_back(std::move(pair[0].get_ref<std::string&>()), std::move(pair[1]));
  }
  return Json(std::move(object));
}

}  // namespace halvard::gateway
