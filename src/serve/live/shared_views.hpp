#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "serve/api/question.hpp"

namespace halvard::gateway {

/// The live views of one instrument. Each is painted once for all who share it and a scope, and
/// only when one of them is ready for another picture.
class SharedViews {
 public:
  class Subscription;

  explicit SharedViews(Ask ask) : ask_(std::move(ask)) {}

  size_t views() const { return views_.size(); }
  uint64_t painted() const { return painted_; }

 private:
  struct Shared {
    View view;
    Scope scope;
    std::optional<Answer> latest;
    std::shared_ptr<void> asking;
    /// A region goes on being counted while no viewer is ready for its picture.
    std::shared_ptr<void> keeping;
    /// Whether the open question is answered even if nothing has changed.
    bool insisting = false;
    std::set<Subscription*> subscriptions;
  };

  /// Counts the picture's memory for as long as any viewer holds it, or refuses it.
  Answer admit(Answer answer);

  Ask ask_;
  std::shared_ptr<size_t> picture_bytes_ = std::make_shared<size_t>();
  std::map<std::string, Shared> views_;
  uint64_t painted_ = 0;
};

/// One viewer's use of one view.
class SharedViews::Subscription {
 public:
  /// It is shown nothing from before frame `floor`. `on_more` must not destroy a subscription.
  /// Throws a `Refusal` if there are too many views.
  Subscription(SharedViews& shared_views, View view, const Scope& scope, uint64_t floor,
               std::function<void()> on_more);
  ~Subscription();
  Subscription(const Subscription&) = delete;
  Subscription& operator=(const Subscription&) = delete;

  /// The newest picture or refusal, unless this subscription has had it. Then it returns null, and
  /// asks for one that includes frame `newest`.
  const Answer* peek(uint64_t newest);
  void raise_floor(uint64_t floor) { floor_ = std::max(floor_, floor); }
  /// What `peek` returned has been sent.
  void pop() { shown_version_ = shared_->second.latest->version; }

 private:
  SharedViews& shared_views_;
  std::map<std::string, Shared>::iterator shared_;
  uint64_t floor_;
  std::function<void()> on_more_;
  uint64_t shown_version_ = 0;
};

}  // namespace halvard::gateway
