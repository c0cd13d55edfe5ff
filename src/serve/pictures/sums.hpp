#pragma once

#include <functional>
#include <map>
#include <memory>

#include "pipeline/frames/follower.hpp"
#include "serve/pictures/binnings.hpp"
#include "serve/pictures/corrections.hpp"
#include "serve/pictures/past_frames.hpp"
#include "serve/pictures/recent_windows.hpp"
#include "serve/pictures/region.hpp"
#include "serve/pictures/sum.hpp"

namespace halvard::gateway {

/// The sums and regions of an instrument that someone is looking at. Each is made when first
/// wanted, from memory or else from the frame stream, and dropped when unused.
class Sums {
 public:
  /// `on_ready` is called when a sum that was being read from the log can be had.
  Sums(Env& env, log::Client& log, const Instrument& instrument, const Follower& follower,
       const Binnings& binnings, size_t window_bytes, std::function<void()> on_ready);

  /// Call it with each commit, once the follower has applied it.
  void add(const Commit& commit, const CommitBody& body);
  /// Call it when the follower has jumped.
  void on_restored() { notice_restore(frame_state_.next); }
  /// Drops what nobody has asked for lately.
  void sweep();
  /// The same at once, for the sums of a finished run that have been read.
  void drop_run(RunId run);

  // Null means not yet. A result lasts until the next call. They may throw a `Refusal`.
  const Summed* of_windows(const HistogramSpec& spec, const Span& span);
  const Summed* of_run(const HistogramSpan& histogram, const RunSummary& run);
  /// The run's late part, as of `least` or later; or that and its totals.
  const Summed* with_late(const HistogramSpan& histogram, const RunSummary& run,
                          const LatePart& least, RunPart part);
  /// `reduction` is done, and `late` is its run's late part now.
  const Summed* of_reduction(const Reduction& reduction, const RunSummary& run,
                             const LatePart& late, RunPart part);
  /// Of the windows in the view's range if it has an end, and else of those that change from now.
  const RegionCounts* of_region(const HistogramSpec& image, const View& view);

  size_t sum_bytes() const;
  size_t window_bytes() const { return recent_.bytes(); }

 private:
  struct Key {
    HistogramId histogram = 0;
    Span span;
    /// Empty unless it also counts a region.
    std::string region;
    auto operator<=>(const Key&) const = default;
  };
  struct Held {
    void add(const Instrument& instrument, const std::shared_ptr<const Delta>& delta);

    /// The most that it can take.
    size_t bytes = 0;
    Instant used;
    /// Until it has been read from the log as far as the follower has come.
    bool loading = false;
    std::shared_ptr<void> reader;
    /// The last frame that it has been given.
    uint64_t seq = 0;
    std::optional<Sum> sum;
    WindowSorter sorter;
    /// In each window of the sum.
    std::optional<RegionCounts> region;
    /// A run's totals, in place of a sum.
    std::optional<Summed> totals;
    /// What has been read of a run's late part.
    LatePart late;
    Totals late_bins;
    bool served = false;
    std::string failure;
  };
  struct Region {
    Instant used;
    RegionCounts counts;
  };

  void notice_restore(Offset next);
  void keep(const std::shared_ptr<const Delta>& delta);
  Held& hold(const HistogramSpec& spec, const Span& span, std::string region = {});
  const Summed* load(Held& held, const HistogramSpec& spec, const Span& span);
  Pulse expiry_of(const Span& span) const;
  void fill_from_memory(Held& held, const Span& span);
  void drop_regions_unused_for(Duration time);
  void read_late(Held& held, const LatePart& part, HistogramId id);
  /// `take` returns whether it could decode the entry's body.
  void read_catalogued(Held& held, Offset entry, std::function<bool(const Bytes&)> take);
  void make_room(size_t bytes);
  void read(Held& held, std::variant<Offset, Pulse> from,
            std::function<bool(const Commit&, const CommitBody&)> take);

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  const Follower& follower_;
  const FrameState& frame_state_;
  const Binnings& binnings_;
  std::function<void()> on_ready_;

  Offset next_;
  RecentWindows recent_;
  PastFrames past_;
  Corrections corrections_;
  /// The longest sliding sum, in pulses, since `recent_` was last limited.
  uint64_t longest_ = 0;
  Instant next_shrinking_;
  std::map<Key, Held> held_;
  std::map<std::pair<HistogramId, std::string>, Region> regions_;
};

}  // namespace halvard::gateway
