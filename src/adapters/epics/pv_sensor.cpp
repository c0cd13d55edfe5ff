#include "adapters/epics/pv_sensor.hpp"

#include <fmt/format.h>

#include <cmath>
#include <utility>

#include "base/utf8.hpp"
#include "model/instrument/unit_conversion.hpp"

namespace halvard::epics {
namespace {

constexpr int kTicksUntilSilent = 8;
/// A change that comes this soon after its own time is taken to have the right time.
constexpr Duration kPrompt = 20ms;
/// A steady value is sent again once it has used up one of so many parts of its lifetime.
constexpr int kRenewals = 4;

bool says_the_same(const Sample& one, const Sample& other) {
  return one.text == other.text && one.alarm == other.alarm &&
         (one.number == other.number || (std::isnan(one.number) && std::isnan(other.number)));
}

}  // namespace

void PvSensor::connect(Instant now) {
  properties_.reset();
  ticks_without_egu_ = 0;
  resume(now);
}

void PvSensor::resume(Instant now) {
  connected_ = true;
  loss_.clear();
  silent_ticks_ = 0;
  last_answered_ = heard_until_ = now;
}

PvSensor::News PvSensor::lose(std::string cause, Instant now) {
  connected_ = false;
  loss_ = std::move(cause);
  sample_.reset();
  unannounced_.reset();
  asked_.reset();
  return review(now, now - heard_until_);
}

PvSensor::News PvSensor::take(Properties properties, Instant now) {
  properties_ = std::move(properties);
  return review(now, now - heard_until_);
}

PvSensor::News PvSensor::take_egu(std::optional<std::string> unit, Instant now) {
  egu_ = std::move(unit);
  return review(now, now - heard_until_);
}

PvSensor::News PvSensor::take(Sample sample, Instant now, int64_t wall_ns) {
  if (!connected_) resume(now);
  const Duration age(std::llround(std::abs(ns_between(sample.time_ns, wall_ns))));
  const Duration leeway = age <= kPrompt ? age : now - heard_until_;
  if (!sample_) {
    // Only the IOC's clock tells how long the first has stood.
    measured_at_ = sample.time_ns == 0 ? std::nullopt : std::optional(now - age);
  } else if (sample.time_ns != sample_->time_ns || !says_the_same(sample, *sample_)) {
    measured_at_ = now - leeway;
  }
  processed_ns_ = sample.time_ns;
  sample_ = std::move(sample);
  unannounced_.reset();
  return review(now, leeway);
}

PvSensor::News PvSensor::tick(Instant now) {
  if (!connected_ || asked_) {
    silent_ticks_ = std::min(silent_ticks_ + 1, kTicksUntilSilent);
  } else if (unit_may_be_cut() && !egu_) {
    ticks_without_egu_ = std::min(ticks_without_egu_ + 1, kTicksUntilSilent);
  }
  return review(now, now - heard_until_);
}

void PvSensor::restate(RunId run, Instant now) {
  const bool is_stale = sensor_.stale_after != Duration{} &&
                        (!measured_at_ || now - *measured_at_ > sensor_.stale_after);
  if (sent_ && sent_->valid && !is_stale) sent_.reset();
  if (std::exchange(run_, run) != run && run != kNoRun) reported_.clear();
}

bool PvSensor::ask(Instant now) {
  if (!connected_ || asked_) return false;
  asked_ = now;
  return true;
}

/// An answer may overtake a change, which comes with a better time. So another value is taken only
/// if its change has still not come by the next answer.
PvSensor::News PvSensor::take_answer(std::optional<Sample> sample, Instant now) {
  if (!asked_) return {};
  const Instant before_unannounced = heard_until_;
  heard_until_ = std::exchange(last_answered_, *asked_);
  asked_.reset();
  silent_ticks_ = 0;
  std::optional<Sample> earlier = std::exchange(unannounced_, std::nullopt);
  if (!sample || !sample_) return review(now, now - heard_until_);
  Instant since = heard_until_;
  if (earlier && !says_the_same(*sample, *sample_)) {
    processed_ns_ = earlier->time_ns;
    sample_ = std::move(earlier);
    measured_at_ = since = before_unannounced;
  }
  if (!says_the_same(*sample, *sample_)) {
    unannounced_ = std::move(sample);
  } else if (std::exchange(processed_ns_, sample->time_ns) != sample->time_ns) {
    measured_at_ = std::max(measured_at_.value_or(heard_until_), heard_until_);
  }
  return review(now, now - since);
}

/// A server that is no IOC may have no `EGU`. Seven bytes are then all that can be compared.
std::optional<std::string> PvSensor::unit() const {
  if (!properties_) return std::nullopt;
  const std::string& carried = properties_->unit;
  if (!unit_may_be_cut()) return as_utf8(carried);
  if (egu_ && egu_->starts_with(carried)) return as_utf8(*egu_);
  if (!egu_ && ticks_without_egu_ < kTicksUntilSilent) return std::nullopt;
  return sensor_.unit.starts_with(carried) ? sensor_.unit : as_utf8(carried);
}

std::string PvSensor::fault() const {
  if (!loss_.empty()) return loss_;
  if (silent_ticks_ == kTicksUntilSilent)
    return connected_ ? "does not answer" : "was not found: check its name and its IOC";
  if (const auto own = unit(); own && conversion(*own, sensor_.unit) != Conversion())
    return fmt::format("is in '{}', but the sensor is in '{}'", *own, sensor_.unit);
  if (sample_ && sample_->text && sample_->text->size() > kMaxReadingTextBytes)
    return fmt::format("has a text of over {} bytes", kMaxReadingTextBytes);
  return {};
}

Reading PvSensor::reading(bool faulty) const {
  Reading reading{.name = sensor_.name, .valid = false, .unit = sensor_.unit};
  if (!connected_ || silent_ticks_ == kTicksUntilSilent || !sample_ || !properties_ || !unit()) {
    reading.alarm = Alarm::kDisconnected;
    return reading;
  }
  reading.alarm = sample_->alarm;
  if (faulty) return reading;
  reading.time_ns = sample_->time_ns;
  reading.valid =
      sample_->alarm != Alarm::kInvalid && (sample_->text || std::isfinite(sample_->number));
  if (!reading.valid) return reading;
  reading.value = sample_->number;
  reading.text = sample_->text;
  if (reading.value >= 0 && reading.value < static_cast<double>(properties_->labels.size()))
    reading.text = properties_->labels[static_cast<size_t>(reading.value)];
  return reading;
}

bool PvSensor::needs_renewal(Instant now) const {
  return sensor_.stale_after != Duration{} && measured_at_ > sent_measured_at_ &&
         (!sent_measured_at_ || now - *sent_measured_at_ >= sensor_.stale_after / kRenewals);
}

PvSensor::News PvSensor::review(Instant now, Duration leeway) {
  News news;
  const std::string cause = fault();
  if (std::exchange(reported_, cause) != cause && !cause.empty())
    news.error = fmt::format("'{}' has no value: the PV {} {}", sensor_.name, sensor_.pv, cause);
  Reading present = reading(!cause.empty());
  if (present != sent_) {
    // What ends a disconnection is known from now on, and nothing is claimed of the time before.
    if (sent_ && sent_->alarm != Alarm::kDisconnected) news.leeway = leeway;
    sent_ = present;
  } else if (present.valid && needs_renewal(now)) {
    // Nothing has changed, so no pulse is in doubt.
    present.time_ns = 0;
  } else {
    return news;
  }
  sent_measured_at_ = measured_at_;
  if (present.valid) {
    present.age_ns = measured_at_ ? std::max(now - news.leeway - *measured_at_, Duration{}).count()
                                  : kUnknownAge;
  }
  news.reading = std::move(present);
  return news;
}

}  // namespace halvard::epics
