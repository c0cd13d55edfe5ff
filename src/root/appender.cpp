#include "root/appender.hpp"

namespace halvard::root {
namespace {

bool has_bins(const Counts& counts) {
  return std::ranges::any_of(counts.histograms,
                             [](const HistogramCounts& one) { return one.binned > 0; });
}

}  // namespace

Appender::Appender(log::Writer& writer, Offset next, FrameSaver& saver, Book saved,
                   const std::vector<Summary>& unsaved)
    : writer_(writer), next_(next), saver_(saver), book_(std::move(saved)) {
  for (const Summary& summary : unsaved) book_.apply(summary.commit());
}

void Appender::append(Commit commit, const CommitBody& body) {
  const Offset at = book_.next;
  if (commit.frame) commit.frame->seq = at.value + 1;
  book_.apply(commit);
  const SummaryHead head{at, book_.published, encode(commit)};
  const bool left_out = commit.frame && std::ranges::any_of(body.counts, has_bins);
  const Bytes carried = left_out ? Bytes() : encode(body);
  writer_.append({.reach = head.published, .wakes = true, .head = encode(head), .body = carried});
  ++next_;
  saver_.add({head, left_out ? encode(body) : carried});
}

}  // namespace halvard::root
