#pragma once

#include <algorithm>
#include <deque>
#include <memory>

#include "formats/frame_commit.hpp"

namespace halvard {

/// The last frame of each published window that may yet be corrected, oldest first. There may be
/// hours of them, and a root copies them for each checkpoint and takeover, so copies share the
/// frames.
class OpenWindows {
 public:
  bool empty() const { return frames_.empty(); }
  size_t size() const { return frames_.size(); }
  const Frame& oldest() const { return *frames_.front(); }
  const Frame& newest() const { return *frames_.back(); }

  /// Null unless a window that begins at `begin` is open.
  const Frame* find(Pulse begin) const {
    const auto found = std::ranges::lower_bound(frames_, begin, {}, begin_of);
    return found != frames_.end() && begin_of(*found) == begin ? found->get() : nullptr;
  }

  bool any_of(RunId run) const {
    return std::ranges::any_of(frames_,
                               [run](const Shared& one) { return one->window.run == run; });
  }

  /// `frame` is now its window's last.
  void update(const Frame& frame) {
    auto place = std::ranges::lower_bound(frames_, frame.window.begin, {}, begin_of);
    const bool open = place != frames_.end() && begin_of(*place) == frame.window.begin;
    if (frame.is_last()) {
      if (open) frames_.erase(place);
      return;
    }
    if (!open) place = frames_.emplace(place);
    *place = std::make_shared<const Frame>(frame);
  }

  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    packer.pack_array(static_cast<uint32_t>(frames_.size()));
    for (const Shared& frame : frames_) packer.pack(*frame);
  }

  void msgpack_unpack(const msgpack::object& packed) {
    frames_.clear();
    for (const Frame& frame : packed.as<std::vector<Frame>>()) update(frame);
  }

 private:
  using Shared = std::shared_ptr<const Frame>;

  static Pulse begin_of(const Shared& frame) { return frame->window.begin; }

  std::deque<Shared> frames_;
};

}  // namespace halvard
