#pragma once

#include <set>

#include "model/instrument/revision.hpp"
#include "serve/pictures/binnings.hpp"
#include "serve/pictures/sum.hpp"

namespace halvard::gateway {

/// The wavelengths that the choppers let through during a sum.
struct PastBand {
  /// At its last pulse.
  std::optional<Band> band;
  /// That of the motor which drives it, in angstrom.
  double tolerance = 0;
  bool changed = false;

  bool ends_like(const PastBand& other) const;
};

/// The masks and the descriptions that a sum was counted under. Each method may throw a `Refusal`,
/// and gives nothing while it waits for the log.
class PastGeometry {
 public:
  struct Found {
    /// At the sum's last pulse. Their tables may lack their values.
    Parts parts;
    /// The names of those that bear on the histogram and changed during the sum, or may have.
    std::set<std::string> changed;
    Masked masked;
    /// The same for the motors that decide none of its bins, but what its pixels see.
    std::set<std::string> changed_besides;
  };

  /// `on_ready` is called when a table has come. The references outlive it.
  PastGeometry(log::Client& log, const Instrument& instrument, Binnings& binnings,
               std::function<void()> on_ready)
      : log_(log), instrument_(instrument), binnings_(binnings), on_ready_(std::move(on_ready)) {}

  std::optional<Found> of(const Summed& summed) { return of(summed, summed.spec); }
  /// The same, as it bears on another histogram.
  std::optional<Found> of(const Summed& summed, const HistogramSpec& spec);
  std::optional<PastBand> band_of(const Summed& summed);
  /// Gives the tables their values, and returns whether it could.
  bool fill(Parts& parts);
  void forget_tables() { tables_.clear(); }

 private:
  /// Oldest first. Nothing means not yet.
  std::vector<const Settings*> counted_under(const Summed& summed);

  log::Client& log_;
  const Instrument& instrument_;
  Binnings& binnings_;
  std::function<void()> on_ready_;
  TableValues tables_;
  std::shared_ptr<void> fetching_;
  /// The table that could not be fetched, and why.
  std::optional<std::pair<uint64_t, std::string>> failure_;
};

/// The names of the parts that differ in what they do to the histogram's geometry. A sensor counts
/// only as a motor that decides its bins or what its pixels see, and a position only beyond that
/// motor's tolerance.
std::set<std::string> unlike_parts(const Instrument& first, const HistogramSpec& spec,
                                   const Parts& one, const Parts& other);

}  // namespace halvard::gateway
