#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "formats/source_record.hpp"
#include "pipeline/windows/context.hpp"

namespace halvard::root {

/// Follows the readings of one source that are saved, but wait for their pulses. While timing
/// stands, no frame has them for as long as that lasts.
class ReadingsAhead {
 public:
  struct Newest {
    ValueRange values = kAnyValue;
    /// When it was measured, by an ingest's wall clock.
    int64_t read_ns = 0;
    /// The frames before this pulse have it.
    Pulse listed_before = Pulse::max();
  };

  /// `from` is the source's first pulse that no frame has. `on_change` may not destroy it.
  ReadingsAhead(Context& context, SourceIndex source, Pulse from, std::function<void()> on_change);

  /// Whether it has all that was saved before it was made.
  bool has_caught_up() const { return next_ >= end_; }
  /// Nothing unless the sensor has one that the frames before `counted` lack.
  std::optional<Newest> newest(const std::string& sensor, Pulse counted) const;
  /// Whether each of the sensor's readings for one of these pulses is in the range.
  bool keeps_to(ValueRange range, const std::string& sensor, PulseRange pulses) const;
  void forget_before(Pulse counted) {
    placed_.erase(placed_.begin(), placed_.lower_bound(counted));
  }

 private:
  void follow(const Record& record);

  std::function<void()> on_change_;
  /// By sensor. An interruption has the empty name, and stands for all that have none after it.
  std::map<std::string, Newest> newest_;
  /// The readings that have their pulses.
  std::multimap<Pulse, std::pair<std::string, ValueRange>> placed_;
  Offset next_;
  Offset end_ = Offset::max();
  std::unique_ptr<log::Reader> reader_;
  std::shared_ptr<void> survey_;
};

}  // namespace halvard::root
