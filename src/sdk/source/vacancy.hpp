#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/instrument/instrument.hpp"
#include "sdk/source/source.hpp"

namespace halvard::source {

/// What a tool that plays made-up or recorded data finds out before it joins, so that it has
/// changed nothing if it refuses. The ingest holds each join against this finding, so a source that
/// comes in between is not displaced either.
class Vacancy {
 public:
  struct Wish {
    std::vector<SourceIndex> sources;
    /// It may end the lives of sources that have not signed off.
    bool displaces = false;
    /// It is going to start a run, at `first_pulse` if that is given.
    bool starts_run = false;
    std::optional<Pulse> first_pulse;
  };

  /// Throws `Error` if the wish cannot be met. It names every source that is in the way.
  Vacancy(const cluster::Cluster& cluster, const Instrument& instrument, const Wish& wish);

  /// The first pulse that none of the sources has told about.
  Pulse untouched() const { return untouched_; }
  /// Makes `options` those of the tool's life as `source`.
  Source::Options for_joining(SourceIndex source, Source::Options options) const;

 private:
  /// Empty if it displaces any.
  std::map<SourceIndex, uint64_t> replaced_;
  Pulse untouched_;
};

}  // namespace halvard::source
