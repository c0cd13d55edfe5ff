#pragma once

#include <string>
#include <vector>

#include "cluster/state/survey.hpp"

namespace halvard::gateway {

/// The reports of the shared processes and of those of `instruments`, in Prometheus's text format.
/// Each sample has the labels `instrument`, `role` and `process`, and that of a part also `part`.
std::string format_metrics(const cluster::Survey& survey,
                           const std::vector<std::string>& instruments);

}  // namespace halvard::gateway
