#pragma once

#include "model/instrument/revision.hpp"
#include "serve/pictures/binnings.hpp"
#include "serve/pictures/sum.hpp"

namespace halvard::gateway {

/// The masks and the description that a sum was counted under. Each method may throw a `Refusal`,
/// and gives nothing while it waits for the log.
class PastGeometry {
 public:
  struct Found {
    /// At the sum's last pulse. Their tables may lack their values.
    Parts parts;
    /// Whether any of them that bears on the histogram changed during the sum.
    bool changed = false;
    Masked masked;
    /// Those that bear on the histogram.
    std::vector<std::string> motors;
  };

  /// `on_ready` is called when a table has come. The references outlive it.
  PastGeometry(log::Client& log, const Instrument& instrument, Binnings& binnings,
               std::function<void()> on_ready)
      : log_(log), instrument_(instrument), binnings_(binnings), on_ready_(std::move(on_ready)) {}

  std::optional<Found> of(const Summed& summed) { return of(summed, summed.spec); }
  /// The same, as it bears on another histogram.
  std::optional<Found> of(const Summed& summed, const HistogramSpec& spec);
  /// Gives the tables their values, and returns whether it could.
  bool fill(Parts& parts);
  void forget_tables() { tables_.clear(); }

 private:
  /// A position is recorded only after its motor has come to rest, so the readings go first.
  void place_motors(const Summed& summed, const HistogramSpec& spec, Found& found);

  log::Client& log_;
  const Instrument& instrument_;
  Binnings& binnings_;
  std::function<void()> on_ready_;
  TableValues tables_;
  std::shared_ptr<void> fetching_;
  /// The table that could not be fetched, and why.
  std::optional<std::pair<uint64_t, std::string>> failure_;
};

/// The names of the parts that differ, but for sensors, and the positions of other motors.
std::vector<std::string> unlike_parts(std::span<const std::string> motors, const Parts& one,
                                      const Parts& other);

}  // namespace halvard::gateway
