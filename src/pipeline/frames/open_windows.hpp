#pragma once

#include <deque>
#include <map>
#include <memory>

#include "formats/frame_commit.hpp"

namespace halvard {

/// The published windows that may yet be corrected. A silent source leaves any number of them, so
/// only so many have their last frame here. The others are shelved: their frames are left in the
/// frame stream. Which those are changes no answer, and may differ between copies.
class OpenWindows {
 public:
  static constexpr size_t kMaxHeld = 200'000;

  /// Shelved windows that follow each other and lack the same.
  struct Stretch {
    /// Like a frame of one long window, with only its run and settings, and what it lacks.
    Frame outline;
    /// The last frame of each window is in an entry of the frame stream from `first` to `last`.
    Offset first;
    Offset last;
    MSGPACK_DEFINE(outline, first, last)
  };
  struct Shelf {
    /// By their first pulses.
    std::map<Pulse, Stretch> stretches;
    /// An estimate, once some have been passed.
    uint64_t windows = 0;
    MSGPACK_DEFINE(stretches, windows)
  };

  void hold_at_most(size_t frames) { max_held_ = frames; }

  bool empty() const { return frames_.empty() && shelf_.stretches.empty(); }
  size_t size() const { return frames_.size() + shelf_.windows; }
  size_t held() const { return frames_.size(); }
  /// These two are as from `outline`.
  const Frame& oldest() const;
  const Frame& newest() const;

  /// Null unless a window that begins at `begin` is open and not shelved.
  const Frame* find(Pulse begin) const;
  /// The same, but for a shelved window it is its stretch's outline.
  const Frame* outline(Pulse begin) const;
  /// Null unless the pulse is of a shelved window.
  const Stretch* stretch_of(Pulse pulse) const;
  /// The stretch of a shelved window, widened by those after it that are worth the same read.
  std::optional<Stretch> shelved_from(Pulse begin) const;
  bool any_of(RunId run) const;

  /// `frame` is now its window's last.
  void update(const Frame& frame);
  /// Those that stay open have the source among their `lost`, which their frames do not say yet.
  void pass(const PassedWindows& passed);

  /// It is encoded apart from the frames, and decoded after them.
  Shelf& shelf() { return shelf_; }
  const Shelf& shelf() const { return shelf_; }

  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    packer.pack_array(static_cast<uint32_t>(frames_.size()));
    for (const Shared& frame : frames_) packer.pack(*frame);
  }
  void msgpack_unpack(const msgpack::object& packed);

 private:
  /// A root copies the windows for each checkpoint and takeover, so copies share the frames.
  using Shared = std::shared_ptr<const Frame>;

  static Pulse begin_of(const Shared& frame) { return frame->window.begin; }

  void shelve(const Frame& frame);
  void unshelve(const Window& window);
  /// Makes a stretch begin at the pulse, if it is of a shelved window.
  void split_at(Pulse pulse);
  /// Lowers the count by so many, as far as the stretches allow.
  void count_off(uint64_t windows);

  size_t max_held_ = kMaxHeld;
  /// In order of pulse.
  std::deque<Shared> frames_;
  Shelf shelf_;
};

}  // namespace halvard
