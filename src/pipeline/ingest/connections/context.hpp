#pragma once

#include "pipeline/ingest/checks/known_sensors.hpp"
#include "pipeline/ingest/stream/writer_finder.hpp"

namespace halvard::ingest {

/// What all of an ingest's connections share.
struct Context {
  Env& env;
  const Instrument& instrument;
  const log::Roster& roster;
  log::Client& log;
  WriterFinder& writer_finder;
  const TimingView& timing;
  const PulseDates& dates;
  KnownSensors& sensors;
  /// As for `make_ingest`. It may be empty.
  std::function<std::string(Pulse)> objection;
  /// Whether a `Yield` holds back the events of a source with that watermark.
  std::function<bool(Pulse closed)> must_yield;
};

}  // namespace halvard::ingest
