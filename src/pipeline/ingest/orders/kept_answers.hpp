#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "formats/commands.hpp"

namespace halvard::ingest {

struct KeptAnswer {
  uint64_t id = 0;
  Pulse at;
  RunId run = kNoRun;
  HistogramId histogram = 0;
  Era era = 0;
  /// The entry whose page ends with it.
  Offset entry;
  MSGPACK_DEFINE(id, at, run, histogram, era, entry)
};

/// The last few kept answers, saved with the order of the newest.
struct AnswerPage {
  /// How many had been kept by then.
  uint64_t count = 0;
  std::vector<KeptAnswer> answers;
  /// The entry whose page ends just before them.
  std::optional<Offset> previous;
  MSGPACK_DEFINE(count, answers, previous)
};

/// The answers to the `lasting` commands that were carried out. They are too many to travel in each
/// entry, so the stream's next writer reads them back. Page n has as many as the highest power of 2
/// that divides n, so few pages have them all.
class KeptAnswers {
 public:
  static constexpr size_t kMaxKept = size_t{1} << 20;
  static constexpr size_t kMaxInAPage = 4096;

  explicit KeptAnswers(std::optional<Offset> newest_page) : missing_(newest_page) {}

  /// The entry whose page is to be read back next. Until there is none, only `restore` may be used.
  std::optional<Offset> missing() const { return missing_; }
  /// An empty page stands for one that is lost.
  void restore(const AnswerPage& page);

  /// As one page, from which a new `KeptAnswers` is restored at once.
  AnswerPage all() const { return {count_, {answers_.begin(), answers_.end()}}; }
  size_t size() const { return answers_.size(); }

  std::optional<CommandReply> find(uint64_t id) const;
  /// Returns what `entry` must hold.
  AnswerPage keep(const CommandReply& reply, Offset entry);

 private:
  std::deque<KeptAnswer> answers_;
  uint64_t count_ = 0;
  std::optional<Offset> missing_;
};

}  // namespace halvard::ingest
