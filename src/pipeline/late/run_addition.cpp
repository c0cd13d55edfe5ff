#include "pipeline/late/run_addition.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "runtime/durations.hpp"

namespace halvard::late {

RunAddition::RunAddition(Means means, RunId run, std::vector<SavedBatch> batches,
                         std::function<void()> done)
    : means_(std::move(means)), id_(run), batches_(std::move(batches)), done_(std::move(done)) {
  read_record();
}

void RunAddition::read_record() {
  step_ = means_.editor.edit(
      id_, [](const auto&... /*record*/) { return false; },
      std::bind_front(&RunAddition::on_record, this));
}

void RunAddition::on_record(const catalogue::Record& record) {
  const auto unretired = means_.frame_state.runs.find(id_);
  if (unretired != means_.frame_state.runs.end()) {
    run_ = unretired->second;
  } else if (record.summary) {
    run_ = *record.summary;
  } else {
    spdlog::error("late events of run {} cannot be counted, since its record is lost", id_);
    batches_.clear();
  }
  part_ = record.late;
  std::erase_if(batches_, [this](const SavedBatch& batch) { return !lacks(part_, run_, batch); });
  batches_.empty() ? std::exchange(done_, {})() : judge_liveness(0);
}

void RunAddition::judge_liveness(SourceIndex first) {
  for (SourceIndex source = first; source < means_.context.instrument.sources.size(); ++source) {
    PulseRange pulses{Pulse::max(), {}};
    for (const SavedBatch& batch : batches_) {
      if (batch.source == source)
        pulses = {std::min(pulses.begin, batch.pulse), std::max(pulses.end, batch.pulse + 1)};
    }
    if (pulses.empty()) continue;
    PulseRanges listed = run_.lost.contains(source) ? run_.lost.at(source) : PulseRanges();
    const auto gaps = std::ranges::equal_range(run_.gaps, source, {}, &RunGap::source);
    for (const RunGap& gap : gaps) add_range(listed, gap.pulses);
    // A run lists no gaps of a source that was added after it.
    if (source >= means_.context.instrument.under(run_.makeup.value_or(0)).counted_sources())
      add_range(listed, pulses);
    mark_not_live(source, listed);
    if (std::ssize(gaps) >= kMaxListedGaps) return read_gaps(source, pulses);
  }
  read_bins();
}

// The source's own records of those pulses may have been deleted, but frames never are.
void RunAddition::read_gaps(SourceIndex source, PulseRange pulses) {
  const auto unknown = std::make_shared<PulseRange>(pulses);
  const auto found = std::make_shared<PulseRanges>();
  const auto finish = [=, this] {
    add_range(*found, *unknown);
    mark_not_live(source, *found);
    judge_liveness(source + 1);
  };
  const auto on_entry = [=, this](const log::Delivery& entry) {
    const std::optional<Commit> commit = decode<Commit>(entry.head);
    if (step_.waiting() || !commit || !commit->frame || commit->provisional) return;
    const Frame& frame = *commit->frame;
    if (std::ranges::count(frame.unheard, source) > 0) return;
    if (const auto own = frame.gaps.find(source); own != frame.gaps.end()) {
      for (const PulseRange& range : own->second.not_live) add_range(*found, range);
    }
    unknown->begin = std::max(unknown->begin, frame.window.end);
    if (unknown->empty()) step_ = means_.context.env.after({}, finish);
  };
  const auto on_gone = [=, this](const std::string& /*sentence*/) {
    step_ = means_.context.env.after({}, finish);
  };
  reader_ = means_.context.log->read({.stream = means_.context.instrument.frame_stream(),
                                      .from = pulses.begin,
                                      .on_gone = on_gone,
                                      .background = true},
                                     on_entry);
}

void RunAddition::mark_not_live(SourceIndex source, const PulseRanges& pulses) {
  for (SavedBatch& batch : batches_) {
    if (batch.source == source && contains(pulses, batch.pulse)) batch.not_live = true;
  }
}

void RunAddition::read_bins() {
  if (!part_.at) return fold(encode(Counts()));
  const auto on_gone = [this](const std::string& sentence) {
    spdlog::error("late events of run {} cannot be added to its earlier ones. {}", id_, sentence);
    step_ = means_.context.env.after({}, done_);
  };
  reader_ = means_.context.log->read(
      {.stream = means_.context.instrument.catalogue_stream(),
       .from = *part_.at,
       .slice = {.whole = true},
       .on_gone = on_gone,
       .background = true},
      [this](const log::Delivery& entry) { fold(Bytes::join(entry.parts)); });
}

void RunAddition::fold(Bytes earlier) {
  struct Folded {
    LatePart part;
    Bytes bins;
    std::string failure;
  };
  const auto folded = std::make_shared<Folded>(Folded{part_, std::move(earlier)});
  const auto work = [folded, tables = means_.tables, run = run_, batches = batches_] {
    try {
      std::optional<Counts> bins = decode<Counts>(folded->bins);
      if (!bins) throw Error("its earlier bins are malformed");
      add_batches(tables->tables, run, batches, folded->part, *bins);
      folded->bins = encode(*bins);
    } catch (const Error& error) {
      folded->failure = fmt::format("run {}: {}", run.plan.id, error.what());
    }
  };
  step_ = means_.context.env.offload(work, [this, folded] {
    failure_ = folded->failure;
    step_ = failure_.empty()
                ? means_.editor.replace_late(id_, folded->part, folded->bins,
                                             std::bind_front(&RunAddition::on_record, this))
                : means_.context.env.after(root::kLongestWait, [this] { read_record(); });
  });
  reader_.reset();
}

}  // namespace halvard::late
