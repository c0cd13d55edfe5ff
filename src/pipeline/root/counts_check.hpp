#pragma once

#include <map>

#include "model/instrument/instrument.hpp"
#include "pipeline/frames/frame_state.hpp"

namespace halvard::root {

/// Checks a child's counts before they are committed. The frame stream is never rewritten, so
/// counts that its readers cannot add up would stop every one of them for good.
class CountsCheck {
 public:
  /// `frame_state` outlives it.
  CountsCheck(const Instrument& instrument, const FrameState& frame_state)
      : instrument_(instrument), frame_state_(frame_state) {}

  /// Notes the binnings of windows that are still to be published.
  void expect(const Settings& settings);
  /// Whether `counts` can be added to the window that begins at `begin`, and to its run. Counts
  /// that outrun the news of their binning are turned away too, and have to be asked for again.
  bool accepts(Pulse begin, const Counts& counts) const;

 private:
  const HistogramSpec* find(HistogramId id, const Frame* published) const;

  const Instrument& instrument_;
  const FrameState& frame_state_;
  /// By version, until a later one has been published.
  std::map<uint64_t, std::vector<HistogramSpec>> coming_;
};

/// Whether the counts of `body` add up to the tallies that `commit` has published.
bool has_published_tallies(const Commit& commit, const CommitBody& body);

/// Whether `histogram` is well formed, and has the size that `spec` gives it.
bool fits(const HistogramCounts& histogram, const Instrument& instrument,
          const HistogramSpec& spec);

}  // namespace halvard::root
