#pragma once

#include <string>
#include <vector>

#include "gateway/health.hpp"

namespace halvard::gateway {

/// The reports in Prometheus's text format. Each sample has the labels `instrument`, `role` and
/// `process`, and that of a report's part also `part`.
std::string format_metrics(const std::vector<ProcessReport>& reports);

}  // namespace halvard::gateway
