#include "root/recent_summaries.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"

namespace halvard::root {

Commit Summary::commit() const {
  std::optional<Commit> decoded = decode<Commit>(head.commit);
  if (!decoded || decoded->format > kCommitFormat) {
    throw Error("the summary of frame {} is malformed, or from a newer release", head.at + 1);
  }
  return std::move(*decoded);
}

RecentSummaries::RecentSummaries(Context& context,
                                 std::function<void(const SummaryHead&)> on_summary)
    : context_(context), on_summary_(std::move(on_summary)) {
  read(Pulse::max());
}

void RecentSummaries::read(std::variant<Offset, Pulse> from) {
  reader_ = context_.log->read({summary_stream(context_.instrument), from, {.whole = true}},
                               [this](const log::Delivery& entry) { take(entry); });
}

void RecentSummaries::take(const log::Delivery& entry) {
  const std::optional<SummaryHead> head = decode<SummaryHead>(entry.head);
  if (!head) {
    spdlog::error("entry {} of {} is malformed", entry.offset, summary_stream(context_.instrument));
    return reader_.reset();
  }
  if (kept_.empty()) first_ = entry.offset;
  kept_.push_back({*head, Bytes::join(entry.parts)});
  end_ = std::max(end_, entry.offset + 1);
  for (; kept_.size() > kKept && first_ < wanted_; ++first_) kept_.pop_front();
  on_summary_(*head);
}

std::optional<std::vector<Summary>> RecentSummaries::between(Offset begin, Offset end) {
  if (begin == end) return std::vector<Summary>();
  wanted_ = begin;
  if (begin < first_) {
    kept_.clear();
    first_ = begin;
    read(begin);
  }
  if (first_ + kept_.size() < end) return std::nullopt;
  want_none();
  return std::vector(kept_.begin() + static_cast<ptrdiff_t>(begin - first_),
                     kept_.begin() + static_cast<ptrdiff_t>(end - first_));
}

}  // namespace halvard::root
