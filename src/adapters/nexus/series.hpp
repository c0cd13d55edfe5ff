#pragma once

#include <optional>
#include <string>
#include <vector>

#include "adapters/nexus/times.hpp"

namespace halvard::nexus {

/// An NXlog of single numbers, in the file's order.
struct Series {
  std::string unit;
  /// One that the file marks as invalid is not a number.
  std::vector<double> values;
  /// Empty if the log has no times, or they cannot be read.
  std::vector<int64_t> times_ns;
  /// Why they cannot, and whether that is because they have two readings.
  std::string time_fault;
  bool times_are_ambiguous = false;

  bool is_copy_of(const Series& other) const;
  /// The valid value in force at `begin_ns`, or else the earliest, and then those up to `end_ns`.
  /// All of them, if there are no times to go by.
  std::vector<double> during(int64_t begin_ns, int64_t end_ns) const;
};

/// A field's numbers, as (stored + `offset`) * `scaling_factor`.
std::vector<double> read_scaled(const Node& field);

/// Throws `Error` unless the log has one number for each time.
Series read_series(const Node& log, const FileClock& clock);
/// The same, with an entry more wherever an alarm begins or ends between two values.
Series read_sensor_series(const Node& log, const FileClock& clock);

}  // namespace halvard::nexus
