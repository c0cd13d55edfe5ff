#pragma once

#include <map>
#include <variant>

#include "formats/frame_commit.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::gateway {

/// A commit's place, which is its offset plus 1, and the number that viewers know it by.
struct Numbered {
  uint64_t seq = 0;
  uint64_t number = 0;
};

/// Finds the commit that has a number, from those that it has been shown. See `Commit::leap`.
class FrameNumbers {
 public:
  /// A number that is at most this far before a leap's end stands for the commit before the leap,
  /// so that a viewer may step back by subtracting. No other history has it, as leaps follow a
  /// clock's microseconds and no restore is that quick.
  static constexpr uint64_t kRunUp = 100'000;

  /// The number is not of this history.
  struct Foreign {
    /// The last commit before it.
    Numbered before;
  };
  /// Where a viewer goes on, or else the commit that must be noted before that can be told.
  using Finding = std::variant<Numbered, Foreign, Offset>;

  void note(Offset at, const Commit& commit);
  Numbered newest() const;
  /// `number` is at most the newest. The commits in `lost` cannot be read.
  Finding find(uint64_t number, const log::Ranges& lost) const;

 private:
  struct Stretch {
    uint64_t first = 0;
    uint64_t last = 0;
  };

  void note(uint64_t seq, uint64_t leap);

  /// By leap, the places that are known to have it.
  std::map<uint64_t, Stretch> stretches_{{0, {}}};
};

}  // namespace halvard::gateway
