#include "adapters/generator/pulse_maker.hpp"

#include <utility>

namespace halvard::generator {
namespace {

constexpr size_t kThreads = 4;
/// A smaller pulse is made sooner than it is handed from one thread to another.
constexpr size_t kSmallPulseEvents = 20'000;
/// From this size, a thread that is held up has too little time to spare to make up for it.
constexpr size_t kLargePulseEvents = 250'000;
/// From this size, pulses that are made ahead take much memory.
constexpr size_t kHugePulseEvents = 1'000'000;

}  // namespace

PulseMaker::Piece& PulseMaker::next(bool late) {
  const size_t events = current_.events;
  size_t wanted = events >= (late ? kSmallPulseEvents : kLargePulseEvents) ? kThreads : 0;
  if (events >= kHugePulseEvents) wanted = 2;
  while (ahead_.size() < wanted) {
    if (!pool_) pool_.emplace(kThreads);
    // The last piece's memory is used again.
    ahead_.push_back(
        pool_->submit([this, index = next_index_++, piece = std::exchange(current_, {})]() mutable {
          make_(index, piece);
          return std::move(piece);
        }));
  }
  if (ahead_.empty()) {
    make_(next_index_++, current_);
  } else {
    current_ = ahead_.front().get();
    ahead_.pop_front();
  }
  return current_;
}

}  // namespace halvard::generator
