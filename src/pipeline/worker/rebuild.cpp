#include "pipeline/worker/rebuild.hpp"

#include "base/check.hpp"
#include "pipeline/worker/snapshot.hpp"

namespace halvard::worker {

Rebuild::Rebuild(WorkerContext& worker_context, tree::SumRequest request, PartialTotals& known,
                 std::function<void(bool)> done)
    : worker_context_(worker_context),
      id_(++worker_context.last_replay),
      request_(std::move(request)),
      known_(known),
      done_(std::move(done)) {
  const uint64_t interval = worker_context.instrument.barrier_pulses;
  const Gap& first = known.gaps.front();
  const bool barrier_in_first =
      first.begin == known.begin && first.end.value / interval > first.begin.value / interval;
  if (barrier_in_first || known.missing_pulses() > interval) {
    restore(known.end.value);
  } else {
    replay();
  }
}

Rebuild::~Rebuild() {
  if (worker_context_.replays.erase(id_) > 0 && worker_context_.node)
    worker_context_.node->send(EndReplay{id_});
}

void Rebuild::restore(uint64_t at_most) {
  const std::string name = snapshot_name(worker_context_.instrument, request_.set);
  restoring_ = worker_context_.blobs->get(name, at_most, [this](std::optional<blobs::Blob> blob) {
    if (!blob || blob->version <= known_.gaps.front().begin.value) return replay();
    const std::optional<Snapshot> snapshot = decode<Snapshot>(blob->data);
    Totals saved;
    if (!snapshot || snapshot->format > kSnapshotFormat || snapshot->run != request_.run ||
        snapshot->resume.cut.value != blob->version || !saved.add(snapshot->totals)) {
      return restore(blob->version - 1);
    }
    start_from(snapshot->resume, std::move(saved));
    known_.gaps.empty() ? std::exchange(done_, {})(true) : replay();
  });
}

// A sum hides its parts, so a snapshot adds to what is known only if all of that is after its cut.
// Otherwise it can only take its place.
void Rebuild::start_from(const ResumePoint& barrier, Totals saved) {
  const Gap& first = known_.gaps.front();
  if (first.begin == known_.begin && barrier.cut <= first.end) {
    HALVARD_CHECK(known_.totals.add(saved.to_counts()));
    fill_first(known_.gaps, barrier.cut);
  } else if (const Pulse end = known_.end; end - barrier.cut < known_.missing_pulses()) {
    known_ = {known_.begin, barrier.cut, std::move(saved)};
    known_.skip_to(end);
  }
  resume_ = barrier;
}

void Rebuild::replay() {
  worker_context_.replays[id_] = this;
  ask();
}

void Rebuild::ask() {
  if (worker_context_.node)
    worker_context_.node->send(Replay{id_, request_.set, known_.gaps, resume_});
}

bool Rebuild::take(ReplayTask task) {
  const Gap& first = known_.gaps.front();
  if (task.begin != first.begin || task.end <= task.begin || task.end > first.end) return false;
  if (task.settings) settings_ = std::move(*task.settings);
  if (task.part == 0) earlier_.reset();
  if (task.part != 0 && task.part != next_part_) return false;
  std::optional<Counts> counts =
      add_part(std::exchange(earlier_, {}),
               worker_context_.fold(request_.set.source, settings_, task.blocks));
  next_part_ = counts && task.more ? task.part + 1 : 0;
  if (!counts) return false;
  if (task.more) {
    earlier_ = std::move(counts);
    return true;
  }
  HALVARD_CHECK(known_.totals.add(*counts));
  fill_first(known_.gaps, task.end);
  if (known_.gaps.empty()) std::exchange(done_, {})(true);
  return true;
}

}  // namespace halvard::worker
