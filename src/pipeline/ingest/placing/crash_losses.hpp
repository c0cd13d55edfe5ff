#pragma once

#include <optional>

#include "formats/source_messages.hpp"
#include "pipeline/ingest/placing/pulse_search.hpp"

namespace halvard::ingest {

/// Finds how far a loss reaches whose source does not know what it has lost, as after a crash.
///
/// No packet is of a pulse that is still to come. So the missing ones can be of any pulse up to the
/// one that was under way when the source took the batch that declares the loss.
class CrashLosses {
 public:
  /// `recent` are the ingest's dates. The references outlive it.
  CrashLosses(Env& env, log::Client& log, const Instrument& instrument, const PulseDates& recent)
      : env_(env), log_(log), instrument_(instrument), recent_(recent) {}

  /// Extends the loss of such a parcel, which came `at` that time to a source of events with this
  /// era and watermark. Returns false while it reads the timing stream, and is then called again.
  [[nodiscard]] bool extend(source::Parcel& parcel, Instant at, Era era, Pulse closed);

 private:
  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  const PulseDates& recent_;
  std::optional<PulseSearch> search_;
};

}  // namespace halvard::ingest
