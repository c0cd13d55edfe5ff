#pragma once

#include <functional>
#include <memory>

#include "formats/source_record.hpp"
#include "model/instrument/instrument.hpp"
#include "pipeline/ingest/state/sensor_watch.hpp"
#include "runtime/env.hpp"
#include "storage/log/client.hpp"

namespace halvard::ingest {

/// The description that readings are checked against. It follows the timing stream, but may trail
/// it, so a reading is refused as unknown only after the stream has been asked. Nor is one accepted
/// before that, if entries have been left out since the description was last seen, or if the
/// source's own stream has recorded a later one.
class KnownSensors {
 public:
  /// `first` outlives it.
  KnownSensors(Env& env, log::Client& log, const Instrument& first)
      : env_(env), log_(log), first_(first), described_(first) {}

  const Instrument& instrument() const { return described_; }
  /// Takes the timing stream's next record. With `after_skip`, some before it were left out.
  void follow(const Record& record, bool after_skip);
  /// Whether these readings, which came at `arrived`, can be judged now. If not, ask again soon.
  bool can_judge(SourceIndex source, const SensorWatch& watch, const std::vector<Reading>& readings,
                 Instant arrived);
  /// The earliest description under which a batch may have been taken, if it had `waited` when it
  /// arrived.
  uint64_t least_version(const SensorWatch& watch, Instant arrived, Duration waited) const;

 private:
  void take(const Record& record);

  Env& env_;
  log::Client& log_;
  const Instrument& first_;
  Instrument described_;
  uint64_t version_ = 0;
  /// With the changes that are planned, as of this entry.
  Revision sensors_;
  Offset stated_at_;
  std::optional<Instant> learnt_at_;
  /// It knows every change that was made before this.
  Instant fresh_at_ = Instant::min();
  /// When entries were last left out, unless a later one has stated the description.
  std::optional<Instant> skipped_at_ = Instant::max();
  bool asking_ = false;
  std::shared_ptr<void> fetching_;
};

}  // namespace halvard::ingest
