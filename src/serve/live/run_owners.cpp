#include "serve/live/run_owners.hpp"

namespace halvard::gateway {
namespace {

/// Whether a run is open is asked again after the first, and is not gone by after the second.
constexpr Duration kOwnerRefresh = 1s;
constexpr Duration kOwnerLasts = 3s;
constexpr Duration kOwnerRetry = 250ms;
/// More than the frames in memory can have.
constexpr size_t kMaxOwners = 8192;

}  // namespace

RunOwners::Known& RunOwners::known(RunId run) {
  if (known_.size() >= kMaxOwners && !known_.contains(run)) {
    std::erase_if(known_, [](const auto& one) {
      return !one.second.asking && !one.second.resting.waiting();
    });
  }
  return known_[run];
}

void RunOwners::note(const RunPlan& plan) {
  std::optional<RunOwner>& owner = known(plan.id).owner;
  owner = RunOwner::of(plan, owner && owner->is_open);
}

const RunOwner* RunOwners::find(const Scope& scope, RunId run) {
  Known& its = known(run);
  if (its.owner && scope.owns(*its.owner)) return &*its.owner;
  const Duration age = its.told_at ? env_.now() - *its.told_at : kOwnerLasts;
  if (age >= kOwnerRefresh && !its.asking && !its.resting.waiting()) {
    its.asking = ask_({.run = run, .stale = true, .requested = true, .only_owner = true},
                      [this, &its](const Answer& answer) { take(its, answer); });
  }
  return its.owner && age < kOwnerLasts ? &*its.owner : nullptr;
}

std::optional<bool> RunOwners::sees(const Scope& scope, RunId run) {
  if (!scope.is_limited() || run == kNoRun) return !scope.is_limited();
  const RunOwner* const owner = find(scope, run);
  return owner != nullptr ? std::optional(scope.sees(*owner)) : std::nullopt;
}

void RunOwners::take(Known& known, const Answer& answer) {
  if (answer.owner) {
    known.owner = answer.owner;
    known.told_at = env_.now();
    if (!telling_.waiting()) telling_ = env_.after({}, [this] { tell(); });
  } else {
    known.resting =
        env_.after(kOwnerRetry, [this] { telling_ = env_.after({}, [this] { tell(); }); });
  }
  known.asking.reset();
}

void RunOwners::tell() {
  for (const auto& [id, attempt] : std::map(attempts_)) {
    if (attempts_.contains(id) && attempt()) attempts_.erase(id);
  }
  on_news_();
}

std::shared_ptr<void> RunOwners::until(std::function<bool()> attempt) {
  if (attempt()) return nullptr;
  attempts_[++attempts_begun_] = std::move(attempt);
  return {this, [this, id = attempts_begun_](void* /*self*/) { attempts_.erase(id); }};
}

}  // namespace halvard::gateway
