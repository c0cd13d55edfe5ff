#include "serve/api/scope.hpp"

#include "formats/proposals.hpp"

namespace halvard::gateway {

RunOwner RunOwner::of(const RunPlan& plan, bool is_open) {
  return {proposals_in(plan.fields), is_open, {plan.begin, plan.end.value_or(Pulse::max())}};
}

Scope Scope::everything() {
  Scope all;
  all.is_limited_ = false;
  return all;
}

bool Scope::owns(const RunOwner& run) const {
  return !is_limited_ || share_a_proposal(run.proposals, proposals_);
}

std::string Scope::key() const {
  return is_limited_ ? fmt::format("\nfor {}", fmt::join(proposals_, "\n")) : "";
}

void Scope::confine(Command& command) const {
  using enum Command::Kind;
  if (!is_limited_) return;
  if (proposals_.empty()) throw Refusal(Status::kForbidden, "you are in no proposal");
  command.proposals = proposals_;
  switch (command.kind) {
    case kStartRun:
      if (proposals_.size() == 1)
        command.fields.try_emplace(kProposalField, RunField{.texts = proposals_});
      if (const std::vector<std::string> named = proposals_in(command.fields);
          !named.empty() && std::ranges::all_of(named, [this](const std::string& one) {
            return std::ranges::count(proposals_, one) > 0;
          })) {
        return;
      }
      throw Refusal(Status::kForbidden, "the run's field '{}' must be one of yours: {}",
                    kProposalField, fmt::join(proposals_, ", "));
    case kStopRun:
    case kPauseRun:
    case kResumeRun:
      return;
    case kSetHistogram:
    case kRemoveHistogram:
    case kSetMask:
    case kSetVetoMask:
    case kSetDescription:
      if (!command.at) return;
      throw Refusal(Status::kForbidden,
                    "a token with proposals cannot plan a change for a later pulse, which may be "
                    "in another's run; leave 'at' out");
    default:
      throw Refusal(Status::kForbidden, "a token with proposals cannot give this command");
  }
}

Refusal Scope::not_of_yours(RunId run) {
  return {Status::kForbidden, "run {} {}", run, kNotOfYourProposals};
}

Refusal Scope::outside_your_runs() {
  return {Status::kForbidden, "some of these pulses are not in a run of your proposals"};
}

}  // namespace halvard::gateway
