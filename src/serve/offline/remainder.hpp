#pragma once

// A restore can take the cluster back into a run that the archives have deleted since. The run goes
// on, but of its deletion only the order for its first pulse is left. So only the entries can tell
// which events are gone.

#include "serve/offline/run.hpp"

namespace halvard::offline {

struct DeletedStart {
  /// No entry of the run from this one on has lost its events.
  Offset end;
  /// The run's pulses that those before it may have had events of.
  PulseRange pulses;
};

/// For a source with events, in a run that has a `remainder`.
DeletedStart deleted_start_of(History& history, const Run& run, SourceIndex source);

}  // namespace halvard::offline
