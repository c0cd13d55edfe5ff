#include "adapters/epics/program/channel.hpp"

#include <alarm.h>
#include <cadef.h>

#include <cmath>
#include <cstring>

#include "base/error.hpp"

namespace halvard::epics {
namespace {

static_assert(kCarriedUnitBytes == MAX_UNITS_SIZE - 1);

std::string text_in(const void* letters, size_t most) {
  const auto* const first = static_cast<const char*>(letters);
  return {first, strnlen(first, most)};
}

Sample sample_in(const event_handler_args& event) {
  // Every type begins with the same alarm and time.
  const auto& value = *static_cast<const db_access_val*>(event.dbr);
  const epicsTimeStamp stamp = value.tstrval.stamp;
  Sample sample{.number = NAN,
                .alarm = static_cast<Alarm>(
                    std::clamp<int>(value.tstrval.severity, epicsSevNone, epicsSevInvalid))};
  if (stamp.secPastEpoch != 0) {
    sample.time_ns =
        (int64_t{stamp.secPastEpoch} + POSIX_TIME_AT_EPICS_EPOCH) * 1'000'000'000 + stamp.nsec;
  }
  if (event.type == DBR_TIME_STRING) sample.text = text_in(value.tstrval.value, MAX_STRING_SIZE);
  if (event.type == DBR_TIME_CHAR) sample.text = text_in(&value.tchrval.value, event.count);
  if (event.type == DBR_TIME_ENUM) sample.number = value.tenmval.value;
  if (event.type == DBR_TIME_DOUBLE && event.count == 1) sample.number = value.tdblval.value;
  return sample;
}

Properties properties_in(const event_handler_args& event) {
  const auto& value = *static_cast<const db_access_val*>(event.dbr);
  Properties properties;
  if (event.type == DBR_CTRL_DOUBLE) properties.unit = text_in(value.cdblval.units, MAX_UNITS_SIZE);
  if (event.type != DBR_CTRL_ENUM) return properties;
  for (int state = 0; state < std::min<int>(value.cenmval.no_str, MAX_ENUM_STATES); ++state)
    properties.labels.push_back(text_in(value.cenmval.strs[state], MAX_ENUM_STRING_SIZE));
  return properties;
}

}  // namespace

Channel::Channel(const SensorOfPv& sensor, Outlet outlet)
    : outlet_(std::move(outlet)), pv_(sensor.pv), sensor_(sensor) {
  int status = ca_context_create(ca_enable_preemptive_callback);
  if (status == ECA_NORMAL)
    status = ca_create_channel(sensor.pv.c_str(), on_connection, this, CA_PRIORITY_DEFAULT, &id_);
  if (status != ECA_NORMAL)
    throw Error("the PV {} cannot be watched: {}", sensor.pv, ca_message(status));
}

Channel::~Channel() {
  if (egu_id_ != nullptr) ca_clear_channel(egu_id_);
  ca_clear_channel(id_);
}

void Channel::tell(const std::function<PvSensor::News(Instant)>& step) {
  const std::scoped_lock lock(mutex_);
  const Instant now = Instant::clock::now();
  outlet_(step(now), now);
}

void Channel::restate(RunId run) {
  const std::scoped_lock lock(mutex_);
  sensor_.restate(run, Instant::clock::now());
}

void Channel::tick() {
  bool asks = false;
  bool needs_egu = false;
  chtype form = 0;
  tell([&](Instant now) {
    PvSensor::News news = sensor_.tick(now);
    asks = sensor_.ask(now);
    needs_egu = sensor_.unit_may_be_cut();
    form = sample_form_;
    return news;
  });
  if (!asks) return;
  if (needs_egu && egu_id_ == nullptr) watch_egu();
  // It fails without the right to read, which the subscription reports.
  if (ca_array_get_callback(form, 0, id_, on_answer, this) != ECA_NORMAL) on_answer({.usr = this});
  ca_flush_io();
}

/// A record's name has no dot. The subscription outlasts a disconnection.
void Channel::watch_egu() {
  const std::string field = pv_.substr(0, pv_.find('.')) + ".EGU";
  if (ca_create_channel(field.c_str(), on_egu_connection, this, CA_PRIORITY_DEFAULT, &egu_id_) ==
      ECA_NORMAL)
    ca_create_subscription(DBR_STRING, 1, egu_id_, DBE_VALUE | DBE_PROPERTY, on_egu, this, nullptr);
}

/// An IOC may come back with another type of record, so each connection subscribes anew.
void Channel::subscribe() {
  for (oldSubscription* const old : std::exchange(subscriptions_, {})) ca_clear_subscription(old);
  const short native = ca_field_type(id_);
  const unsigned long count = ca_element_count(id_);
  const bool is_long_text = native == DBF_CHAR && count > 1;
  if (count > 1 && !is_long_text)
    return tell([&](Instant now) { return sensor_.lose("is an array, not one value", now); });
  const int type = is_long_text || native == DBF_STRING || native == DBF_ENUM ? native : DBF_DOUBLE;
  tell([&](Instant now) {
    sample_form_ = dbf_type_to_DBR_TIME(type);
    sensor_.connect(now);
    return PvSensor::News();
  });
  const auto watch = [&](chtype form, long changes, caEventCallBackFunc* callback) {
    evid subscription = nullptr;
    const int status = ca_create_subscription(form, 0, id_, changes, callback, this, &subscription);
    if (status == ECA_NORMAL) return subscriptions_.push_back(subscription);
    tell([&](Instant now) {
      return sensor_.lose(fmt::format("cannot be watched: {}", ca_message(status)), now);
    });
  };
  watch(dbf_type_to_DBR_CTRL(type), DBE_PROPERTY, on_properties);
  watch(dbf_type_to_DBR_TIME(type), DBE_VALUE | DBE_ALARM, on_value);
  ca_flush_io();
}

void Channel::on_connection(connection_handler_args change) {
  Channel& channel = *static_cast<Channel*>(ca_puser(change.chid));
  if (change.op == CA_OP_CONN_UP) return channel.subscribe();
  channel.tell([&](Instant now) { return channel.sensor_.lose("is disconnected", now); });
}

void Channel::on_properties(event_handler_args event) {
  Channel& channel = *static_cast<Channel*>(event.usr);
  if (event.status != ECA_NORMAL) return;
  channel.tell([&](Instant now) { return channel.sensor_.take(properties_in(event), now); });
}

void Channel::on_value(event_handler_args event) {
  Channel& channel = *static_cast<Channel*>(event.usr);
  channel.tell([&](Instant now) {
    if (event.status != ECA_NORMAL)
      return channel.sensor_.lose(fmt::format("cannot be read: {}", ca_message(event.status)), now);
    const Duration wall = std::chrono::system_clock::now().time_since_epoch();
    return channel.sensor_.take(sample_in(event), now, wall.count());
  });
}

void Channel::on_answer(event_handler_args event) {
  Channel& channel = *static_cast<Channel*>(event.usr);
  if (event.status == ECA_DISCONN) return;
  const auto sample = event.status == ECA_NORMAL ? std::optional(sample_in(event)) : std::nullopt;
  channel.tell([&](Instant now) { return channel.sensor_.take_answer(sample, now); });
}

void Channel::on_egu_connection(connection_handler_args change) {
  Channel& channel = *static_cast<Channel*>(ca_puser(change.chid));
  if (change.op == CA_OP_CONN_UP) return;
  channel.tell([&](Instant now) { return channel.sensor_.take_egu(std::nullopt, now); });
}

void Channel::on_egu(event_handler_args event) {
  Channel& channel = *static_cast<Channel*>(event.usr);
  if (event.status != ECA_NORMAL) return;
  const std::string unit = text_in(event.dbr, MAX_STRING_SIZE);
  channel.tell([&](Instant now) { return channel.sensor_.take_egu(unit, now); });
}

}  // namespace halvard::epics
