#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "formats/batch.hpp"

namespace halvard::source {

/// What goes to ingest as one batch: one of the program's, or several that follow each other.
struct Joined {
  /// Its blocks are those of the first until `sort_events` has been given `parts`.
  Batch batch;
  /// The blocks of each, if they are still to be sorted into one.
  std::vector<Bytes> parts;
  /// How many events each had, in order.
  std::vector<uint64_t> events;
  /// The sums of their events, and of their `weight_of`.
  uint64_t all_events = 0;
  size_t weight = 0;
};

/// Makes one batch of a pulse's packets, since each batch costs a round of messages and syncs, and
/// few events pack badly. It joins only batches that an ingest must judge alike: sound ones of one
/// pulse that tell nothing else, apart from a cursor, and of which only the last closes that pulse.
/// So the outcome of the whole is the outcome of each.
class Joiner {
 public:
  /// More would gain nothing, and would make the close of a pulse wait long for their sorting.
  static constexpr uint64_t kEnoughEvents = uint64_t{1} << 20;

  /// Returns what is ready to go, in order. The rest is held.
  [[nodiscard]] std::vector<Joined> add(Batch batch);
  /// Lets go of what is held, which must be something.
  Joined take();
  /// Ingest has saved this, which shows how it will judge others.
  void note_saved(const Batch& batch);

  size_t held_batches() const { return held_.events.size(); }
  size_t held_weight() const { return held_.weight; }

 private:
  bool is_ended_by(const Batch& watermark) const;
  void take_watermark_of(const Batch& packet);
  void hold(Batch batch, uint64_t events);

  Joined held_;
  /// The last watermark that it has let go of, and the highest that it has been given.
  Pulse closed_;
  Pulse most_closed_;
  /// A pulse whose events were saved in time, and whether those had no pixel ids.
  std::optional<Pulse> saved_pulse_;
  bool saved_without_ids_ = false;
};

}  // namespace halvard::source
