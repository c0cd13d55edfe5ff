#pragma once

#include <set>

#include "model/instrument/instrument.hpp"
#include "pipeline/reduction/messages.hpp"
#include "pipeline/reduction/sieve.hpp"

namespace halvard::reduction {

/// Cuts a reduction into jobs as its frames are read, and checks that their replies add up. It does
/// no I/O, and throws `Error` with what ends the reduction.
class Planner {
 public:
  struct Stretch {
    std::vector<Job> jobs;
    std::vector<Window> windows;
  };

  /// `stripes` has each source's number of them. The references outlive it.
  Planner(const Instrument& instrument, const ReductionOrder& order, LatePart late,
          std::vector<uint32_t> stripes, SensorRivals late_rivals = {});

  /// Give it every late record of the run before any frame.
  void add_late(SourceIndex source, Offset entry, const Record& record);
  /// Takes the commits of the frame stream in order, and returns the stretches that they complete.
  std::vector<Stretch> add(const Commit& commit);
  bool has_all_frames() const { return result_.pulses.end >= wanted_.end; }
  void note_reply(const Job& job, const Tallies& tallies);
  /// Once every job has been answered. It lacks the counts.
  ReductionResult result() const;

 private:
  struct LateRecord {
    SourceIndex source = 0;
    Offset entry;
    Pulse came_at;
    uint64_t events = 0;
  };

  void take(Frame frame);
  /// `passed` has only the pulses that pass the filter.
  void note_stamps(const Window& passed, uint32_t most_lag);
  bool stretch_is_full() const;
  Stretch end_stretch();

  const Instrument& instrument_;
  std::vector<uint32_t> stripes_;
  PulseRange wanted_;
  uint64_t job_events_;
  uint32_t counted_sources_;
  bool has_ledger_;
  bool is_filtered_;
  Sieve sieve_;
  ReductionResult result_;
  /// Just after the last pulse so far that has passed the filter, and the last good one of those.
  std::optional<Pulse> passed_end_;
  std::optional<Pulse> good_end_;
  /// The greatest of any window.
  uint32_t stride_ = 1;
  /// The sources with events in a window that was not searched for missed pulses.
  std::set<SourceIndex> unjudged_;
  std::multimap<Pulse, LateRecord> late_;
  uint64_t late_found_ = 0;
  uint64_t late_planned_ = 0;
  /// By first pulse, the last frames that have come before those of earlier windows.
  std::map<Pulse, Frame> early_;
  /// The stretch so far, with one job for each source.
  Stretch open_;
  PulseNotes notes_;
  /// By source.
  std::vector<Tallies> tallies_;
};

}  // namespace halvard::reduction
