#include "serve/live/shared_views.hpp"

#include "serve/api/limits.hpp"

namespace halvard::gateway {

Answer SharedViews::admit(Answer answer) {
  ++painted_;
  if (*picture_bytes_ + answer.body.size() > kMaxPictureBytes) {
    answer.status = Status::kUnavailable;
    answer.body = Bytes::copy_of(std::string_view("this gateway holds as many pictures as it may"));
    return answer;
  }
  *picture_bytes_ += answer.body.size();
  const auto release = [held = picture_bytes_, body = answer.body](const void* /*data*/) {
    *held -= body.size();
  };
  answer.body = Bytes(std::shared_ptr<const void>(answer.body.data(), release), answer.body.span());
  return answer;
}

SharedViews::Subscription::Subscription(SharedViews& shared_views, View view, const Scope& scope,
                                        uint64_t floor, std::function<void()> on_more)
    : shared_views_(shared_views), floor_(floor), on_more_(std::move(on_more)) {
  std::string key = view.key();
  if (scope.is_limited()) key = fmt::format("\n{} {}{}", key.size(), key, scope.key());
  if (shared_views_.views_.size() >= kMaxViews && !shared_views_.views_.contains(key)) {
    throw Refusal(Status::kUnavailable, "this gateway already shows {} different views", kMaxViews);
  }
  shared_ = shared_views_.views_.try_emplace(std::move(key), Shared{std::move(view), scope}).first;
  shared_->second.subscriptions.insert(this);
}

SharedViews::Subscription::~Subscription() {
  shared_->second.subscriptions.erase(this);
  if (shared_->second.subscriptions.empty()) shared_views_.views_.erase(shared_);
}

const Answer* SharedViews::Subscription::peek(uint64_t newest) {
  Shared& shared = shared_->second;
  const bool recent = shared.latest && shared.latest->seq >= floor_;
  if (recent && shared.latest->version != shown_version_) return &*shared.latest;
  if (shared.asking && (recent || shared.insisting)) return nullptr;

  if (shared.view.region && !shared.keeping) {
    shared.keeping = shared_views_.ask_(
        {.view = shared.view, .seq = newest, .only_keeps = true, .scope = shared.scope},
        [&shared](const Answer& /*refusal*/) { shared.keeping.reset(); });
  }
  shared.insisting = !recent;
  shared.asking = shared_views_.ask_({.view = shared.view,
                                      .seq = newest,
                                      .known_version = recent ? shown_version_ : 0,
                                      .scope = shared.scope},
                                     [&shared_views = shared_views_, &shared](Answer answer) {
                                       shared.latest.reset();
                                       shared.latest = shared_views.admit(std::move(answer));
                                       shared.asking.reset();
                                       for (Subscription* subscription : shared.subscriptions)
                                         subscription->on_more_();
                                     });
  return nullptr;
}

}  // namespace halvard::gateway
