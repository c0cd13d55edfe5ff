#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "ops/bench/costs.hpp"
#include "ops/bench/waits.hpp"

namespace halvard::bench {

struct TrialResult {
  Waits waits;
  Costs costs;
  size_t viewers = 0;
  /// The mean over the timed viewers.
  double pictures_per_viewer = 0;
  /// Empty if every count was right.
  std::vector<std::string> problems;

  bool exact() const { return problems.empty(); }
  std::string text() const;
  /// One line. A wait that never ended is the string `infinite`.
  std::string json() const;
};

/// Of every instrument at once, without faults and with faults on the first.
struct FacilityResult {
  struct Row {
    std::string name;
    TrialResult quiet;
    TrialResult storm;
  };
  std::vector<Row> instruments;

  bool exact() const;
  std::string text() const;
  std::string json() const;
};

/// Everything but the recount, which needs the cluster.
TrialResult judge(const Records& records, const Instrument& instrument, Duration warm_up);

}  // namespace halvard::bench
