#pragma once

#include <map>
#include <vector>

#include "adapters/nexus/replay.hpp"
#include "formats/commands.hpp"

namespace halvard::nexus {

/// By the recording's ID, the instrument's pixels that it gives no counts for from there on.
using MaskPlan = std::map<uint64_t, std::vector<PixelRange>>;

/// Those that the file masks, and all those of `absent_banks`. Empty if there are none.
MaskPlan plan_masks(const Instrument& instrument, const Recording& recording,
                    const ReplayOptions& options, const std::vector<uint32_t>& absent_banks);

/// Adds a file's masks to the instrument's while it is played. Were their events only left out,
/// the pixels would pass for live ones that saw nothing.
class PlayedMasks {
 public:
  /// Throws `Error` if a mask would have too many ranges.
  PlayedMasks(const MaskPlan& plan, const PresentMasks& own);

  bool changes_any() const { return !changes_.empty(); }
  bool changes_at(uint64_t id) const { return changes_.contains(id); }
  /// Each order is refused if another has changed the masks. It must take effect at once.
  Command order_at(uint64_t id) const { return order(changes_.at(id)); }
  /// Nothing if the instrument has its own mask.
  std::optional<Command> order_to_restore() const;
  void note_obeyed(const Command& order);

 private:
  Command order(const std::vector<PixelRange>& mask) const;

  std::vector<PixelRange> own_;
  std::vector<PixelRange> present_;
  uint64_t version_;
  MaskPlan changes_;
};

}  // namespace halvard::nexus
