#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "model/instrument/instrument.hpp"
#include "pipeline/ingest/placing/pulse_dates.hpp"
#include "storage/log/client.hpp"

namespace halvard::ingest {

/// An ingest keeps so many of the latest dates, and a search so many earlier ones.
inline constexpr size_t kKeptDates = 4096;

/// Finds where moments lie among one era's pulses. What the ingest's recent dates cannot tell is
/// read from the timing stream.
class PulseSearch {
 public:
  /// `on_progress` is called when a search that had to wait is worth repeating, and must not repeat
  /// it from inside that call. The references outlive it.
  PulseSearch(Env& env, log::Client& log, const Instrument& instrument, const PulseDates& recent,
              Era era, std::function<void()> on_progress);

  Era era() const { return era_; }
  /// Where the era's windows are known to end.
  Pulse horizon() const { return recent_.era() == era_ ? recent_.horizon() : Pulse{}; }
  /// Timing's meetings, after those in `own`.
  ClockMeetings meetings_with(ClockMeetings own, Pulse near) const;
  /// Nothing while the log is being read. Open windows wait for the search, so it spends little
  /// time on the pulses before `closed`, and the result may then be `kEarlier`.
  std::optional<Position> find(const ReadingTime& time, Bound bound, Pulse closed);
  /// Lets go of what it has read.
  void rest();

 private:
  std::optional<Position> find_in_past(const ReadingTime& time, Bound bound, Pulse closed);
  /// Reads what is before `dates`, or else returns where they put the moment.
  std::optional<Position> go_back(const PulseDates& dates, const ReadingTime& time, Bound bound,
                                  Pulse closed);
  void read_from(Pulse from);
  void give_up_before(Pulse floor);

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  const PulseDates& recent_;
  Era era_;
  std::function<void()> on_progress_;
  std::optional<PulseDates> past_;
  std::unique_ptr<log::Reader> reader_;
  /// Where the reader began, and the source's watermark at the last search.
  Pulse from_;
  Pulse closed_;
  /// No pulse before this one is read.
  Pulse floor_;
  Pending giving_up_;
};

}  // namespace halvard::ingest
