#include "worker/rebuild.hpp"

#include "worker/snapshot.hpp"

namespace halvard::worker {

Rebuild::Rebuild(Workshop& workshop, tree::SumRequest request, Stretch known,
                 std::function<void(Totals)> done)
    : workshop_(workshop),
      request_(std::move(request)),
      known_(std::move(known)),
      done_(std::move(done)) {
  const uint64_t interval = workshop.instrument.barrier_pulses;
  const bool crosses_barrier = request_.end.value / interval > known_.end.value / interval;
  if (crosses_barrier && !request_.histogram) {
    restore(request_.end.value);
  } else {
    replay(std::nullopt);
  }
}

void Rebuild::restore(uint64_t at_most) {
  const std::string name = snapshot_name(workshop_.instrument, request_.set);
  next_ = workshop_.blobs->get(name, at_most, [this](std::optional<blobs::Blob> blob) {
    if (!blob || blob->version <= known_.end.value) return replay(std::nullopt);
    const std::optional<Snapshot> snapshot = decode<Snapshot>(blob->data);
    Totals totals;
    if (!snapshot || snapshot->format > kSnapshotFormat || snapshot->run != request_.run ||
        snapshot->resume.cut.value != blob->version || !totals.add(snapshot->totals)) {
      return restore(blob->version - 1);
    }
    known_.end = snapshot->resume.cut;
    known_.totals = std::move(totals);
    replay(snapshot->resume);
  });
}

void Rebuild::replay(const std::optional<ResumePoint>& resume) {
  context_ = workshop_.open_log();
  assembler_.emplace(
      *context_, request_.set, known_.end, [this] { schedule(); }, resume);
  schedule();
}

void Rebuild::schedule() {
  if (!next_.waiting()) next_ = workshop_.env.after({}, [this] { step(); });
}

void Rebuild::step() {
  if (known_.end >= request_.end) {
    assembler_.reset();
    return std::exchange(done_, {})(std::move(known_.totals));
  }
  const std::optional<WindowInput> input = assembler_->take();
  if (!input) return;
  const std::optional<Counts> counts = workshop_.fold(request_.set.source, *input->settings,
                                                      input->blocks.front(), request_.histogram);
  if (!counts || !known_.totals.add(*counts)) return assembler_.reset();
  known_.end = input->window.end;
  schedule();
}

}  // namespace halvard::worker
