#pragma once

#include <functional>
#include <mutex>

#include "adapters/epics/pv_sensor.hpp"

struct connection_handler_args;
struct event_handler_args;
struct oldChannelNotify;
struct oldSubscription;

namespace halvard::epics {

/// Watches one PV by Channel Access. One thread makes, ticks and destroys all channels.
class Channel {
 public:
  /// It is called on any thread, but for one channel never twice at once.
  using Outlet = std::function<void(const PvSensor::News&, Instant)>;

  Channel(const SensorOfPv& sensor, Outlet outlet);
  ~Channel();
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  void tick();
  void restate(RunId run);

 private:
  static void on_connection(connection_handler_args change);
  static void on_properties(event_handler_args event);
  static void on_value(event_handler_args event);
  static void on_answer(event_handler_args event);
  static void on_egu_connection(connection_handler_args change);
  static void on_egu(event_handler_args event);
  void subscribe();
  void watch_egu();
  void tell(const std::function<PvSensor::News(Instant)>& step);

  Outlet outlet_;
  const std::string pv_;
  oldChannelNotify* id_ = nullptr;
  /// Null until the PV's unit has been seen to need it.
  oldChannelNotify* egu_id_ = nullptr;
  /// Only callbacks touch it, and those take turns.
  std::vector<oldSubscription*> subscriptions_;
  std::mutex mutex_;
  PvSensor sensor_;
  /// The type in which its samples are asked for.
  long sample_form_ = 0;
};

}  // namespace halvard::epics
