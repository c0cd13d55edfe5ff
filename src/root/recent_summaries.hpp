#pragma once

#include <deque>
#include <functional>

#include "frames/commit.hpp"
#include "frames/summary_stream.hpp"
#include "windows/context.hpp"

namespace halvard::root {

struct Summary {
  /// Throws `Error` if it cannot be read.
  Commit commit() const;

  SummaryHead head;
  Bytes body;
};

/// Follows the summary stream from its end and keeps the last entries, so that a root that takes
/// over has at hand those that are not in the frame stream yet.
class RecentSummaries {
 public:
  static constexpr size_t kKept = 64;

  /// `on_summary` is also called for entries that are read again.
  RecentSummaries(Context& context, std::function<void(const SummaryHead&)> on_summary);

  /// The offset after the newest entry that it has read.
  Offset end() const { return end_; }
  /// The entries from `begin` up to `end`, or nothing until they have been read. Until they are
  /// returned, or `want_none` is called, it keeps more than `kKept` if it must.
  std::optional<std::vector<Summary>> between(Offset begin, Offset end);
  void want_none() { wanted_ = Offset::max(); }

 private:
  void read(std::variant<Offset, Pulse> from);
  void take(const log::Delivery& entry);

  Context& context_;
  std::function<void(const SummaryHead&)> on_summary_;
  std::deque<Summary> kept_;
  /// The offset of the first of `kept_`, once it is known.
  Offset first_ = Offset::max();
  Offset end_;
  Offset wanted_ = Offset::max();
  std::unique_ptr<log::Reader> reader_;
};

}  // namespace halvard::root
