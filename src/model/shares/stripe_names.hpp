#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <string_view>

#include "base/parse_number.hpp"

namespace halvard::pieces {

/// The name under which log nodes and archivers keep one stripe of a source's stream.
inline std::string stripe_stream(std::string_view stream, uint32_t stripe) {
  return fmt::format("{}/stripe-{:02}", stream, stripe);
}

/// No instrument or source has a slash in its name.
inline bool is_stripe(std::string_view name) {
  return std::ranges::count(name, '/') == 2;
}

/// The source's stream that lists a stripe's pieces.
inline std::string_view listing_stream(std::string_view stripe) {
  return stripe.substr(0, stripe.rfind('/'));
}

inline uint32_t stripe_of(std::string_view stripe) {
  return parse_number<uint32_t>(stripe.substr(stripe.rfind('-') + 1)).value_or(0);
}

}  // namespace halvard::pieces
