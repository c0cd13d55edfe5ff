#pragma once

#include <string>

#include "cluster/state/survey.hpp"

namespace halvard::gateway {

/// Its reports, in Prometheus's text format.
/// Each sample has the labels `instrument`, `role` and `process`, and that of a part also `part`.
std::string format_metrics(const cluster::Survey& survey);

}  // namespace halvard::gateway
