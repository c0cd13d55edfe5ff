#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "pipeline/frames/frame_state.hpp"
#include "serve/api/masks.hpp"
#include "serve/api/question.hpp"
#include "serve/pictures/past_frames.hpp"
#include "storage/log/client.hpp"

namespace halvard::gateway {

/// Which binning a view means, and which settings were in force at some pulses. Those of the past
/// are looked up in the log unless they have been seen.
class Binnings {
 public:
  /// `on_ready` is called when a look-up has ended.
  Binnings(Env& env, log::Client& log, const Instrument& instrument, const FrameState& frame_state,
           const Orders& orders, std::function<void()> on_ready);

  /// Call it with each commit, once the frame state has applied it.
  void note(const Commit& commit);

  const Settings& newest() const;
  /// The histograms of that version if they are known, and otherwise `newest`.
  const Settings& of_version(uint64_t version) const;
  /// Null means not yet. It lasts until the loop's next callback. Throws a `Refusal`.
  const HistogramSpec* find(const View& view);
  /// The binning that the view means, if it has been ordered and no frame has had it yet.
  const HistogramSpec* not_yet_shown(const View& view) const;
  /// Every version in force from `begin` until before `end`, oldest first. These pulses have been
  /// published. None means not yet. They last, and it throws, as for `find`.
  std::vector<const Settings*> in_force(Pulse begin, Pulse end);
  /// What those versions mask, however many. Null means not yet. It lasts until the next call.
  const Masked* masked_in(Pulse begin, Pulse end);
  /// What was just found for a sum's pulses, without the masks under which it counted nothing.
  Masked while_counting(Masked masked, const Exposure& exposure) const;
  /// For either end of pulses that `masked_in` has just answered for.
  uint64_t version_at(Pulse pulse) { return stretch_at(pulse)->settings.version; }

 private:
  /// Pulses for which these settings are known to have been in force.
  struct Stretch {
    Pulse begin;
    Pulse end;
    Settings settings;
  };
  /// The masks of all versions from one to another.
  struct MaskSum {
    Masked masked;
    /// The last of them is known to have been in force until before this pulse.
    Pulse end;
    /// Those of the first of them.
    Groupings groupings;
    /// If not, it is only a step towards a longer one, which replaces it.
    bool asked_for = false;
    Instant used_at;
  };
  struct LookUp {
    std::shared_ptr<void> reader;
    std::string failure;
  };

  void learn(const Settings& settings, Pulse begin, Pulse end);
  /// If that is not known, it starts to find out.
  const Stretch* stretch_at(Pulse pulse);
  bool knows(Pulse pulse) { return stretch_at(pulse) != nullptr; }
  /// Whether no version lies between `later` and that one, which lasted at least until `end`.
  /// If one may, it starts to find out.
  bool follows(const Stretch& later, uint64_t version, Pulse end);
  void forget_old_mask_sums();
  /// What ends that look-up, if its entry is lost.
  std::function<void(const std::string&)> on_gone(Pulse pulse);
  void on_window(Pulse pulse, const Window& window);
  const HistogramSpec* find_in_range(const View& view);
  /// Visits each version in force from `last` back to `first`, until `visit` returns false.
  /// Returns false if it has come to pulses that it must look up.
  bool walk_back(Pulse first, Pulse last, const std::function<bool(const Settings&)>& visit);

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  const FrameState& frame_state_;
  const Orders& orders_;
  std::function<void()> on_ready_;
  /// One for each version, in the order of learning.
  std::deque<Stretch> stretches_;
  /// By the first and the last of the versions.
  std::map<std::pair<uint64_t, uint64_t>, MaskSum> masked_;
  PastFrames heads_;
  std::map<Pulse, LookUp> look_ups_;
};

}  // namespace halvard::gateway
