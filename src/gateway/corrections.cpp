#include "gateway/corrections.hpp"

#include <algorithm>

namespace halvard::gateway {
namespace {

/// Seven hours of windows, in 4 MiB. Older ones are forgotten.
constexpr size_t kMaxCorrections = size_t{1} << 18;

}  // namespace

void Corrections::restart(const Book& book) {
  corrections_.clear();
  known_from_ = book.next;
  published_ = book.published;
}

void Corrections::note(const Delta& delta) {
  if (delta.end <= published_) corrections_.push_back({Offset{delta.seq - 1}, delta.begin});
  published_ = std::max(published_, delta.end);
  if (corrections_.size() <= kMaxCorrections) return;
  known_from_ = std::max(known_from_, corrections_.front().offset + 1);
  corrections_.pop_front();
}

Offset Corrections::next_for(const Span& span, Offset from, Offset end) const {
  if (from < known_from_) return from;
  const auto next =
      std::find_if(std::ranges::lower_bound(corrections_, from, {}, &Correction::offset),
                   corrections_.end(), [&](const Correction& correction) {
                     return correction.window >= span.from && correction.window < span.to;
                   });
  return next == corrections_.end() ? end : next->offset;
}

}  // namespace halvard::gateway
