#pragma once

// The bin rule of docs/reference/instrument.md for a block of events, operation for operation, in
// vectors of double precision.

#include <array>

#include "base/recent_pulses.hpp"
#include "compute/events/blocks.hpp"
#include "compute/fold/lasting_tables.hpp"
#include "model/instrument/geometry.hpp"

namespace halvard {

/// By event of a block. What lies beyond the last event means nothing.
struct alignas(64) EventColumns {
  /// One cache line more keeps the columns from sharing a set of the cache.
  using Column = std::array<double, events::kBlockEvents + 8>;

  Column flight_ns{};
  /// As in a `PixelGeometry`.
  Column x{};
  Column y{};
  Column z{};
  Column l2_m{};
  Column path_m{};
  Column difc{};
  Column difa{};
  Column tzero{};
  /// The components of ki - kf, once an axis has needed them.
  std::array<Column, 3> q{};
  /// On the axis at hand.
  Column values{};
  /// The sum of what each axis adds to the event's bin, or NaN once it is off one.
  Column bins{};
  size_t count = 0;
  /// Whether `q` allows for gravity. Nothing while it is not of this block.
  std::optional<bool> q_has_gravity;

  /// Comes before any change of the times or the places.
  void begin(size_t events) {
    count = events;
    q_has_gravity.reset();
  }
};

/// One axis of a histogram, for one source under one version of the description.
struct AxisKernel {
  /// A step along the axis adds `its_stride` to an event's bin.
  AxisKernel(const Instrument& instrument, const SourceSpec& source, const Axis& its_axis,
             uint32_t its_stride, LastingTables& tables);

  /// For any quantity but the period and those that `value_of_pixel` gives.
  void find_values(EventColumns& events) const;
  /// Only under a band. `lags` are those of declared pulses.
  void find_periods(EventColumns& events, const int32_t* lags, const RecentPulses& recent) const;
  void add_to_bins(EventColumns& events) const;
  /// For a cut, in place of that.
  void drop_others(EventColumns& events) const;
  bool holds(double value) const { return value >= axis.low && value < axis.high; }
  /// What it adds for one value.
  double step_of(double value) const;
  /// In bins from the low edge. Its whole part is the bin that counts the value, and it is below 0
  /// or at least the number of bins if none does.
  double place_of(double value) const;

  Axis axis;
  double stride;
  LastingTables::Edges edges;
  /// Bins for each unit of the axis, or of its logarithm.
  double density;
  FixedEnergy fixed;
  /// Microseconds for each metre at that energy.
  double fixed_pace;
  double l1_m;
  double emission_delay_ns;
  double period_ns;
  double period_distance_m;
  /// What ki - kf is projected on.
  Position row;

 private:
  /// The same, but rounding may put it on the wrong side of an edge.
  double rough_place_of(double value) const;
  /// Of a value on the axis. `near` only says where to start looking.
  uint32_t bin_of(double value, double near) const;
};

/// Whether the pixel alone decides an event's value, and that value.
bool is_of_pixel(const Axis& axis);
double value_of_pixel(Quantity quantity, const PixelGeometry& pixel, PixelGrid::Cell cell);

/// Fills the columns from `x` to `path_m`. `slots` go on to the end of their last vector.
void gather_places(const PixelGeometry* pixels, const uint32_t* slots, EventColumns& events);

/// Writes the bins of the events that have one, less `origin`, and returns them. `offsets` has room
/// for a block and a vector more.
std::span<const uint32_t> list_bins(const EventColumns& events, uint32_t origin, uint32_t* offsets,
                                    PixelRange& reach);

/// The angle from the beam in degrees, from its cosine.
double two_theta_of(double cosine);

}  // namespace halvard
