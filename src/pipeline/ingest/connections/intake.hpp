#pragma once

#include <deque>
#include <functional>
#include <string>

#include "formats/source_messages.hpp"
#include "pipeline/ingest/checks/watermark_doubts.hpp"
#include "pipeline/ingest/connections/context.hpp"
#include "pipeline/ingest/placing/crash_losses.hpp"
#include "pipeline/ingest/stream/stream.hpp"

namespace halvard::ingest {

/// Saves or refuses a joined source's parcels in order, and acknowledges them as they commit.
class Intake {
 public:
  /// Each must call `stop`, and must not destroy the intake.
  struct Ends {
    /// The source is to open again.
    std::function<void()> drop;
    std::function<void(std::string reason)> reject;
  };

  /// The stream is open. All three references outlive it.
  Intake(const Context& context, Link& link, Stream& stream, SourceIndex source, Ends ends);
  Intake(const Intake&) = delete;
  Intake& operator=(const Intake&) = delete;

  void take(source::Parcel parcel);
  /// Writes the parcels that need wait no longer.
  void drain();
  void acknowledge();
  source::Pong pong() const;
  /// Forgets every parcel. No other call may follow.
  void stop();

 private:
  struct Written {
    Offset end;
    uint64_t sequence = 0;
    Instant arrived_at;
    size_t weight = 0;
  };

  /// Returns false if the connection has been dropped.
  bool judge_arrival(Arrival& arrival);
  /// Whether the parcel has to wait. If it has waited long enough, its verdict becomes a refusal.
  bool hold(Arrival& arrival);
  /// Returns false while the parcel has to wait for that.
  bool extend_loss(Arrival& arrival);
  void write(Arrival arrival);

  const Context& context_;
  Link& link_;
  Stream& stream_;
  SourceIndex source_;
  Ends ends_;
  WatermarkDoubts doubts_;
  CrashLosses crash_losses_;
  std::deque<Arrival> arrivals_;
  std::deque<Written> written_;
  uint64_t last_sequence_;
  size_t unacknowledged_bytes_ = 0;
  /// Why the first arrival is waiting.
  std::string holding_;
  Pending retrying_;
};

}  // namespace halvard::ingest
