#include "storage/log/bearings.hpp"

#include <algorithm>

namespace halvard::log {
namespace {

constexpr Duration kReadPausePerNode = 20ms;

}  // namespace

void Bearings::take(const std::string& stream, size_t nodes) {
  // With no spares, a stream cannot move.
  if (nodes <= kCopies || read_.contains(stream) || std::ranges::count(unread_, stream) > 0) return;
  pause_ = kReadPausePerNode * static_cast<int64_t>(nodes);
  unread_.push_back(stream);
  if (unread_.size() == 1) read_next();
}

bool Bearings::cover(const Chain& chain) const {
  const auto found = read_.find(chain.stream);
  return found != read_.end() && !found->second.newer_than(chain);
}

void Bearings::read_next() {
  const auto on_value = [this](const std::optional<MetaValue>& value) {
    if (const std::optional<View> view = value ? load_view(value->value) : std::nullopt) {
      read_[unread_.front()] = {.version = view->chain.version, .claimed = view->chain.claimed};
    }
    unread_.pop_front();
    if (!unread_.empty()) read_next();
  };
  step_ = env_.after(pause_, [this, on_value] {
    step_ = env_.meta().get_latest(chain_key(unread_.front()), on_value);
  });
}

}  // namespace halvard::log
