#pragma once

#include <optional>

#include "base/time.hpp"
#include "sdk/source/spool_format.hpp"

namespace halvard::source {

/// A spool has joined in another era than the one that it last heard of. Its records are of the new
/// one only from the first that is proved younger than it. Steady clocks alone can prove that, so
/// none from before the machine booted is. Nor is any of a life that had joined the old era, whose
/// IDs it may have gone on with.
class EraDoubt {
 public:
  /// Nothing if there is no doubt. `now` is by the spool's clock.
  static std::optional<EraDoubt> at_joining(const SpoolIdentity& identity, const Standing& standing,
                                            Duration now);

  bool is_ended_by(const SpoolRecord& record) const;
  /// Readings that have only times mean the same in any era.
  static bool concerns(const SpoolRecord& record);
  /// For each record that it concerns, in order.
  AsideRecord label(SpoolRecord record);

 private:
  Era heard_ = 0;
  Era found_ = 0;
  uint64_t first_provable_life_ = 0;
  /// The latest that the new era can have begun.
  Duration began_by_{};
  /// The program's watermark, if the records go on from what this spool saved in the era `heard_`.
  std::optional<Pulse> closed_;
};

}  // namespace halvard::source
