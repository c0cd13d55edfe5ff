#include "serve/pictures/corrections.hpp"

#include <algorithm>

namespace halvard::gateway {
namespace {

/// Seven hours of windows, in 4 MiB. Older ones are forgotten.
constexpr size_t kMaxCorrections = size_t{1} << 18;
/// Three hours of frames, in 8 MiB. Then all are forgotten.
constexpr size_t kMaxRecalled = size_t{1} << 17;

bool within(const Span& span, Pulse window) {
  return window >= span.from && window < span.to;
}

}  // namespace

void Corrections::restart(const FrameState& frame_state) {
  corrections_.clear();
  recalled_.clear();
  known_from_ = frame_state.next;
  published_ = frame_state.published;
}

void Corrections::note(const Delta& delta) {
  if (delta.end <= published_) corrections_.push_back({Offset{delta.seq - 1}, delta.begin});
  published_ = std::max(published_, delta.end);
  if (corrections_.size() <= kMaxCorrections) return;
  known_from_ = std::max(known_from_, corrections_.front().offset + 1);
  corrections_.pop_front();
}

void Corrections::recall(Offset offset, const Delta* delta) {
  if (offset >= known_from_) return;
  if (recalled_.size() >= kMaxRecalled) recalled_.clear();
  recalled_[offset] = delta != nullptr ? std::optional(delta->begin) : std::nullopt;
}

Offset Corrections::next_for(const Span& span, Offset from, Offset end) const {
  for (auto known = recalled_.find(from); from < known_from_; ++known, ++from) {
    if (known == recalled_.end() || known->first != from) return from;
    if (const std::optional<Pulse> window = known->second; window && within(span, *window)) {
      return from;
    }
  }
  const auto next = std::find_if(
      std::ranges::lower_bound(corrections_, from, {}, &Correction::offset), corrections_.end(),
      [&](const Correction& correction) { return within(span, correction.window); });
  return next == corrections_.end() ? end : next->offset;
}

}  // namespace halvard::gateway
