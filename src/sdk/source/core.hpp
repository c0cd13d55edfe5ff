#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "formats/batch.hpp"
#include "runtime/env.hpp"

namespace halvard {

struct SourceOptions {
  /// Its name in the instrument's description.
  std::string name;
  /// The instrument's ingests, as from `ingest_addresses`.
  std::vector<Address> ingests;
  /// There is no room while this much is unacknowledged.
  size_t buffer_bytes = kDefaultBufferBytes;
  /// As in `Source::Options`.
  bool follow_timing = true;
  /// Once it has joined, it keeps its batches and keeps trying while its token is refused, as the
  /// token may be replaced.
  bool outlasts_refusal = false;
  /// It does so before it has joined, too.
  bool outlasts_first_refusal = false;
  /// Whether the caller has batches still to send that were taken before now. It may be empty.
  std::function<bool()> has_backlog;
  /// Is offered each watermark of the library's own, and returns true if it has sent a batch in its
  /// place. It may be empty.
  std::function<bool(const Moment&)> replaces_watermark;
  /// As in `source::Open`.
  std::optional<bool> resumes;
  bool plays = false;
  std::optional<uint64_t> only_replaces;
  /// Takes the place of `Env::offload` for sorting events, and need not keep the order of calls.
  std::function<Pending(std::function<void()> work, std::function<void()> done)> sort_aside;
  /// For tests that play a Kafka bridge of format level 3, which answers with `Batch::present`.
  std::function<void(uint64_t question, bool ends_run)> on_asked_present;
  /// As in `Source::Options`.
  std::optional<int64_t> pulse_clock_lead_ns;
};

/// Any of these may be empty. They may send, but must not destroy the source.
struct SourceEvents {
  /// Called once, when the source has joined. Batches sent earlier wait for this.
  std::function<void(const Standing&)> on_ready;
  std::function<void(const Outcome&)> on_outcome;
  /// The source can go no further: it is unknown or not allowed, another has taken its name, or an
  /// operator has closed it. Every batch has had its outcome.
  std::function<void(const std::string& reason)> on_failed;
  /// Joining would end another life, which has this standing. With false it is asked again later,
  /// unless the callback has abandoned the source.
  std::function<bool(const Standing&)> may_replace;
};

/// One life of a source, with no I/O of its own. It keeps each batch until its fate is known, moves
/// to another ingest when its own is late, and resends; each batch is saved at most once.
/// A life that ends without `sign_off` leaves windows waiting for the next one.
class SourceCore {
 public:
  virtual ~SourceCore() = default;

  /// The caller holds back while this is false. Room comes with an outcome.
  virtual bool has_room() const = 0;
  /// Returns the batch's number. Once the life is over, it is refused. Readings and pulses
  /// are of this moment, unless the batch says when they were `taken`.
  virtual uint64_t send(Batch batch) = 0;
  /// The caller waits for outcomes, so no packet is to wait for the rest of its pulse.
  virtual void flush() = 0;
  /// Whether a packet would only be held for the rest of its pulse.
  virtual bool holds_packets() const { return false; }
  /// Stops for good. Every batch that is still waiting gets its outcome from inside this call.
  virtual void abandon(const std::string& reason) = 0;

  /// Whether the life is over. Outcomes from then on are the library's own, and not the log's.
  virtual bool ended() const = 0;
  /// Why nothing is being acknowledged, as a plain sentence. Empty if all is well.
  virtual std::string trouble() const = 0;
  /// How often it has turned to another ingest.
  virtual uint64_t switches() const = 0;
  /// See `SourceTotals`.
  virtual uint64_t suspensions() const = 0;
};

std::unique_ptr<SourceCore> make_source_core(Env& env, SourceOptions options, SourceEvents events);

}  // namespace halvard
