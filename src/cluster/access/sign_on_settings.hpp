#pragma once

#include <toml++/toml.h>

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// Takes the table `[cluster.sign_on]`. Throws an `Error` that says where the fault is.
SignOnSettings load_sign_on(const toml::table& table);

/// Why a provider cannot be asked at this address, if it cannot. It completes "The address ...".
[[nodiscard]] std::optional<std::string> check_provider_url(std::string_view url);

}  // namespace halvard::cluster
