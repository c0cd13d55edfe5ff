#pragma once

#include <deque>
#include <functional>

#include "formats/frame_commit.hpp"
#include "formats/summary_stream.hpp"
#include "pipeline/windows/context.hpp"

namespace halvard::root {

struct Summary {
  /// Throws `Error` if it cannot be read.
  Commit commit() const;

  SummaryHead head;
  Bytes body;
};

/// Follows the summary stream from its end and keeps the last entries, so that a root can add
/// them to the frame stream's frame state once that has come near.
class RecentSummaries {
 public:
  static constexpr size_t kKept = 64;

  /// `on_summary` is also called for entries that are read again.
  RecentSummaries(Context& context, std::function<void(const SummaryHead&)> on_summary);

  /// The offset after the newest entry that it has read.
  Offset end() const { return end_; }
  /// The summary of the frame stream's entry `at`, or null if it is not kept.
  const Summary* find(Offset at) const;
  /// Reads again from this entry of the summary stream, unless it is kept.
  void read_back_to(Offset offset);

 private:
  void read(std::variant<Offset, Pulse> from);
  void take(const log::Delivery& entry);

  Context& context_;
  std::function<void(const SummaryHead&)> on_summary_;
  std::deque<Summary> kept_;
  /// The offset of the first of `kept_`, once it is known.
  Offset first_ = Offset::max();
  Offset end_;
  std::unique_ptr<log::Reader> reader_;
};

}  // namespace halvard::root
