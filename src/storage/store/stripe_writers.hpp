#pragma once

#include "storage/store/journal_writer.hpp"

namespace halvard::store {

/// Writes the stripes that an archiver on the same disk wants into files of their own, which that
/// can take over. So too the large entries of any other stream, which counts as a stripe here.
/// Each has a thread, so that their syncs overlap and a busy one holds up no other. A stripe
/// without pieces has neither thread nor file. All calls are on the process's thread.
class StripeWriters {
 public:
  /// `upkeep` outlives it. The files that are being written take about `open_bytes` at most.
  StripeWriters(JournalUpkeep& upkeep, uint64_t open_bytes, JournalWriter::Finished finished)
      : upkeep_(upkeep), open_bytes_(open_bytes), finished_(std::move(finished)) {}

  /// `last_write` is the id of the store's latest write.
  void note_wanted(const std::string& stripe, uint64_t last_write, Instant now);
  /// Takes the write, unless it belongs in the shared journal. Ids rise, and no write before
  /// `first_unfinished` is under way.
  [[nodiscard]] bool take(Write& write, uint64_t first_unfinished, Instant now);
  /// Call it for each write that has come back.
  void note_finished(const Write& write);
  /// Whether it has an open file, and no write under way.
  bool is_resting(const std::string& stripe) const;
  /// Only while it rests. Its next piece begins another file.
  void close(const std::string& stripe);

 private:
  struct Stripe {
    std::optional<Instant> wanted_at;
    std::unique_ptr<JournalWriter> writer;
    size_t under_way = 0;
    /// None of its writes after this one has gone to the shared journal.
    uint64_t last_shared = 0;
  };

  static bool goes_apart(const Stripe& stripe, const Write& write, uint64_t first_unfinished,
                         Instant now);

  JournalUpkeep& upkeep_;
  uint64_t open_bytes_;
  JournalWriter::Finished finished_;
  std::map<std::string, Stripe> stripes_;
  size_t writers_ = 0;
};

}  // namespace halvard::store
