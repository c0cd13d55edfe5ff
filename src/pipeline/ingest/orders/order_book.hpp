#pragma once

#include <optional>
#include <string>

#include "pipeline/ingest/state/state.hpp"
#include "pipeline/ingest/timeline/timeline.hpp"

namespace halvard::ingest {

/// The stream in which orders are recorded, as the `OrderDesk` sees it.
class OrderBook {
 public:
  virtual ~OrderBook() = default;

  /// The state that the next entry will have, and that entry's offset.
  virtual StreamState& draft() = 0;
  virtual Offset next() const = 0;
  /// Null unless this is the timing stream.
  virtual Timeline* timeline() = 0;
  /// Where the timing stream's settings are, while they still have to be read back.
  virtual std::optional<Offset> missing_settings() const = 0;
  /// For labels only.
  virtual int64_t label_ns() const = 0;
  /// As in a `Standing`.
  virtual std::optional<int64_t> era_age_ns() const = 0;

  /// Ends the source's life in the draft.
  virtual void dismiss(std::string why) = 0;
  /// Lets windows go on without a source of sensors, whose life may join again.
  virtual void suspend() = 0;
  /// Follows a restart of timing, which ends the source's life if it has joined.
  virtual void follow_restart(Era era) = 0;
  /// Writes the draft. `given` is an encoded `GivenOrder`, a large timed order, or empty.
  virtual void write_order(Record record, Bytes given) = 0;
  virtual void write_section(TableSection section, Bytes values) = 0;
};

}  // namespace halvard::ingest
