#include "pipeline/root/appender.hpp"

namespace halvard::root {
namespace {

bool has_bins(const Counts& counts) {
  return std::ranges::any_of(counts.histograms,
                             [](const HistogramCounts& one) { return one.binned > 0; });
}

}  // namespace

void Appender::append(Commit commit, const CommitBody& body) {
  const Offset at = frame_state_.next;
  if (commit.frame) commit.frame->seq = at.value + 1;
  frame_state_.apply(commit);
  const SummaryHead head{at, frame_state_.published, encode(commit)};
  const bool left_out = commit.frame && std::ranges::any_of(body.counts, has_bins);
  const Bytes carried = left_out ? Bytes() : encode(body);
  writer_.append({.reach = head.published, .wakes = true, .head = encode(head), .body = carried});
  ++next_;
  saver_.add({head, left_out ? encode(body) : carried});
  on_step_();
}

void Appender::on_committed(Offset end) {
  published_ = frame_state_.next - (next_ - end);
  saver_.on_published(published_);
  on_step_();
}

}  // namespace halvard::root
