#pragma once

// Checks against axes that would get wrong values, or none. `spec` has passed `check_histogram`.
// Each returns the cause. They may read pixel files, and throw `Error` if one is wrong.

#include <optional>
#include <string>

#include "model/instrument/instrument.hpp"

namespace halvard {

/// In angstrom. Few instruments use only wavelengths below this.
inline constexpr double kLeastPlainBand = 2;

/// Without a band, times of flight are binned as they are sent. So if most of an axis needs longer
/// ones than the instrument has, its neutrons come in a later pulse's period.
[[nodiscard]] std::optional<std::string> check_reach(const Instrument& instrument,
                                                     const HistogramSpec& spec);

/// Where flights are likely to outlast a period, the description must say what its times count
/// from. Releases took descriptions that do not.
[[nodiscard]] std::optional<std::string> check_time_origin(const Instrument& instrument,
                                                           const HistogramSpec& spec);
/// The same for the histograms that the instrument starts with.
[[nodiscard]] std::optional<std::string> check_time_origin(const Instrument& instrument);
/// The same for a histogram that is ordered. If a release took a `first` description that does not
/// say, its users carry on as before.
[[nodiscard]] std::optional<std::string> check_time_origin(const Instrument& first,
                                                           const Instrument& described,
                                                           const HistogramSpec& spec);

bool states_time_origin(const Instrument& instrument);
bool converts_times(const HistogramSpec& spec);
/// Whether `check_time_origin` fails by the stated distances alone. These look at no pixel, table
/// or motor, so ingest can ask them.
bool plainly_wraps(const Instrument& instrument, const Bank& bank);
bool plainly_wraps(const Instrument& instrument, const SourceSpec& monitor);
bool plainly_wraps(const Instrument& instrument, const HistogramSpec& spec);
/// The names of those on which `check_time_origin` fails after a change, and did not before. A
/// table that cannot be had is taken to be far if the description stops saying what times count
/// from.
std::vector<std::string> banks_that_come_to_wrap(const Instrument& first, const Parts& before,
                                                 const Parts& after);

/// The pulses that make the band's neutrons must be among those that a window remembers,
/// and that its `FlightPlan` follows.
[[nodiscard]] std::optional<std::string> check_lags(const Instrument& instrument);

/// All of them.
[[nodiscard]] std::optional<std::string> check_new_description(const Instrument& instrument);
/// Those that a description has come to fail by a change.
[[nodiscard]] std::optional<std::string> check_changed_description(const Instrument& before,
                                                                   const Instrument& after);

}  // namespace halvard
