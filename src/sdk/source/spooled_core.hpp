#pragma once

#include <functional>
#include <memory>

#include "sdk/source/core.hpp"
#include "sdk/source/spool_disk.hpp"

namespace halvard::source {

struct SpoolOptions {
  /// The most that the spool keeps on disk.
  uint64_t bytes = 0;
  /// Which way a loss is declared: by pulses, by a sentence, or by a jump.
  enum Kind : uint8_t { kEvents, kReadings, kTiming } kind = kEvents;
  /// Called when `memory_bytes` or `disk_bytes` may have changed.
  std::function<void()> on_change;
  /// The instrument's. It tells how far back a batch of some age can be.
  double pulse_hz = 60;
};

/// One life of a source with a spool. It takes batches before it has joined and while the cluster
/// is away. It first sends what earlier lives left, each batch exactly once, and declares whatever
/// is missing lost. Outcomes of earlier lives' batches have the number 0.
class SpooledCore : public SourceCore {
 public:
  /// The weight of the batches that are neither on disk nor settled.
  virtual size_t memory_bytes() const = 0;
  virtual uint64_t disk_bytes() const = 0;
  /// Whether all that earlier lives spooled has had its outcome.
  virtual bool backlog_settled() const = 0;
};

/// The spool's place is each batch's cursor, so `send` must be given none.
std::unique_ptr<SpooledCore> make_spooled_core(Env& env, std::shared_ptr<SpoolDisk> disk,
                                               SpoolOptions spool, SourceOptions options,
                                               SourceEvents events);

}  // namespace halvard::source
