#include "pipeline/retention/saved_ages.hpp"

namespace halvard::retention {
namespace {

constexpr Duration kSavingPause = 5s;

}  // namespace

Ages* SavedAges::advance(Pulse published) {
  published_ = published;
  if (ages_) {
    ages_->pass(env_.now() - advanced_at_);
    advanced_at_ = env_.now();
    return &*ages_;
  }
  if (calling_.waiting()) return nullptr;
  calling_ = env_.meta().get_latest(key_, [this](const std::optional<MetaValue>& found) {
    if (found) take(*found);
  });
  return nullptr;
}

void SavedAges::take(const MetaValue& saved) {
  ages_ = decode<Ages>(saved.value).value_or(ages_.value_or(Ages(published_)));
  revision_ = saved.revision;
  advanced_at_ = env_.now();
}

void SavedAges::save() {
  if (!ages_ || calling_.waiting()) return;
  calling_ = env_.meta().swap(key_, revision_, encode(*ages_), [this](const SwapResult& result) {
    if (result.outcome == SwapResult::kSwapped) revision_ = result.current.revision;
    if (result.outcome == SwapResult::kConflict) take(result.current);
    calling_ = env_.after(kSavingPause, [] {});
  });
}

}  // namespace halvard::retention
