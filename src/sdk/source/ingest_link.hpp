#pragma once

#include <memory>
#include <optional>
#include <string>

#include "formats/source_messages.hpp"
#include "runtime/env.hpp"

namespace halvard::source {

/// A link to one ingest, and what pings have shown of that ingest's way to the log.
struct IngestLink {
  size_t index = 0;
  /// Null if it has closed.
  std::unique_ptr<Link> link;
  /// When the first ping went that is still unanswered, or the last answer came if that is later.
  std::optional<Instant> silent_since;
  /// From the source to the log and back, by the last ping that was answered.
  Duration round_trip{};
  Instant pinged_at;

  void ping(const std::string& source, Instant now) {
    if (!silent_since) silent_since = now;
    pinged_at = now;
    link->send(Ping{now.time_since_epoch().count(), source});
  }

  void take(const LogReached& answer, Instant now) {
    const Instant sent_at{Duration(answer.stamp)};
    round_trip = now - sent_at;
    silent_since = sent_at < pinged_at ? std::optional(now) : std::nullopt;
  }

  Duration silence(Instant now) const { return now - silent_since.value_or(now); }
};

}  // namespace halvard::source
