#include "pipeline/root/appender.hpp"

#include "base/check.hpp"
#include "runtime/wall_clock_uses.hpp"

namespace halvard::root {
namespace {

/// With this much unsaved the root's port may be full, so gateways are sent nothing early.
constexpr size_t kSavingComesFirstBytes = size_t{24} << 20;

bool has_bins(const Counts& counts) {
  return std::ranges::any_of(counts.histograms,
                             [](const HistogramCounts& one) { return one.binned > 0; });
}

}  // namespace

uint64_t next_leap(Env& env, const FrameState& frame_state) {
  const uint64_t clock_us = floor_across_restores(env);
  if (clock_us >= frame_state.number()) return clock_us - frame_state.next.value;
  // Some clock is or was wrong, so only chance can keep two histories apart.
  return frame_state.leap + env.random() % (uint64_t{1} << 32);
}

void Appender::append(Commit commit, const CommitBody& body) {
  const Offset at = frame_state_.next;
  if (commit.frame) commit.frame->seq = at.value + 1;
  commit.late_due = commit.frame.has_value();
  commit.leap = leap_;
  if (frame_state_.leap != leap_) commit.earlier_leap = frame_state_.leap;
  if (frame_state_.settings.revision.version == 0) commit.sensors_known = true;
  frame_state_.apply(commit);
  // Each commit takes one place in both streams, which is how their offsets are matched.
  HALVARD_CHECK(frame_state_.next == at + 1);
  const SummaryHead head{at, frame_state_.published, encode(commit)};
  const bool left_out = commit.frame && std::ranges::any_of(body.counts, has_bins);
  const Bytes carried = left_out ? Bytes() : encode(body);
  writer_.append({.reach = head.published, .wakes = true, .head = encode(head), .body = carried});
  ++next_;
  const Bytes whole = left_out ? encode(body) : carried;
  if (commit.frame && saver_.bytes() < kSavingComesFirstBytes) early_.send({head, whole});
  saver_.add({head, whole});
  on_step_();
}

void Appender::on_committed(Offset end) {
  // Only what was appended is published, and nothing is ever taken back.
  HALVARD_CHECK(end <= next_ && published_ + (next_ - end) <= frame_state_.next);
  published_ = frame_state_.next - (next_ - end);
  saver_.on_published(published_);
  on_step_();
}

}  // namespace halvard::root
