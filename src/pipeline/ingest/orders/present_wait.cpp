#include "pipeline/ingest/orders/present_wait.hpp"

#include "pipeline/ingest/orders/planning.hpp"

namespace halvard::ingest {

bool goes_by_present(const Command& command, const StreamState& state) {
  using enum Command::Kind;
  if (!state.timing || !state.session.declares_late || command.at || command.follows_frames)
    return false;
  if (command.kind == kStartRun) return true;
  return !state.timing->runs.empty() && (changes_settings(command) || command.kind == kStopRun ||
                                         command.kind == kPauseRun || command.kind == kResumeRun);
}

PresentWait::Verdict PresentWait::judge(const Command& command, const StreamState& state) {
  const auto [entry, is_new] = waiting_.try_emplace(command.id);
  Waiting& order = entry->second;
  if (is_new) order = {ask(), env_.now() + kLongest, env_.after(kLongest, outlet_.on_overdue)};
  const bool is_known = answered_ >= order.question;
  // Whoever changes settings expects to find them in force, and may go on to edit them.
  const bool is_due = !changes_settings(command) || state.closed >= state.timing->present;
  if ((!is_known || !is_due) && state.session.ended.empty() && env_.now() < order.until)
    return Verdict::kWaits;
  if (!is_known) owed_ = std::max(owed_, order.question);
  return is_known ? Verdict::kKnown : Verdict::kUnknown;
}

void PresentWait::ask_again(const TimingState& state) {
  if (!waiting_.empty() || !state.not_before.empty()) ask();
}

uint64_t PresentWait::ask() {
  if (asked_ == 0) asked_ = answered_ = env_.random() / 2;
  outlet_.ask({++asked_});
  return asked_;
}

bool PresentWait::hear(const Present& answer) {
  if (answer.question <= answered_ || answer.question > asked_) return false;
  answered_ = answer.question;
  return answered_ >= owed_;
}

}  // namespace halvard::ingest
