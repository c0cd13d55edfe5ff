#pragma once

#include "cluster/facility/facility.hpp"
#include "formats/slow_frame.hpp"

namespace halvard::cluster {

/// A slow frame, with the hosts that it waited for.
struct Trace {
  std::string instrument;
  SlowFrame frame;
  /// For each of those that it awaited. A source has an empty one.
  std::vector<std::string> hosts;

  std::string sentence() const;
};

/// Takes the traces out of a root's report, and has its metrics name hosts in place of processes.
std::vector<Trace> take_traces(const Facility& facility, const Process& root, Report& report);

}  // namespace halvard::cluster
