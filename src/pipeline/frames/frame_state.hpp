#pragma once

#include <map>
#include <optional>
#include <vector>

#include "compute/fold/totals.hpp"
#include "pipeline/frames/late_events.hpp"
#include "pipeline/frames/open_windows.hpp"
#include "pipeline/frames/sensor_lives.hpp"

namespace halvard {

/// An instrument's state after some prefix of its frame stream, without the bins. It is a pure
/// function of the commits, so the roots and every gateway hold the same one.
struct FrameState {
  /// The offset of the next commit.
  Offset next;
  /// By source and share, the first pulse not yet counted.
  std::vector<std::vector<Pulse>> frontier;
  /// The end of the newest published window.
  Pulse published;
  OpenWindows open;
  /// The first pulse of the last provisional frame.
  std::optional<Pulse> guessed;
  /// Those of the newest published window.
  Settings settings;
  /// Runs that are planned, going on, or finished but not yet retired.
  std::map<RunId, RunSummary> runs;
  std::vector<Backfill> backfills;
  /// By source, each sensor's last reading before the frontier.
  std::vector<std::map<std::string, Reading>> readings;
  Offset timing_next;
  /// The entry of the timing stream that holds the newest published window, or follows a write-off.
  Offset window_at;
  /// Those that may be of finished runs, until they are in the catalogue.
  std::vector<LateEvents> late;
  /// Those that the frontier has not passed.
  std::vector<WriteOff> write_offs;
  /// Which of `readings` a release has ended.
  SensorLives sensors;
  /// That of the last commit.
  uint64_t leap = 0;
  /// Whether a commit has said so.
  bool sensors_known = false;
  LateBacklog late_backlog;
  /// By source, the last declared pulse of the windows that were covered last.
  std::vector<PulseInfo> last_pulses;
  /// As in the frame of each source's last covered window.
  Strays strays;
  /// The frames before this pulse are 14da856's, which summed no sensors. A run that began among
  /// them has no sums, since those would be of its last part alone.
  Pulse summed_from;
  /// As of each source's last whole window under a band.
  std::map<SourceIndex, MissFinder> miss_finders;
  /// By source, as its last covered window left them.
  std::vector<OpenDoubts> open_doubts;
  /// When a root had each of `last_pulses`, by its wall clock.
  std::vector<int64_t> last_pulses_gathered_ns;

  /// What viewers know the last commit by.
  uint64_t number() const { return next.value + leap; }
  void apply(const Commit& commit);
  /// Gives the next commit's frame the misses of the sources that its covers make whole.
  void find_misses(const std::vector<Coverage>& covers, Frame& frame) const;
  /// The first pulse that some share of the source has not counted.
  Pulse counted_before(SourceIndex source) const;
  /// Null if there is none.
  const OpenDoubt* open_doubt(SourceIndex source, const std::string& sensor) const;
  /// Whether every share of the source has passed these pulses.
  bool has_passed(const WriteOff& order) const;
  /// Every window before this pulse has had its last frame.
  Pulse complete_before() const { return open.empty() ? published : open.oldest().window.begin; }

  MSGPACK_DEFINE(next, frontier, published, open, guessed, settings, runs, backfills, readings,
                 timing_next, window_at, late, write_offs, sensors, leap, sensors_known,
                 open.shelf(), late_backlog, last_pulses, strays, summed_from, miss_finders,
                 open_doubts, last_pulses_gathered_ns)
};

}  // namespace halvard
