#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "formats/placing.hpp"

namespace halvard::ingest {

/// Which of the pulses that a moment may be in is sought.
enum class Bound : uint8_t {
  kEarliest,
  kLatest,
  /// No later moment has an earlier `kEarliest` than this. So the pulses before it can be closed.
  kClosing,
};

/// A source's moment, carried over to every clock that a chain of meetings leads to.
class ReadingTime {
 public:
  struct Since {
    /// Negative if the pulse had not begun.
    int64_t ns = 0;
    /// If false, it is only a guess.
    bool is_sure = false;
  };

  /// With `shares_clock`, the description says that the moment's wall clock is timing's.
  ReadingTime(const Moment& moment, bool shares_clock, const ClockMeetings& meetings);

  /// For how long the pulse had been under way.
  Since since(const PulseDate& date, Bound bound) const;
  /// Whether any measurement compares the two.
  bool is_related_to(const PulseDate& date) const { return find(date.clock) != nullptr; }
  /// The latest that it can be on that clock, if any measurement compares the two.
  std::optional<int64_t> latest_on(ClockName clock) const;
  /// Whether its clock has been compared with any other.
  bool has_met_cluster() const { return has_met_; }

 private:
  struct Span {
    ClockName clock = 0;
    int64_t first_ns = 0;
    int64_t last_ns = 0;
    /// How long after the chain's first meeting it is. The drift over that time counts only once.
    std::optional<int64_t> lead_ns;
  };

  const Span* find(ClockName clock) const;
  /// `here` and `there` hold one instant. Returns whether that has narrowed the span there.
  bool carry(const Span& here, const Span& there);

  Span wall_;
  bool shares_clock_;
  bool has_met_ = false;
  std::vector<Span> spans_;
};

}  // namespace halvard::ingest
