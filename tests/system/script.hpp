#pragma once

#include <map>
#include <random>
#include <set>

#include "formats/batch.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::system {

struct Event {
  uint32_t pixel = 0;
  int32_t tof_ns = 0;
};

/// All that happened in one pulse.
struct PulseTruth {
  bool vetoed = false;
  bool declared = true;
  /// The sources that cannot be live for it: they declared it lost, or left events of it unsent.
  std::set<SourceIndex> lost;
  /// Those that need not be, since they were away at about that time.
  std::set<SourceIndex> away;
  /// By source.
  std::map<SourceIndex, std::vector<Event>> events;
  std::vector<Reading> readings;
};

struct TimedBatch {
  /// From the start of the script.
  Duration due{};
  Batch batch;
  Era era = 0;
};

/// Pulse IDs begin a little above this, and stay far below it after a restart of timing.
inline constexpr Pulse kFirstEraPulse{9'100'000'000};

/// A source found on joining that an order had ended its last life.
struct Dismissal {
  /// From its own last watermark to the one that it joined at.
  PulseRange pulses;
  /// Otherwise it may have signed off first.
  bool certain = false;
};

/// What an instrument's sources will send. It has vetoed and empty pulses, unknown pixels, a jump
/// in pulse IDs, and pulses that stay open while later ones are sent.
struct Script {
  std::map<Pulse, PulseTruth> pulses;
  /// By source. Each batch's cursor is the number of batches up to and including it.
  std::vector<std::vector<TimedBatch>> batches;
  /// Those of the source of sensors, once the script has been played.
  std::vector<Dismissal> dismissals;
};

/// Two banks of 64 pixels with ids from 1 and from 101, a monitor and a sensor.
Instrument make_instrument(std::mt19937_64& random);
/// The detectors close their pulses later by the instrument's `close_delay`.
Script make_script(const Instrument& instrument, std::mt19937_64& random, size_t pulse_count,
                   Pulse first = kFirstEraPulse);
/// Has the script go on in the next era, at lower pulse IDs. No source signs off in between.
void add_era(Script& script, const Instrument& instrument, uint64_t seed, size_t pulse_count);
/// Makes the timing system leave some stretches undeclared while the other sources go on, and those
/// declare some stretches lost. Counts each in `faults`.
void add_gaps(Script& script, const Instrument& instrument, uint64_t seed,
              std::map<std::string, uint64_t>& faults);
/// Gives the detectors so many shares that the script's are quiet sources. Odd seeds lose mergers.
void cut_finely(Instrument& instrument, uint64_t seed);
/// Makes some of the detectors' pulses busy enough for all shares, and returns how many.
size_t add_bursts(Script& script, const Instrument& instrument, uint64_t seed);
/// Takes the events and readings of a batch that was never sent out of the script's pulses.
void leave_out(Script& script, SourceIndex source, size_t batch);

}  // namespace halvard::system
