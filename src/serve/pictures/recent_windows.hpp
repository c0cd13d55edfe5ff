#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "pipeline/frames/follower.hpp"
#include "serve/pictures/delta.hpp"
#include "storage/log/client.hpp"

namespace halvard::gateway {

/// The deltas of an instrument's newest windows. It keeps few of them until more are wanted, and
/// then reads those back from the log, so an instrument that nobody watches takes little memory.
class RecentWindows {
 public:
  /// If they fit its bytes, it always keeps this many, and up to a minute's from the oldest that
  /// is incomplete.
  static constexpr size_t kLeast = 20;

  using Deltas = std::vector<std::shared_ptr<const Delta>>;
  using Windows = std::map<Pulse, Deltas>;

  /// `on_ready` is called when a wait that `reach_back` began has ended.
  RecentWindows(Env& env, log::Client& log, const Instrument& instrument, const Follower& follower,
                size_t max_bytes, std::function<void()> on_ready);

  /// By first pulse, every delta of every window from `begin()` on.
  const Windows& windows() const { return windows_; }
  Pulse begin() const { return begin_; }
  size_t bytes() const { return bytes_; }

  /// Takes the delta of the commit that the frame state has just applied. It is not before
  /// `begin()`. Returns all of its window's so far.
  Deltas add(const std::shared_ptr<const Delta>& delta);
  /// Forgets everything, after the frame state has jumped.
  void restart();
  /// Keeps this many pulses from now on. Returns false while it is reading them from the log.
  /// There may be fewer afterwards, if they do not fit or the log is slow.
  [[nodiscard]] bool reach_back(uint64_t pulses);
  /// Keeps only this many from now on.
  void limit_to(uint64_t pulses) { wanted_pulses_ = std::min(wanted_pulses_, pulses); }

 private:
  /// The windows from `begin` up to `end`, on their way from the log.
  struct Recall {
    Pulse begin;
    Pulse end;
    Windows windows;
    size_t bytes = 0;
    std::unique_ptr<log::Reader> reader;
    Pending deadline;
  };

  void on_recalled(const log::Delivery& entry);
  void end_recall(bool whole);
  void trim();

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  const Follower& follower_;
  const FrameState& frame_state_;
  size_t max_bytes_;
  std::function<void()> on_ready_;
  Windows windows_;
  Pulse begin_;
  size_t bytes_ = 0;
  uint64_t wanted_pulses_ = 0;
  /// Of all `windows_`.
  uint64_t periods_ = 0;
  std::optional<Recall> recall_;
};

}  // namespace halvard::gateway
