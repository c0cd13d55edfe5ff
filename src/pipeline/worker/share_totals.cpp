#include "pipeline/worker/share_totals.hpp"

#include <ranges>

#include "base/check.hpp"
#include "pipeline/worker/snapshot.hpp"

namespace halvard::worker {

ShareTotals::ShareTotals(WorkerContext& worker_context, ShareSet share, Duration stagger)
    : worker_context_(worker_context),
      share_(std::move(share)),
      stagger_(stagger),
      saved_at_(worker_context.env.now()) {}

void ShareTotals::add(const Task& task, const Counts& delta, Instant came_at) {
  if (task.begin < known_.end) return;
  if (task.run != run_) begin_run(task);
  if (run_ == kNoRun) {
    known_.end = task.end;
    saved_at_ = worker_context_.env.now();
    return;
  }
  if (task.begin > known_.end) skip_to(task.begin);
  HALVARD_CHECK(known_.totals.add(delta));
  known_.end = task.end;
  if (task.barrier && !rebuilding() && worker_context_.instrument.snapshots) {
    snapshot(*task.barrier, came_at + stagger_);
  }
}

void ShareTotals::begin_run(const Task& task) {
  if (run_ != kNoRun) {
    ended_.push_back(pack());
    forget_ended();
  }
  calming_.cancel();
  rebuild_.reset();
  run_ = task.run;
  saved_events_.reset();
  known_ = {task.run_begin, task.run_begin};
}

void ShareTotals::forget_ended() {
  size_t kept = 0;
  size_t bytes = 0;
  for (const Kept& ended : ended_ | std::views::reverse) {
    for (const HistogramCounts& histogram : ended.totals.histograms) bytes += histogram.bins.size();
    const bool awaited = ended.run > audited_ && kept < kMaxEndedRuns && bytes <= kMaxEndedBytes;
    if (kept >= kLastEndedRuns && !awaited) break;
    ++kept;
  }
  ended_.erase(ended_.begin(), ended_.end() - static_cast<ptrdiff_t>(kept));
}

// Gaps come from trouble, and many rebuilds at once would feed it with handshakes and old reads.
// So a rebuild waits for a calm spell. The worker whose snapshots are oldest waits least.
void ShareTotals::skip_to(Pulse begin) {
  rebuild_.reset();
  known_.skip_to(begin);
  const Duration calm = barrier_period(worker_context_.instrument) - stagger_;
  calming_ = worker_context_.env.after(calm, [this] { rebuild(); });
}

void ShareTotals::rebuild() {
  rebuild_ = std::make_unique<Rebuild>(worker_context_, tree::SumRequest{share_, run_}, known_,
                                       [this](bool /*whole*/) { rebuild_.reset(); });
}

void ShareTotals::snapshot(const ResumePoint& barrier, Instant due) {
  if (saving_.waiting()) return;
  Env& env = worker_context_.env;
  const uint64_t events = known_.totals.tallies().saved;
  // Share 0 carries the source's pulses too.
  if (share_.shares.front() != Share{0} && saved_events_ == events &&
      ++barriers_since_ < kBarriersIfUnchanged) {
    saved_at_ = env.now();
    return;
  }
  auto data = std::make_shared<Bytes>();
  auto put = [this, data, &env, events, run = run_, version = barrier.cut.value] {
    saving_ = worker_context_.blobs->put(snapshot_name(worker_context_.instrument, share_),
                                         {version, *data}, [this, &env, events, run](bool saved) {
                                           if (!saved) return;
                                           saved_at_ = env.now();
                                           ++snapshots_;
                                           if (run == run_) saved_events_ = events;
                                           barriers_since_ = 0;
                                         });
  };
  auto encode_it = [data, barrier, run = run_, totals = std::make_shared<Totals>(known_.totals)] {
    *data = encode(Snapshot{.run = run, .resume = barrier, .totals = totals->to_counts()});
  };
  saving_ = env.after(std::max(due - env.now(), Duration{}),
                      [this, &env, encode_it, put] { saving_ = env.offload(encode_it, put); });
}

std::optional<Kept> ShareTotals::find(const tree::SumRequest& request) {
  audited_ = request.run;
  if (request.run == run_ && known_.end <= request.end) return pack();
  for (const Kept& ended : ended_) {
    if (ended.run == request.run && ended.end <= request.end) return ended;
  }
  return std::nullopt;
}

}  // namespace halvard::worker
