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
               Ledger& ledger, const source::Vacancy& vacancy, std::optional<PacketSizes> packets)
    : scene_(scene),
      index_(source),
      ledger_(ledger),
      emitter_(scene, source),
      packets_(packets),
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
    if (ledger_.lists_events()) {
      emitter_.draw(index, piece.scratch, first);
      ledger_.sent(index_, part.pulse, piece.scratch);
    }
    part.events = piece.events;
    for (size_t at = 0; at < piece.batches.size(); ++at) {
      wait_until(due_ns - std::llround((1 - piece.dues[at]) * 1e9 / instrument.pulse_hz));
      if (at + 1 < piece.batches.size()) send(std::move(piece.batches[at]), std::nullopt);
    }
    Batch& last = piece.batches.back();
    complete(index, last, part);
    send(std::move(last), std::move(part));
    most_lateness_ = std::max(most_lateness_.load(), lateness());
  }
  due_ns_ = INT64_MAX;
  send({.sign_off = true}, std::nullopt);
  (void)source_.flush();
}

size_t Player::saved_of(Pulse pulse) const {
  const std::vector<OpenPulse>& open = source_.standing().open;
  const auto begun = std::ranges::find(open, pulse, &OpenPulse::pulse);
  return begun == open.end() ? 0 : begun->events;
}

void Player::make(Pulse pulse, uint64_t index, PulseMaker::Piece& piece) const {
  const Emitter::Drawing drawing(emitter_, index, pulse - index);
  const size_t saved = std::min(saved_of(pulse), drawing.size());
  const auto& [pixels, tofs_ns] = piece.scratch;
  piece.events = drawing.size();
  piece.batches.clear();
  piece.dues.clear();
  if (!packets_) {
    drawing.take(saved, drawing.size() - saved, piece.scratch);
    piece.batches = event_batches(pulse, pixels, tofs_ns);
    piece.dues.assign(piece.batches.size(), 1);
    return;
  }
  for (const PlannedPacket& packet :
       plan_packets(saved, drawing.size(), *packets_,
                    PulseRandom({scene_.traffic().seed, index_, pulse.value}))) {
    drawing.take(packet.first, packet.events, piece.scratch);
    piece.batches.push_back(event_batch(pulse, pixels, tofs_ns));
    piece.dues.push_back(packet.due);
  }
}

void Player::complete(uint64_t index, Batch& last, Part& part) const {
  const Pulse pulse = part.pulse.pulse;
  part.readings = scene_.readings(index_, index);
  for (Reading& reading : part.readings) reading.pulse = pulse;
  last.readings = part.readings;
  if (index_ == kTimingSource) last.pulses = {part.pulse};
  last.closed = pulse + 1;
}

void Player::wait_until(int64_t due_ns) {
  if (system_ns() >= due_ns) return;
  std::unique_lock lock(mutex_);
  woken_.wait_until(lock, std::chrono::system_clock::time_point(Duration(due_ns)),
                    [this] { return abandoned_; });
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
