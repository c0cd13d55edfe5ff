#pragma once

#include <string>
#include <vector>

#include "ops/bench/records.hpp"

namespace halvard::bench {

/// Compares the frames and the run's totals with the ledger. Returns what is wrong, in sentences.
std::vector<std::string> check_counts(const Records& records);

}  // namespace halvard::bench
