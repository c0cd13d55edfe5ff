#pragma once

// What a file says of the choppers' band and the energy, and what follows for a replay under a
// band.

#include "adapters/nexus/replay.hpp"

namespace halvard::nexus {

/// What an export says of its first pulse, as lines of a facility file. Empty for any other file.
/// A crystal that changes during the run is left out.
std::string beam_keys_of(const Recording& recording, const Note& note);
bool has_whole_times(const Recording& recording, const std::string& monitor);
std::optional<Band> exported_band(const Recording& recording);

/// Throws `Error` if the instrument would unwrap the file's times wrongly, or bin its events by
/// another band, energy or crystal than an export states.
void check_beam(const Instrument& instrument, const Recording& recording,
                const ReplayOptions& options, const Note& note);
/// An ID for the file's first pulse that puts the pulses in use in the band's phase. No pulse
/// before `free` can be taken to have made its events.
Pulse first_pulse_under(const Band& band, Pulse free, const Recording& recording,
                        const ReplayOptions& options);
/// The pulses before an export's run that made its first events, with no time.
std::vector<PulseInfo> pulses_before(Pulse first, const Recording& recording);
/// The sensors whose opening readings held for all of those.
std::vector<std::string> steady_motors(const Recording& recording);

}  // namespace halvard::nexus
