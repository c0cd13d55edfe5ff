#include "adapters/generator/player.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "base/wall_clock.hpp"

namespace halvard::generator {
namespace {

/// Over a second of the hot bank at the highest rates, and small enough for a dozen generators.
constexpr size_t kBufferBytes = size_t{192} << 20;
/// From this lateness on, it has a backlog.
constexpr Duration kLate = 25ms;

}  // namespace

int64_t Schedule::time_ns(uint64_t index) const {
  return start_ns_ + std::llround(static_cast<double>(index) * 1e9 / pulse_hz_);
}

bool Schedule::claim(uint64_t index) {
  const std::scoped_lock lock(mutex_);
  if (index < pulses_) claimed_ = std::max(claimed_, index + 1);
  return index < pulses_;
}

void Schedule::cut_short() {
  const std::scoped_lock lock(mutex_);
  pulses_ = claimed_;
}

uint64_t Schedule::pulses() const {
  const std::scoped_lock lock(mutex_);
  return pulses_;
}

Player::Player(const cluster::Cluster& cluster, const Scene& scene, SourceIndex source,
               Ledger& ledger, const source::Vacancy& vacancy)
    : scene_(scene),
      index_(source),
      ledger_(ledger),
      emitter_(scene, source),
      source_(cluster, scene.instrument().name, scene.instrument().sources[source].name,
              vacancy.for_joining(
                  source, {.buffer_bytes = kBufferBytes,
                           .follow_timing = false,
                           .on_outcome = [this](const Outcome& outcome) { settle(outcome); },
                           .await_new_token = false})) {}

Pulse Player::untouched() const {
  const Standing& standing = source_.standing();
  return standing.open.empty() ? standing.closed : standing.open.back().pulse + 1;
}

void Player::jump_to(Pulse first) {
  Batch leap{.closed = first, .jump = true};
  const PulseRange unplayed{source_.standing().closed, first};
  if (scene_.instrument().sources[index_].has_events() && !unplayed.empty()) leap.lost = {unplayed};
  send(std::move(leap), std::nullopt);
}

void Player::play(Schedule& schedule) {
  const Instrument& instrument = scene_.instrument();
  const bool flies = instrument.sources[index_].shares > 0;
  const Duration flight = flies ? instrument.close_delay : Duration{};
  const Pulse first = schedule.first();
  const uint64_t first_index = std::max(source_.standing().closed, first) - first;
  PulseMaker pulse_maker(first_index, [this, first](uint64_t index, PulseMaker::Piece& piece) {
    make(first + index, index, piece);
  });
  for (uint64_t index = first_index; schedule.claim(index); ++index) {
    const int64_t due_ns = schedule.time_ns(index + 1) + flight.count();
    due_ns_ = due_ns;
    Part part{scene_.pulse(index)};
    part.pulse.pulse = first + index;
    part.pulse.time_ns = schedule.time_ns(index);
    PulseMaker::Piece& piece = pulse_maker.next(flies && lateness() > kLate);
    complete(index, piece, part);
    std::unique_lock lock(mutex_);
    woken_.wait_until(lock, std::chrono::system_clock::time_point(Duration(due_ns)),
                      [this] { return abandoned_; });
    lock.unlock();
    for (Batch& batch : piece.batches) {
      const bool last = batch.closed != Pulse{};
      send(std::move(batch), last ? std::optional(part) : std::nullopt);
    }
    most_lateness_ = std::max(most_lateness_.load(), lateness());
  }
  due_ns_ = INT64_MAX;
  send({.sign_off = true}, std::nullopt);
  (void)source_.flush();
}

void Player::make(Pulse pulse, uint64_t index, PulseMaker::Piece& piece) const {
  emitter_.draw(index, piece.events, pulse - index);
  const auto& [pixels, tofs_ns] = piece.events;
  const std::vector<OpenPulse>& open = source_.standing().open;
  const auto begun = std::ranges::find(open, pulse, &OpenPulse::pulse);
  const size_t saved = begun == open.end() ? 0 : std::min(begun->events, tofs_ns.size());
  piece.batches = event_batches(pulse, std::span(pixels).subspan(pixels.empty() ? 0 : saved),
                                std::span(tofs_ns).subspan(saved));
}

void Player::complete(uint64_t index, PulseMaker::Piece& piece, Part& part) {
  const Pulse pulse = part.pulse.pulse;
  ledger_.sent(index_, part.pulse, piece.events);
  part.events = piece.events.tofs_ns.size();
  part.readings = scene_.readings(index_, index);
  for (Reading& reading : part.readings) reading.pulse = pulse;

  Batch& last = piece.batches.back();
  last.readings = part.readings;
  if (index_ == kTimingSource) last.pulses = {part.pulse};
  last.closed = pulse + 1;
}

void Player::send(Batch batch, std::optional<Part> completes) {
  {
    const std::scoped_lock lock(mutex_);
    unsettled_.push_back(std::move(completes));
  }
  source_.send(std::move(batch));
}

void Player::settle(const Outcome& outcome) {
  std::unique_lock lock(mutex_);
  std::optional<Part> part = std::move(unsettled_.front());
  unsettled_.pop_front();
  lock.unlock();
  try {
    if (outcome.fate != Outcome::kSaved) throw Error("{}", outcome.reason);
    if (part) ledger_.acknowledged(std::move(*part));
  } catch (const Error& error) {
    abandon(error.what());
  }
}

void Player::leave() {
  try {
    send({.sign_off = true}, std::nullopt);
    (void)source_.flush(1s);
  } catch (const Error&) {
    // The failure that made it leave is the one to tell of.
    return;
  }
}

void Player::abandon(const std::string& reason) {
  source_.abandon(reason);
  const std::scoped_lock lock(mutex_);
  abandoned_ = true;
  woken_.notify_all();
}

Duration Player::waiting() {
  const std::scoped_lock lock(mutex_);
  if (unsettled_.empty() || !unsettled_.front()) return {};
  return Duration(system_ns() - unsettled_.front()->pulse.time_ns);
}

Duration Player::lateness() const {
  const int64_t now_ns = system_ns();
  return Duration(now_ns - std::min(now_ns, due_ns_.load()));
}

}  // namespace halvard::generator
