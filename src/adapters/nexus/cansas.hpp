#pragma once

#include "serve/api/curve.hpp"

namespace halvard::nexus {

/// The bytes of an NXcanSAS file. Throws `Error` unless the curve is by Q, or by Qx and Qy.
std::string curve_as_cansas(const gateway::Curve& curve);

}  // namespace halvard::nexus
