#include "storage/pieces/flight_window.hpp"

#include <algorithm>
#include <utility>

namespace halvard::pieces {
namespace {

/// Between trials, once even the least is enough to fill a port.
constexpr size_t kRoundsOfRest = 8;
/// With a batch stored this often, no more are needed.
constexpr Duration kQuickEnough = 4ms;
/// A piece passes through its relay, so it may queue so many times as long as an echo.
constexpr int kEchoesInAPiece = 4;

}  // namespace

void FlightWindow::hear_echo(Instant now) {
  if (!echoes_ || echoes_->awaited == 0) return;
  --echoes_->awaited;
  echoes_->took = now - echoes_->sent_at;
}

void FlightWindow::observe(Instant offered_at, Instant now, size_t waiting) {
  if (offered_at < round_began_at_) return;
  took_ += now - offered_at;
  if (++stored_ < batches_) return;
  const Duration mean = std::exchange(took_, {}) / std::exchange(stored_, 0);
  const Duration before = std::exchange(before_, {});
  const std::optional<Echoes> echoes = std::exchange(echoes_, {});
  const Duration on_the_way =
      echoes && echoes->awaited == 0 ? std::min(mean, kEchoesInAPiece * echoes->took) : mean;
  round_began_at_ = now;
  if (waiting <= batches_) {
    batches_ = std::max(batches_ / 2, kLeast);
  } else if (before > Duration{} && 5 * on_the_way > 7 * before) {
    // Further back than it came, in case chance let the last trial pass.
    batches_ = std::max(batches_ / 4, kLeast);
    rounds_of_rest_ = batches_ == kLeast ? kRoundsOfRest : 0;
  } else if (rounds_of_rest_ > 0) {
    --rounds_of_rest_;
  } else if (batches_ < kMost && mean > kQuickEnough * batches_) {
    batches_ *= 2;
    before_ = mean;
  }
}

}  // namespace halvard::pieces
