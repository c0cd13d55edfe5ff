#pragma once

#include "serve/api/curve.hpp"

namespace halvard::gateway {

/// As docs/reference/api.md defines it, without the view's id. `coarse` allows single precision.
Bytes encode_curve(const Curve& curve, bool coarse, uint64_t seq);

// Each of these throws `Error` if the format cannot hold the curve.
std::string curve_as_csv(const Curve& curve);
std::string curve_as_xye(const Curve& curve);
/// Each row is a bank. `difcs` turn d-spacings into times: one for all, or one for each.
std::string curve_as_gsas(const Curve& curve, std::span<const double> difcs);
std::string curve_as_orso(const Curve& curve);

}  // namespace halvard::gateway
