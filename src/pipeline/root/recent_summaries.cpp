#include "pipeline/root/recent_summaries.hpp"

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
  for (; kept_.size() > kKept; ++first_) kept_.pop_front();
  on_summary_(*head);
}

const Summary* RecentSummaries::find(Offset at) const {
  const auto found =
      std::ranges::lower_bound(kept_, at, {}, [](const Summary& one) { return one.head.at; });
  return found != kept_.end() && found->head.at == at ? &*found : nullptr;
}

void RecentSummaries::read_back_to(Offset offset) {
  if (offset >= first_) return;
  kept_.clear();
  first_ = offset;
  read(offset);
}

}  // namespace halvard::root
