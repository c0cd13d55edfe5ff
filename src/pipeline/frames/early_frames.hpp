#pragma once

#include <list>
#include <map>

#include "formats/early_bins.hpp"
#include "pipeline/frames/follower.hpp"
#include "storage/log/tail.hpp"

namespace halvard {

/// Takes a follower ahead of the frame stream. It gives it each next frame whose summary has
/// committed, and whose bins a root has sent with that very summary. Every other commit, such as
/// one that finishes a run, comes only from the frame stream.
class EarlyFrames {
 public:
  /// It holds the summaries of this many frames after the follower's, and this much of each root's
  /// bins.
  static constexpr uint64_t kMaxFrames = 256;
  static constexpr size_t kMaxBytes = size_t{48} << 20;

  EarlyFrames(Env& env, log::Client& log, const Instrument& instrument, Follower& follower);

  /// Call it whenever the follower has moved.
  void advance_soon();

 private:
  struct Root {
    Address address;
    std::unique_ptr<Link> link;
    Pending redial;
    /// By their offsets in the frame stream.
    std::map<Offset, EarlyBins> bins;
  };

  void dial(Root& root);
  bool is_wanted(Offset at) const;
  void take_summary(const log::Delivery& entry);
  void take_bins(Root& root, EarlyBins bins);
  void advance();

  Env& env_;
  Follower& follower_;
  std::list<Root> roots_;
  /// The encoded commits that have been published, by the same offsets.
  std::map<Offset, Bytes> published_;
  Pending advancing_;
  /// Runs while frames are published. Whether any root has sent anything since it last ran out.
  Pending silence_;
  bool heard_ = false;
  log::Tail summaries_;
};

}  // namespace halvard
