#pragma once

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// An instrument's `export`, `after_export` and rule of retention, as a text that is only to be
/// compared. It is empty if the facility has no such instrument.
std::string exporter_settings(const Facility& facility, const std::string& instrument);

}  // namespace halvard::cluster
