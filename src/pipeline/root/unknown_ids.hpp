#pragma once

#include <deque>
#include <vector>

#include "formats/frame_commit.hpp"
#include "model/instrument/instrument.hpp"
#include "runtime/role.hpp"

namespace halvard::root {

/// Reports which share of each source's latest events had pixel ids that no bank has.
class UnknownIds {
 public:
  static constexpr size_t kFrames = 50;

  void see(const Frame& frame) {
    latest_.push_back(frame.tallies);
    if (latest_.size() > kFrames) latest_.pop_front();
  }

  void add_to(Report& report, const Instrument& instrument) const {
    for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
      uint64_t unknown = 0;
      uint64_t looked_up = 0;
      for (const std::vector<Tallies>& frame : latest_) {
        if (source >= frame.size()) continue;
        unknown += frame[source].unknown;
        looked_up += frame[source].unknown + frame[source].masked + frame[source].counted();
      }
      if (looked_up == 0) continue;
      report.metrics["source_unknown_ratio/" + instrument.sources[source].name] =
          static_cast<double>(unknown) / static_cast<double>(looked_up);
    }
  }

 private:
  std::deque<std::vector<Tallies>> latest_;
};

}  // namespace halvard::root
