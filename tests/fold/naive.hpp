#pragma once

// Plain twins of the fold and the merge, and helpers to compare them with the real ones.

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <map>
#include <vector>

#include "compute/fold/folder.hpp"

namespace halvard::fold_testing {

struct PulseEvents {
  std::vector<uint32_t> pixels;
  std::vector<int32_t> tofs_ns;
  bool vetoed = false;
};

struct PlainHistogram {
  uint32_t size = 0;
  uint64_t binned = 0;
  uint64_t outside = 0;
  std::map<uint32_t, uint64_t> bins;
  bool operator==(const PlainHistogram&) const = default;
};

struct PlainCounts {
  Tallies tallies;
  std::map<HistogramId, PlainHistogram> histograms;

  PlainCounts& operator+=(const PlainCounts& more);
  bool operator==(const PlainCounts&) const = default;
};

PlainCounts naive_fold(const Instrument& instrument, SourceIndex source, const Settings& settings,
                       const std::vector<PulseEvents>& pulses);

std::vector<PulseBlocks> packed(const std::vector<PulseEvents>& pulses);
/// Aborts if `counts` is malformed.
PlainCounts plain(const Counts& counts);
Counts encoded(const PlainCounts& counts);

/// Names the first difference.
::testing::AssertionResult same(const std::optional<Counts>& counts, const PlainCounts& expected);

/// Runs `test` once with each instruction set that this CPU has.
template <class Test>
void on_every_target(Test test) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    test();
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace halvard::fold_testing
