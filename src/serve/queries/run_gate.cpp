#include "serve/queries/run_gate.hpp"

namespace halvard::gateway {
namespace {

/// After this, a run that is at hand counts as not open.
constexpr Duration kOpenNotePatience = 1s;
constexpr Duration kOwnerPatience = 8s;
constexpr size_t kMaxKnownOwners = 65'536;

}  // namespace

Refusal RunGate::as_told(const Refusal& refusal) const {
  const std::optional<View>& view = question_.view;
  const bool is_of_the_past = view && (view->span.kind == Span::Kind::kRange ||
                                       (view->binning && view->span.kind != Span::Kind::kRun));
  const bool tells =
      refusal.status() == Status::kNotFound || refusal.status() == Status::kForbidden;
  if (!question_.scope.is_limited() || !is_of_the_past || !tells) return refusal;
  return {Status::kForbidden, "{}, or a histogram or a run that the sum needs is not to be had",
          Scope::outside_your_runs().what()};
}

std::optional<RunOwner> RunGate::owner_of(RunId id) {
  if (!search_ || search_->run() != id) waiting_since_.reset();
  if (!search_ || search_->run() != id || search_->outdated())
    search_.emplace(runs_.catalogue_.index(), id, 0, runs_.on_news_);
  const catalogue::Search::Found* const found = search_->poll();
  const RunSummary* run = runs_.at_hand(id);
  if (found != nullptr) {
    if (run == nullptr && found->record.summary) run = &*found->record.summary;
    if (run != nullptr) {
      waiting_since_.reset();
      if (runs_.owners_.size() >= kMaxKnownOwners) runs_.owners_.clear();
      if (run->totals_at) runs_.owners_[id] = RunOwner::of(run->plan);
      return RunOwner::of(run->plan, found->record.notes.contains(kOpenNote));
    }
    if (found->lost || (runs_.in_step_ && id < runs_.highest())) return RunOwner();
  }
  if (!waiting_since_) waiting_since_ = runs_.env_.now();
  const Duration waited = runs_.env_.now() - *waiting_since_;
  if (run != nullptr && waited > kOpenNotePatience) return RunOwner::of(run->plan);
  if (waited < kOwnerPatience) return std::nullopt;
  throw Refusal(Status::kUnavailable, "the catalogue does not say whose run {} is", id);
}

std::optional<RunOwner> RunGate::owner_for_scope(RunId id) {
  std::optional<RunOwner> known;
  if (const RunSummary* run = runs_.at_hand(id)) {
    known = RunOwner::of(run->plan);
  } else if (runs_.owners_.contains(id)) {
    known = runs_.owners_.at(id);
  }
  return known && question_.scope.owns(*known) ? known : owner_of(id);
}

bool RunGate::admits(RunId run) {
  const Scope& scope = question_.scope;
  if (!scope.is_limited()) return true;
  const std::optional<RunOwner> owner = owner_for_scope(run);
  if (owner && !(question_.steers ? scope.owns(*owner) : scope.sees(*owner)))
    throw Scope::not_of_yours(run);
  return owner.has_value();
}

bool RunGate::admits(const Extent& extent) {
  if (!question_.scope.is_limited() || extent.empty()) return true;
  if (extent.run != kNoRun) return admits(extent.run);
  if (extent.first_run == kNoRun) throw Scope::outside_your_runs();
  for (RunId id = extent.first_run; id <= extent.last_run; ++id) {
    const std::optional<RunOwner> owner = owner_for_scope(id);
    if (!owner) return false;
    if (!question_.scope.owns(*owner) ||
        (id == extent.first_run && extent.begin < owner->pulses.begin) ||
        (id == extent.last_run && extent.end > owner->pulses.end)) {
      throw Scope::outside_your_runs();
    }
  }
  return true;
}

std::optional<bool> RunGate::sees(RunId run) {
  if (!question_.scope.is_limited()) return true;
  if (run == kNoRun) return false;
  if (const auto known = seen_.find(run); known != seen_.end()) return known->second;
  const std::optional<RunOwner> owner = owner_for_scope(run);
  if (!owner) return std::nullopt;
  return seen_[run] = question_.scope.sees(*owner);
}

}  // namespace halvard::gateway
