#include "adapters/epics/pv_sensor.hpp"

#include <fmt/format.h>

#include <cmath>
#include <utility>

#include "model/instrument/unit_conversion.hpp"

namespace halvard::epics {
namespace {

constexpr int kTicksUntilSilent = 8;
/// A change that comes this soon after its own time is taken to have the right time.
constexpr double kPromptNs = 20e6;

}  // namespace

void PvSensor::connect(Instant now) {
  connected_ = true;
  loss_.clear();
  silent_ticks_ = 0;
  last_answered_ = heard_until_ = now;
}

PvSensor::News PvSensor::lose(std::string cause, Instant now) {
  connected_ = false;
  loss_ = std::move(cause);
  properties_.reset();
  sample_.reset();
  asked_.reset();
  return review(now - heard_until_);
}

PvSensor::News PvSensor::take(Properties properties, Instant now) {
  properties_ = std::move(properties);
  return review(now - heard_until_);
}

PvSensor::News PvSensor::take(Sample sample, Instant now, int64_t wall_ns) {
  if (!connected_) connect(now);
  const double age_ns = std::abs(ns_between(sample.time_ns, wall_ns));
  sample_ = std::move(sample);
  return review(age_ns <= kPromptNs ? Duration(std::llround(age_ns)) : now - heard_until_);
}

PvSensor::News PvSensor::tick(Instant now) {
  if (!connected_ || asked_) silent_ticks_ = std::min(silent_ticks_ + 1, kTicksUntilSilent);
  return review(now - heard_until_);
}

bool PvSensor::ask(Instant now) {
  if (!connected_ || asked_) return false;
  asked_ = now;
  return true;
}

PvSensor::News PvSensor::take_answer(Instant now) {
  if (!asked_) return {};
  heard_until_ = std::exchange(last_answered_, *asked_);
  asked_.reset();
  silent_ticks_ = 0;
  return review(now - heard_until_);
}

std::string PvSensor::fault() const {
  if (!loss_.empty()) return loss_;
  if (silent_ticks_ == kTicksUntilSilent)
    return connected_ ? "does not answer" : "was not found: check its name and its IOC";
  if (properties_ && conversion(properties_->unit, sensor_.unit) != Conversion())
    return fmt::format("is in '{}', but the sensor is in '{}'", properties_->unit, sensor_.unit);
  if (sample_ && sample_->text && sample_->text->size() > kMaxReadingTextBytes)
    return fmt::format("has a text of over {} bytes", kMaxReadingTextBytes);
  return {};
}

Reading PvSensor::reading(bool faulty) const {
  Reading reading{.name = sensor_.name, .valid = false, .unit = sensor_.unit};
  if (!connected_ || silent_ticks_ == kTicksUntilSilent || !sample_ || !properties_) {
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

PvSensor::News PvSensor::review(Duration leeway) {
  News news;
  const std::string cause = fault();
  if (std::exchange(reported_, cause) != cause && !cause.empty())
    news.error = fmt::format("'{}' has no value: the PV {} {}", sensor_.name, sensor_.pv, cause);
  const Reading now = reading(!cause.empty());
  if (now == sent_) return news;
  // What ends a disconnection is known from now on, and nothing is claimed of the time before.
  if (sent_ && sent_->alarm != Alarm::kDisconnected) news.leeway = leeway;
  news.reading = sent_ = now;
  return news;
}

}  // namespace halvard::epics
