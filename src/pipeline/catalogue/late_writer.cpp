#include "pipeline/catalogue/late_writer.hpp"

namespace halvard::catalogue {

LateWriter::LateWriter(Editor& editor, std::vector<LateEvents> late, std::function<void()> done)
    : editor_(editor),
      late_(std::make_shared<const std::vector<LateEvents>>(std::move(late))),
      done_(std::move(done)),
      step_(editor.find_newest([this](RunId newest) { write_from(newest); })) {
  for (const LateEvents& one : *late_) earliest_ = std::min(earliest_, one.earliest());
}

void LateWriter::write_from(RunId run) {
  if (run == kNoRun) return std::exchange(done_, {})();
  const auto add = [late = late_](Record& record, bool /*lost*/) {
    bool changed = false;
    for (const LateEvents& one : *late) {
      changed = (record.summary && one.add_to(*record.summary)) || changed;
    }
    return changed;
  };
  step_ = editor_.edit(run, add, [this, run](const Record& record) {
    // A cancelled run has no pulses, and may have been planned for any.
    const std::optional<RunSummary>& its = record.summary;
    const bool last = its && its->plan.begin <= earliest_ && its->plan.end > its->plan.begin;
    write_from(last ? kNoRun : run - 1);
  });
}

}  // namespace halvard::catalogue
