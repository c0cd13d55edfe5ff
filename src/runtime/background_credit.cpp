#include "runtime/background_credit.hpp"

#include <algorithm>

namespace halvard {

BackgroundCredit::BackgroundCredit(Env& env, double least, double most)
    : env_(env), least_(least), most_(most), credit_(least) {}

BackgroundCredit::Step BackgroundCredit::request(std::function<void()> start) {
  const auto request = waiting_.insert(waiting_.end(), {std::move(start), {}});
  if (!next_.waiting() && has_room()) start_after({});
  return {&*request, [this, request](void* /*request*/) {
            if (request->start) {
              waiting_.erase(request);
            } else {
              const Instant started_at = request->started_at;
              started_.erase(request);
              finish(started_at);
            }
          }};
}

void BackgroundCredit::give_way() {
  credit_ = kLeastCredit;
  gave_way_ = true;
}

bool BackgroundCredit::has_room() const {
  return started_.empty() || static_cast<double>(started_.size() + 1) <= credit_;
}

void BackgroundCredit::start_after(Duration rest) {
  next_ = env_.after(rest, [this] {
    // A step that ends at once may ask for a rest.
    while (!waiting_.empty() && has_room() && !next_.waiting()) {
      started_.splice(started_.end(), waiting_, waiting_.begin());
      started_.back().started_at = env_.now();
      std::exchange(started_.back().start, {})();
    }
  });
}

void BackgroundCredit::finish(Instant started_at) {
  const Instant now = env_.now();
  const Duration took = now - started_at;
  quickest_ = std::min(quickest_, took);
  if (credit_ < least_) {
    if (!std::exchange(gave_way_, false)) credit_ = std::min(2 * credit_, least_);
  } else if (took <= 2 * quickest_ + kToleratedDelay) {
    credit_ = std::min(credit_ + 1 / std::max(credit_, 1.0), most_);
  } else if (started_at >= halved_at_) {
    credit_ = std::max(credit_ / 2, least_);
    halved_at_ = now;
  }
  if (credit_ < 1) {
    const auto rest = std::max(took, kToleratedDelay) * (1 / credit_ - 1);
    start_after(std::min(std::chrono::duration_cast<Duration>(rest), kLongestRest));
  } else if (!waiting_.empty() && !next_.waiting()) {
    start_after({});
  }
}

}  // namespace halvard
