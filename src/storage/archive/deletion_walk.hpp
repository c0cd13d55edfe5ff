#pragma once

#include <map>
#include <set>

#include "storage/archive/deletions.hpp"
#include "storage/archive/stream_files.hpp"

namespace halvard::archive {

/// One walk over the part of a stream that a deletion concerns. It blocks.
///
/// Chunks well inside it go, and one entry stands for them. Those at its edges keep their entries
/// without the events, so that a reader of the pulses before or after never meets a gap. So do
/// those that have late events of pulses that are kept, and those that overlap, as after a repair.
/// Its own late events may be in any later chunk.
class DeletionWalk {
 public:
  /// Consecutive entries of one chunk, which have no late events but of those pulses.
  struct Searched {
    uint64_t chunk_number = 0;
    OffsetRange offsets;
    PulseRange late{Pulse::max(), {}};
  };

  /// One stream, as all of its walks see it.
  struct Ground {
    std::string stream;
    StreamFiles* files = nullptr;
    /// Whether it is a source's own stream, the only kind that has late events.
    bool has_late_events = false;
    /// Where an earlier release may have left holes that it had made.
    log::Ranges maybe_removed;
    /// Those of them that walks have left, since others might fill them.
    log::Ranges left_open;
    /// The holes that walks have made, or are about to.
    log::Ranges removed;
    /// The chunks that walks have left without those events.
    std::set<Chunk::Key> edges;
    /// The entries that have none of the events of any deletion. It is emptied when those change.
    log::Ranges stripped;
    /// By first offset, so that each deletion need not read all later chunks again.
    std::map<Offset, Searched> searched;
  };

  enum class Step : uint8_t { kTaken, kOver, kWaitsForPartners };

  enum class Pass : uint8_t {
    /// It only removes, which works on a full disk.
    kRemove,
    kRewrite,
    /// It goes on to the stream's end, and takes out the late events of all deletions.
    kLateEvents,
    /// The only one over the frame stream.
    kBins,
    /// The only one over the summary stream, for the same orders.
    kSummaries
  };

  /// `ground` outlives it.
  DeletionWalk(Ground& ground, Deletion order, Pass pass)
      : ground_(&ground), order_(std::move(order)), pass_(pass) {}

  const Ground& ground() const { return *ground_; }
  /// Deals with one chunk or hole. `elsewhere` is what others can give of the stream, if known.
  /// `save_holes` makes the ground's `removed` durable, and returns whether it could.
  Step advance(Deletions& all, const std::optional<log::Ranges>& elsewhere,
               const std::function<bool()>& save_holes);

 private:
  bool writes() const { return pass_ != Pass::kRemove; }
  Step expire_bins(const Deletions& all);
  Step expire_summaries();
  void mark(const log::Ranges& holes, Pulse reach);
  bool is_mark(const Extent& extent);
  bool can_go(const Extent& extent, Deletions& all);
  void visit_edge(const Extent& extent, Deletions& all);
  bool may_have_late_events(const Extent& extent, const Deletions& all) const;
  void search(const Extent& extent, Deletions& all);

  Ground* ground_;
  Deletion order_;
  Pass pass_;
  std::optional<Offset> cursor_;
  /// No entry from the cursor on tells about a pulse before this, other than by late events.
  Pulse closed_;
};

}  // namespace halvard::archive
