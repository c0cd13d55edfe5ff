#include "system/player.hpp"

namespace halvard::system {
namespace {

bool has_data_before(const Batch& batch, Pulse pulse) {
  return (!batch.blocks.empty() && batch.pulse < pulse) ||
         (!batch.readings.empty() && batch.readings.front().pulse < pulse);
}

}  // namespace

Player::Player(Env& env, SourceOptions options, const std::vector<TimedBatch>& batches,
               const std::optional<Instant>& start, Receipts& receipts)
    : env_(env),
      options_(std::move(options)),
      batches_(batches),
      has_events_(std::ranges::any_of(
          batches, [](const TimedBatch& one) { return !one.batch.blocks.empty(); })),
      start_(start),
      receipts_(receipts) {
  open();
}

void Player::open() {
  if (receipts_.saved == batches_.size()) return;
  core_ = make_source_core(env_, options_,
                           {.on_ready = [this](const Standing& standing) { resume(standing); },
                            .on_outcome = [this](const Outcome& outcome) { settle(outcome); },
                            .on_failed = [this](const std::string& reason) { fail(reason); }});
}

void Player::resume(const Standing& standing) {
  first_ = next_ = decode<size_t>(standing.cursor).value_or(0);
  closed_ = standing.closed;
  if (first_ < receipts_.saved) {
    receipts_.violations.push_back(
        fmt::format("{} batches were acknowledged, but the log has {}", receipts_.saved, first_));
  }
  receipts_.joined = true;
  if (first_ > 0 && closed_ < kFirstEraPulse && batches_.back().era > 0) receipts_.era = 1;
  note_dismissal(standing);
  // Opening joined it again, so it has to sign off again even if that was saved.
  if (first_ == batches_.size()) first_ = --next_;
  receipts_.saved = std::max(receipts_.saved, first_);
  open_ = {closed_, standing.open.empty() ? closed_ : standing.open.back().pulse + 1};
  if (receipts_.has_left) note_absence();
  note_inheritance(!standing.closed_by.empty());
  play();
}

/// A player is only presumed to resume, so what a crash left open is lost if it is closed first.
void Player::note_inheritance(bool was_closed) {
  const PulseRange before = std::exchange(receipts_.inherited, was_closed ? PulseRange{} : open_);
  if (!was_closed) return;
  add_range(receipts_.away, {std::max(before.begin, open_.begin), std::min(before.end, open_.end)});
}

void Player::note_dismissal(const Standing& standing) {
  if (first_ == 0 || (standing.closed_by.empty() && standing.era == batches_[first_ - 1].era))
    return;
  Pulse own;
  for (size_t index = 0; index < first_; ++index)
    own = std::max(own, in_era(batches_[index].era, batches_[index].batch.closed));
  const bool certain = first_ < batches_.size() && !receipts_.breaks.contains(first_);
  receipts_.dismissals.push_back({{own, in_era(standing.era, standing.closed)}, certain});
}

void Player::note_absence() {
  PulseRange away{{}, Pulse::max()};
  for (size_t index = 0; index < batches_.size(); ++index) {
    const Batch& batch = batches_[index].batch;
    if (index < first_) {
      away.begin = std::max(away.begin, batch.closed);
    } else if (!batch.blocks.empty() && batch.pulse >= closed_) {
      away.end = batch.pulse;
      break;
    }
  }
  add_range(receipts_.away, away);
}

void Player::play() {
  const auto may_play = [this] { return start_ && batches_[next_].era <= receipts_.playable; };
  for (; next_ < batches_.size() && may_play() && *start_ + batches_[next_].due <= env_.now();
       ++next_) {
    Batch batch = batches_[next_].batch;
    if (receipts_.has_left && has_data_before(batch, closed_)) {
      receipts_.missed.insert(next_);
      batch = {.closed = batch.closed, .cursor = batch.cursor, .lost = batch.lost};
    }
    for (PulseRange& lost : batch.lost) lost.begin = std::max(lost.begin, closed_);
    std::erase_if(batch.lost, [](const PulseRange& lost) { return lost.empty(); });
    open_.begin = std::max(open_.begin, batch.closed);
    if (!batch.blocks.empty()) open_.end = std::max(open_.end, batch.pulse + 1);
    core_->send(std::move(batch));
  }
  if (next_ == batches_.size()) return;
  if (batches_[next_].era > receipts_.era) {
    // A readout goes on sending until it is told of the restart, and so notices a dead ingest.
    core_->send({});
    playing_ = env_.after(100ms, [this] { play(); });
    return;
  }
  playing_ = env_.after(may_play() ? *start_ + batches_[next_].due - env_.now() : 10ms,
                        [this] { play(); });
}

void Player::take_a_break() {
  if (!playing_.waiting()) return;
  playing_.cancel();
  receipts_.has_left = true;
  receipts_.breaks.insert(next_);
  Batch last{.sign_off = true};
  if (has_events_ && !open_.empty()) last.lost = {open_};
  core_->send(std::move(last));
}

void Player::settle(const Outcome& outcome) {
  if (outcome.fate != Outcome::kSaved) return fail(outcome.reason);
  if (first_ + outcome.number > next_) {
    const bool awaits_restart = next_ < batches_.size() && batches_[next_].era > receipts_.era;
    return awaits_restart ? void() : return_later();
  }
  receipts_.saved = first_ + outcome.number;
}

void Player::fail(const std::string& reason) {
  if (receipts_.has_left && reason == "operator ordered this source closed") return return_later();
  if (receipts_.has_left && reason.starts_with("sim has no source")) return return_later();
  if (batches_.back().era > receipts_.era && reason.find("restarted") != std::string::npos) {
    return return_later();
  }
  receipts_.violations.push_back(reason);
}

void Player::return_later() {
  playing_.cancel();
  returning_ = env_.after(1ms * (env_.random() % 800), [this] { open(); });
}

}  // namespace halvard::system
