#include "pipeline/catalogue/deletion_notes.hpp"

#include <nlohmann/json.hpp>

#include "pipeline/catalogue/export_note.hpp"
#include "runtime/wall_clock_uses.hpp"

namespace halvard::catalogue {
namespace {

/// The command usually writes the note itself within this time.
constexpr Duration kPassRest = 3s;

/// Only a run's pulses tell it from an undone one with its number. `begun` has them until its
/// record does.
bool lacks_note(const Record& record, const std::optional<RunPlan>& begun,
                const archive::Deletion& deletion) {
  const std::optional<RunPlan> plan = record.summary ? record.summary->plan : begun;
  return plan && !record.notes.contains(kDeletedNote) &&
         deletion.is_of(plan->id, {plan->begin, plan->end.value_or(Pulse::max())});
}

}  // namespace

void DeletionNotes::take(const std::vector<archive::Deletion>& deletions) {
  open_.clear();
  auto settled = std::exchange(settled_, {});
  for (const archive::Deletion& one : deletions) {
    if (one.run != kNoRun && !settled_.insert(settled.extract(one.key())).inserted)
      open_.push_back({one.run, std::make_shared<archive::Deletion>(one)});
    if (!one.summary) continue;
    const auto summary = std::make_shared<archive::Deletion>(one);
    for (const auto [begin, end] : log::without(one.summary->runs, settled_in_summaries_)) {
      for (Offset run = begin; run < end; ++run)
        open_.push_back({static_cast<RunId>(run.value), summary});
    }
  }
  rest();
}

void DeletionNotes::rest() {
  step_.cancel();
  editor_.reset();
  search_.reset();
  catching_up_.reset();
  reader_.reset();
  if (open_.empty()) {
    begun_runs_ = {};
    pass_due_.reset();
    return;
  }
  if (!pass_due_) pass_due_ = env_.now() + kPassRest;
  step_ = env_.after(std::max(*pass_due_ - env_.now(), Duration()), [this] { begin_pass(); });
}

void DeletionNotes::begin_pass() {
  next_ = open_.begin();
  reader_.emplace(log_, instrument_, [] {});
  catching_up_ = reader_->catch_up([this] { step_ = env_.after({}, [this] { advance(); }); });
}

void DeletionNotes::advance() {
  if (next_ == open_.end()) {
    pass_due_.reset();
    return rest();
  }
  if (!search_) search_.emplace(reader_->index(), next_->run, 0, [this] { advance(); });
  const Search::Found* const found = search_->poll();
  if (found == nullptr) return;
  // A run whose first events are deleted may not have finished yet.
  const Record& record = found->record;
  const bool settled = found->lost || record.summary || record.notes.contains(kDeletedNote);
  if (!settled && !begun_runs_) begun_runs_ = follow_runs_();
  const std::optional<RunPlan> begun = settled ? std::nullopt : begun_runs_(next_->run);
  const bool lacks = lacks_note(record, begun, *next_->deletion);
  search_.reset();
  lacks ? write(begun) : go_on(settled);
}

void DeletionNotes::write(const std::optional<RunPlan>& begun) {
  const nlohmann::json note{{"by", next_->deletion->by}, {"time_ns", label_ns(env_)}};
  const auto add = [deletion = *next_->deletion, begun, note](Record& record, bool /*lost*/) {
    if (!lacks_note(record, begun, deletion)) return false;
    nlohmann::json own = note;
    if (!record.exported) own[kBeforeFile] = true;
    record.notes.emplace(kDeletedNote, text_of_note(own));
    return true;
  };
  if (!editor_) editor_.emplace(env_, log_, instrument_);
  // The log nodes must hear of the commit before the editor goes, or readers would wait for them.
  step_ = editor_->edit(next_->run, add, [this](const Record& /*saved*/) {
    catching_up_ = reader_->catch_up([this] { go_on(true); });
  });
}

void DeletionNotes::go_on(bool settled) {
  if (settled && next_->deletion->summary) {
    log::insert(settled_in_summaries_, Offset{next_->run});
  } else if (settled) {
    settled_.insert(next_->deletion->key());
  }
  next_ = settled ? open_.erase(next_) : std::next(next_);
  step_ = env_.after({}, [this] { advance(); });
}

}  // namespace halvard::catalogue
