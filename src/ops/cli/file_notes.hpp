#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "sdk/client/api.hpp"

namespace halvard::cli {

inline void print_notes(const client::Api::File& file) {
  for (const nlohmann::json& note : nlohmann::json::parse(file.notes.empty() ? "[]" : file.notes))
    fmt::print(stderr, "halvard: {}\n", note.get<std::string>());
}

}  // namespace halvard::cli
