#include "system/player.hpp"

namespace halvard::system {

Player::Player(Env& env, SourceOptions options, const std::vector<TimedBatch>& batches,
               const std::optional<Instant>& start, Receipts& receipts)
    : env_(env), batches_(batches), start_(start), receipts_(receipts) {
  if (receipts.saved == batches.size()) return;
  core_ = make_source_core(
      env, std::move(options),
      {.on_ready = [this](const Standing& standing) { resume(standing); },
       .on_outcome =
           [this](const Outcome& outcome) {
             if (outcome.fate != Outcome::kSaved) receipts_.violations.push_back(outcome.reason);
             receipts_.saved = std::min(first_ + outcome.number, batches_.size());
           },
       .on_failed = [this](const std::string& reason) { receipts_.violations.push_back(reason); }});
}

void Player::resume(const Standing& standing) {
  first_ = next_ = decode<size_t>(standing.cursor).value_or(0);
  if (first_ < receipts_.saved) {
    receipts_.violations.push_back(
        fmt::format("{} batches were acknowledged, but the log has {}", receipts_.saved, first_));
  }
  receipts_.joined = true;
  // Opening joined it again, so it has to sign off again even if that was saved.
  if (first_ == batches_.size()) first_ = --next_;
  play();
}

void Player::play() {
  while (start_ && next_ < batches_.size() && *start_ + batches_[next_].due <= env_.now()) {
    core_->send(batches_[next_++].batch);
  }
  if (next_ == batches_.size()) return;
  timer_ =
      env_.after(start_ ? *start_ + batches_[next_].due - env_.now() : 10ms, [this] { play(); });
}

}  // namespace halvard::system
