#pragma once

#include "cluster/facility/facility.hpp"

namespace halvard::cluster {

/// How many bytes of this archiver's streams the log keeps once they are archived.
uint64_t kept_in_log(const Facility& facility, const Address& archiver);

}  // namespace halvard::cluster
