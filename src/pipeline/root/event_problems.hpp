#pragma once

#include <map>

#include "formats/frame_commit.hpp"
#include "model/instrument/instrument.hpp"
#include "pipeline/root/unknown_ids.hpp"
#include "runtime/role.hpp"

namespace halvard::root {

/// Tells `status` of events that no histogram got, though nobody masked or vetoed them, and of
/// sensors that are overdue.
class EventProblems {
 public:
  /// `instrument` outlives it.
  explicit EventProblems(const Instrument& instrument) : instrument_(instrument) {}

  /// Takes each complete frame once.
  void see(const Frame& frame, Instant now);
  void add_to(Report& report, Instant now) const;

 private:
  enum class Kind : uint8_t { kUnknown, kLate, kLeftOut, kOmission };
  /// Since the source last went for a while without any.
  struct Recent {
    uint64_t count = 0;
    Instant last_at;
    std::string latest;
  };

  void note(SourceIndex source, Kind kind, uint64_t count, Instant now,
            const std::string& latest = {});

  const Instrument& instrument_;
  std::map<std::pair<SourceIndex, Kind>, Recent> recent_;
  UnknownIds unknown_ids_;
  std::vector<std::string> overdue_;
};

}  // namespace halvard::root
