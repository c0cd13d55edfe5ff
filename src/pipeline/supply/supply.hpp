#pragma once

#include "pipeline/supply/neighbours.hpp"
#include "pipeline/supply/way.hpp"

namespace halvard::supply {

/// Gives a node some shares' windows, each once and in order, by the cheapest way that works: from
/// the machine's follower, from its stand-in, by reading alone, or by fetching too. A window is a
/// pure function of the log, so while several ways are open it takes whichever has it first.
class Supply {
 public:
  /// A cheaper way must be in time for so many windows before the dearer ones are closed.
  static constexpr uint32_t kWindowsToReturn = 10;

  struct Supplied {
    CutWindow window;
    std::shared_ptr<const Settings> settings;
    /// With the first window that comes round a late follower, that one.
    Address went_round;
  };

  /// `on_change` is called when `take` may have something new.
  Supply(Context& context, Neighbours& neighbours, const Follow& wanted,
         std::function<void()> on_change);

  /// A window that has come in part may begin again at part 0.
  [[nodiscard]] std::optional<Supplied> take();
  /// The log has had the windows that begin before `end` for a while.
  void hurry(Pulse end);
  /// As in `MayPostpone`.
  void let_postpone(bool may);
  /// Named bytes were gone, so it goes back to `from`, and fetches them for a while. Do not call it
  /// from `on_change`.
  void fetch_from(Pulse from);

 private:
  struct Choice {
    /// Empty if the node reads alone.
    Address follower;
    bool by_name = true;
    std::unique_ptr<Way> way;
    uint32_t windows_in_time = 0;
  };

  size_t alone() const { return choices_.size() - 2; }
  /// One past the dearest that is open, or 0.
  size_t open_end() const;
  void open(size_t choice);
  void open_dearer(size_t choice);
  void close(size_t choice);
  void on_end(size_t choice, bool left_behind);
  /// Drops what has been taken by another way. Null unless the next one is there.
  const CutWindow* next_of(size_t choice);
  bool awaits_follower(Pulse end);
  /// Reading alone must not wait for good for a follower that has begun the window.
  void watch_midway();
  void note_window(size_t choice, bool in_time);
  void try_cheaper_after(Duration delay);

  Context& context_;
  Neighbours& neighbours_;
  /// Its `from` is where the next window begins.
  Follow wanted_;
  std::function<void()> on_change_;
  /// Cheapest first.
  std::vector<Choice> choices_;
  /// The one that has given some parts of the next window. Others may cut it elsewhere.
  std::optional<size_t> midway_;
  /// The follower that was last found late, until the next window comes.
  std::optional<size_t> late_;
  Instant taken_at_;
  Instant lost_at_;
  uint32_t losses_ = 0;
  size_t tries_ = 0;
  bool may_postpone_ = false;
  Pending hurrying_;
  Pending watching_;
  Pending returning_;
  Pending trying_;
};

}  // namespace halvard::supply
