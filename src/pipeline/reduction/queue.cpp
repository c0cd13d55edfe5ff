#include "pipeline/reduction/queue.hpp"

#include "pipeline/catalogue/reductions.hpp"

namespace halvard::reduction {
namespace {

/// Each note of progress is an entry that is kept for good, so they grow rarer as time passes.
constexpr Duration kLeastNotePause = 500ms;
constexpr int kNotePausePart = 16;

}  // namespace

Queue::Queue(Env& env, log::Client& log, const log::Roster& roster, const Instrument& instrument,
             catalogue::Editor& editor)
    : env_(env),
      roster_(roster),
      instrument_(instrument),
      editor_(editor),
      catalogue_(log, instrument, [this] { look(); }) {}

void Queue::look() {
  const std::vector<RunId>& runs = catalogue_.index().last().reducing;
  if (std::ranges::count(runs, run_) == 0) leave();
  if (runs.empty()) return;
  const RunId run = run_ != kNoRun ? run_ : runs.front();
  if (search_ && search_->run() == run && search_->poll() == nullptr) return;
  if (!search_ || search_->run() != run || search_->outdated())
    search_.emplace(catalogue_.index(), run, 0, [this] { look(); });
  const catalogue::Search::Found* const found = search_->poll();
  if (found == nullptr) return;
  const std::vector<Reduction>& all = found->record.reductions;
  const auto next = std::ranges::find_if(all, &Reduction::is_pending);
  if (next != all.end() && next->spec.id == id_) return;
  leave();
  run_ = run;
  if (next != all.end()) return begin(*next, found->record.late);
  if (found->lost) step_ = editor_.drop_lost_reductions(run);
}

void Queue::begin(const Reduction& reduction, const LatePart& late) {
  id_ = reduction.spec.id;
  began_at_ = env_.now();
  call_ = std::make_unique<Call>(env_, roster_, instrument_,
                                 Request{instrument_.name, std::nullopt, reduction.order_at, late},
                                 std::bind_front(&Queue::save, this));
  note_progress();
}

void Queue::note_progress() {
  step_ = env_.after(kLeastNotePause + (env_.now() - began_at_) / kNotePausePart, [this] {
    const auto raise = [id = id_, events = call_->events()](catalogue::Record& record,
                                                            bool /*lost*/) {
      return catalogue::note_progress(record, id, events);
    };
    step_ = editor_.edit(run_, raise, [this](const auto& /*saved*/) { note_progress(); });
  });
}

void Queue::save(Outcome outcome) {
  const auto conclude = [id = id_, events = outcome.events, failure = outcome.failure,
                         unit = outcome.axis_unit](catalogue::Record& record, Offset at) {
    return catalogue::conclude(record, id, events, failure, at, unit);
  };
  step_ = editor_.attach(run_, conclude, std::move(outcome.result), [](const auto& /*saved*/) {});
  call_.reset();
}

void Queue::leave() {
  run_ = kNoRun;
  id_ = 0;
  call_.reset();
  step_.cancel();
}

void Queue::add_to(Report& report) const {
  report.metrics.try_emplace("reduction_stalled_seconds", 0);
  if (call_) call_->add_to(report, fmt::format("a reduction of run {}", run_));
}

}  // namespace halvard::reduction
