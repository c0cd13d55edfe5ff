#pragma once

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <string>

#include "ops/cli/verbs.hpp"

namespace halvard::cli {

struct PendingChanges {
  nlohmann::json list = nlohmann::json::array();
  /// Each begins with a line break.
  std::string lines;
};

/// The changes in an instrument's state that are ordered for later, by commands that end in `noun`.
inline PendingChanges pending_changes(const nlohmann::json& state, std::string_view noun) {
  PendingChanges pending;
  for (const nlohmann::json& change : state["pending"]) {
    const auto command = change["command"].get<std::string>();
    if (!command.ends_with(noun)) continue;
    const std::string name =
        change["name"].is_null() ? "" : " " + change["name"].get<std::string>();
    pending.list.push_back(change);
    pending.lines += fmt::format("\nordered for {} by {}: {}{}", pulse_of(change),
                                 change["by"].get<std::string>(), command, name);
  }
  return pending;
}

}  // namespace halvard::cli
