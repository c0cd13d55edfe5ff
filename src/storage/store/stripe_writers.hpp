#pragma once

#include "storage/store/journal_writer.hpp"

namespace halvard::store {

/// Writes the stripes that an archiver on the same disk wants into files of their own, which that
/// can take over. Each has a thread, so that their syncs overlap and a busy one holds up no other.
/// A stripe without pieces has neither thread nor file. All calls are on the process's thread.
class StripeWriters {
 public:
  /// `upkeep` outlives it. The files that are being written take about `open_bytes` at most.
  StripeWriters(JournalUpkeep& upkeep, uint64_t open_bytes, JournalWriter::Finished finished)
      : upkeep_(upkeep), open_bytes_(open_bytes), finished_(std::move(finished)) {}

  void note_wanted(const std::string& stripe, Instant now) { stripes_[stripe].wanted_at = now; }
  bool is_wanted(const std::string& stripe, Instant now) const;
  void submit(Write write);
  /// Call it for each write that has come back.
  void note_finished(const std::string& stripe) { --stripes_.at(stripe).under_way; }
  /// Whether it has an open file, and no write under way.
  bool is_resting(const std::string& stripe) const;
  /// Only while it rests. Its next piece begins another file.
  void close(const std::string& stripe);

 private:
  struct Stripe {
    Instant wanted_at;
    std::unique_ptr<JournalWriter> writer;
    size_t under_way = 0;
  };

  JournalUpkeep& upkeep_;
  uint64_t open_bytes_;
  JournalWriter::Finished finished_;
  std::map<std::string, Stripe> stripes_;
  size_t writers_ = 0;
};

}  // namespace halvard::store
