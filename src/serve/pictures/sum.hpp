#pragma once

#include <map>
#include <memory>
#include <vector>

#include "formats/reduction.hpp"
#include "serve/api/view.hpp"
#include "serve/pictures/delta.hpp"

namespace halvard::gateway {

/// Which pulses some counts are of.
struct Extent {
  /// Empty if `begin` is not before `end`.
  Pulse begin = Pulse::max();
  Pulse end;
  /// The run that holds every one of its pulses, if there is one.
  RunId run = kNoRun;
  bool complete = true;
  Exposure exposure;
  /// The oldest and newest runs that hold any.
  RunId first_run = run;
  RunId last_run = run;
  RunPart part = RunPart::kOnTime;
  /// As in a `Delta`, of any of its windows. A run or a reduction has `extremes` instead.
  std::map<std::string, OutOfStep> out_of_step;
  /// A scan has the pulses of only these, in rising order, and has yet to add so many more.
  std::vector<RunId> runs;
  uint32_t runs_to_come = 0;

  bool empty() const { return begin >= end; }
  bool overlaps(const Extent& other) const;
  /// Makes it a scan's, with one run more.
  void add_run(const Extent& later);
  /// As a part of a file's name, such as `run-17-pulses-100-125`.
  std::string name(bool run_has_late = false) const;
};

/// One binning summed over some pulses: all that a picture is made from.
struct Summed {
  HistogramSpec spec;
  DenseBins bins;
  Extent extent;
  /// The last frame that changed it. Equal specs, spans and `changed` mean equal content.
  uint64_t changed = 0;
  /// Null unless it is a reduction.
  std::shared_ptr<const ReductionOrder> order;
  /// By sensor, over its good pulses. Only a run knows them, and a reduction those of motors.
  std::map<std::string, ValueRange> extremes;
  /// Of the settings during its extent, those under which a reduction counted. Empty means all.
  std::vector<uint64_t> versions;
  /// As in a reduction's result.
  LateDoubts heeded;

  /// For another thread.
  std::shared_ptr<const Summed> copy() const {
    bins.settle();
    return std::make_shared<const Summed>(*this);
  }
};

/// Keeps the sum of the windows in a sliding span or a range up to date.
class Sum {
 public:
  Sum(HistogramSpec spec, uint32_t size, Span span);

  /// Takes each delta of a window once, in order. It ignores those outside its span.
  void add(const std::shared_ptr<const Delta>& delta);
  /// A sliding sum gives up the windows that begin before `pulse`.
  void drop_before(Pulse pulse);
  /// A sliding sum gives up the windows that end at or before `pulse`, as of the frame `seq`.
  void expire(Pulse pulse, uint64_t seq);
  /// Says that it has been given every window before `pulse`.
  void reach(Pulse pulse);
  bool covers(const Delta& delta) const {
    return delta.begin >= span_.from && delta.begin < span_.to;
  }
  /// Whether only corrections can change it.
  bool has_all_windows() const { return reached_ >= span_.to; }
  /// Whether no later frame can change it.
  bool settled() const { return has_all_windows() && windows_.empty(); }
  Summed& summed();
  const HistogramSpec& spec() const { return summed_.spec; }

 private:
  struct Window {
    /// The newest comes last. A range keeps only that one.
    std::vector<std::shared_ptr<const Delta>> deltas;
  };

  bool has_binning(const Delta& delta) const;
  void include(Extent& extent, const Delta& delta) const;
  void slide();

  Span span_;
  Summed summed_;
  /// A sliding sum's windows, or those of a range that are not complete.
  std::map<Pulse, Window> windows_;
  /// A range's complete windows.
  Extent finished_;
  Pulse reached_;
  /// A binning lives through consecutive versions of the settings. These are known to have it.
  uint64_t first_version_ = std::numeric_limits<uint64_t>::max();
  uint64_t last_version_ = 0;
  bool extent_current_ = false;
};

}  // namespace halvard::gateway
