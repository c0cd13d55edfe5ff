#pragma once

#include "cluster/facility/facility.hpp"
#include "platform/token_table.hpp"

namespace halvard::gateway {

/// What a provider has signed about a user.
struct Claims {
  /// It always has proposals and an expiry, so nobody who signs on is staff.
  shell::Principal principal;
  int64_t not_before_ns = 0;

  /// Takes the payload of a token whose signature is right. Throws a `Refusal` unless it was issued
  /// as `settings` say.
  static Claims read(std::string_view payload, const cluster::SignOnSettings& settings);
};

}  // namespace halvard::gateway
