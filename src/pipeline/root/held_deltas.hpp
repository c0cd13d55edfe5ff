#pragma once

#include <set>

#include <map>

#include "formats/tree_messages.hpp"
#include "pipeline/root/composer.hpp"

namespace halvard::root {

/// The deltas that a root has been given, sorted by whether `frame_state` counts them yet. Two
/// roots may be given a window's shares grouped differently, so another root's commit may count
/// only some shares of a delta. Such a delta is of no use.
class HeldDeltas {
 public:
  /// Deltas that another root has published are kept for this many windows, or this many bytes,
  /// in case it is lost before it has saved its own.
  static constexpr size_t kMaxPublishedWindows = 16;
  static constexpr size_t kMaxPublishedBytes = size_t{48} << 20;

  struct Held {
    Coverage cover;
    /// Its shares are in `cover`.
    tree::Delta delta;
    Journey journey;
  };
  enum class Standing : uint8_t { kNew, kPublished, kPartlyPublished };

  /// `frame_state` outlives it.
  explicit HeldDeltas(const FrameState& frame_state) : frame_state_(frame_state) {}

  Standing standing(const Held& held) const;
  void add(Held held);
  /// The frame state has been given another root's frame of the window that begins here.
  void on_published(Pulse begin);
  /// Takes out all that is new of a window.
  Gathered take(Pulse begin);
  /// Forgets what is new of a source.
  void drop(SourceIndex source);

  bool any_partly_published(SourceIndex source) const;
  /// The counts of exactly the shares that a published frame covers, if it has them all.
  std::optional<CommitBody> bins_of(const Commit& commit) const;

  /// These are about the new deltas alone.
  std::optional<Pulse> oldest() const;
  /// Those of which something unpublished is held for this window.
  std::set<SourceIndex> sources_in(Pulse begin) const;
  size_t bytes() const { return new_.bytes; }
  /// Whether a share that has a delta for this window has one for an earlier window too.
  bool follows_held(Pulse begin) const;
  bool has_more_windows_than(ptrdiff_t count, Pulse from) const;

 private:
  struct Store {
    void add(Held held);
    std::vector<Held> take(Pulse begin);

    std::map<Pulse, std::vector<Held>> windows;
    size_t bytes = 0;
  };

  const FrameState& frame_state_;
  Store new_;
  Store published_;
};

}  // namespace halvard::root
