#pragma once

#include "adapters/nexus/hdf5.hpp"
#include "adapters/nexus/read_options.hpp"
#include "base/error.hpp"

namespace halvard::nexus {

/// Stands for a time that is not a number, or lies outside the years 1970 to 2200.
inline constexpr int64_t kBadTime = -1;

/// Something has two readings. The text names the option that settles it, if one does.
class Ambiguous : public Error {
 public:
  using Error::Error;
};

/// Brings all of an entry's times onto its pulses' clock, in nanoseconds since 1970. They count
/// from their dataset's `offset` or `start`, or else from the entry's `start_time` unless they are
/// large enough to count from 1970.
class FileClock {
 public:
  FileClock(const Node& entry, const ReadOptions& options);

  /// An `event_time_zero`. With no unit, integers are nanoseconds and others seconds, which the
  /// caller has to test. These are read before any other times.
  std::vector<int64_t> read_pulses(const Node& dataset);
  /// Throws `Ambiguous` if their unit, origin or zone is in doubt.
  std::vector<int64_t> read_log(const Node& dataset) const;
  /// A time in words. Nothing if it is none, or may be in another zone than a pulse's time.
  std::optional<int64_t> read_near(const std::string& text, int64_t pulse_ns) const;
  /// The step between neighbouring values of the coarsest pulse time, if they have single
  /// precision. Otherwise 0.
  int64_t grain_ns() const { return grain_ns_; }

 private:
  enum class Basis : uint8_t { kNone, kUtc, kUnknownZone };
  struct Origin {
    int64_t time_ns = 0;
    Basis basis = Basis::kNone;
  };
  struct Times {
    Origin origin;
    std::vector<int64_t> times_ns;
  };

  std::optional<Origin> parse(const std::string& text) const;
  Times read(const Node& dataset, double unit_ns) const;

  std::optional<double> pulse_unit_ns_;
  std::optional<double> log_unit_ns_;
  std::optional<int64_t> zone_ns_;
  Origin start_;
  /// The basis of the pulses' times, and the first of them.
  std::optional<Origin> pulses_;
  int64_t grain_ns_ = 0;
};

/// Throws `Error` unless `unit`, which was given with `option`, is one of time.
double stated_unit(const std::string& option, const std::string& unit);

}  // namespace halvard::nexus
