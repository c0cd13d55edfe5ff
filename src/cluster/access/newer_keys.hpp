#pragma once

// A source's library may be older than the cluster that wrote its `client.toml`, and refuses a file
// with a key or a source that it does not know. It takes any table under `[client.sensors]`, so
// whatever is newer than the release f716f8f8 is written into one there.

#include <toml++/toml.h>

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// `file` is a `client.toml` that describes `facility`.
void set_newer_keys_apart(toml::table& file, const Facility& facility);
/// Undoes that. It leaves a facility file as it is.
void put_newer_keys_back(toml::table& file);

}  // namespace halvard::cluster
