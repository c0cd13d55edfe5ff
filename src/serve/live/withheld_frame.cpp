#include "serve/live/withheld_frame.hpp"

#include <set>

#include "serve/api/fields.hpp"

namespace halvard::gateway {

Bytes withhold(const Bytes& frame, bool keeps_sensors) {
  static const std::set<std::string_view> kOfTheWindow{"type",
                                                       "seq",
                                                       "mark",
                                                       "era",
                                                       "first_pulse",
                                                       "last_pulse",
                                                       "complete",
                                                       "correction",
                                                       "provisional",
                                                       "written_off",
                                                       "missing",
                                                       "incomplete_sources",
                                                       "absent",
                                                       "seconds",
                                                       "time_ns",
                                                       "close_ns",
                                                       "pulses",
                                                       "beam_uah",
                                                       "description_version",
                                                       "stamps"};
  static const std::set<std::string_view> kOfTheSensors{
      "readings",    "unlisted_readings", "in_force", "in_force_from",
      "sensor_gaps", "sensor_doubts",     "rivals",   "lagging"};
  Json json = Json::parse(frame.text());
  for (const auto& [key, value] : json.items()) {
    if (!kOfTheWindow.contains(key) && !(keeps_sensors && kOfTheSensors.contains(key)))
      value.clear();
  }
  json["run"] = nullptr;
  json["withheld"] = keeps_sensors ? "counts" : "all";
  return Bytes::copy_of(to_text(json));
}

Bytes with_late_events_of(const PulseRange& run, const Bytes& frame,
                          const std::map<Pulse, uint64_t>& late) {
  if (late.empty() || late.begin()->first >= run.begin) return frame;
  uint64_t events = 0;
  for (auto one = late.lower_bound(run.begin); one != late.end(); ++one) events += one->second;
  Json json = Json::parse(frame.text());
  json["late"] = events;
  return Bytes::copy_of(to_text(json));
}

}  // namespace halvard::gateway
