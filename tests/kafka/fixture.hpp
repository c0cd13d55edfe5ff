#pragma once

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/cursor.hpp"
#include "model/instrument/load.hpp"

namespace halvard::kafka {

inline constexpr int64_t kStartNs = 1'700'000'000'000'000'000;
inline constexpr int64_t kStartMs = kStartNs / 1'000'000;
inline constexpr int64_t kPeriodNs = 100'000'000;
inline constexpr int64_t kNowNs = kStartNs + (10'000 * kPeriodNs);

/// Positions in `test_places`.
enum Lanes : uint8_t { kEventsA, kEventsB, kMotion, kRuns };

/// The sources are timing, left, right, monitor and sample.
inline Instrument test_instrument() {
  return parse_instrument(R"(
    [[instrument]]
    name = "test"
    pulse_hz = 10
    shares_timing_clock = ["sample"]
    bank = [{name = "left", width = 10, height = 10, first_id = 1},
            {name = "right", width = 10, height = 10, first_id = 201}]
    monitor = [{name = "monitor"}]
    sensor = [{name = "temperature"}]
    histogram = [{name = "image"}])");
}

inline Config test_config(bool timing) {
  return {.topics = {{"events", {.detectors = true, .monitors = true, .timing = timing}},
                     {"motion", {.readings = true}},
                     {"runs", {.runs = true}}},
          .names = {{"SIM:T.RBV", "temperature"}},
          .disorder = 300ms};
}

inline std::vector<Place> test_places() {
  return {{{"events", 0}}, {{"events", 1}}, {{"motion", 0}}, {{"runs", 0}}};
}

}  // namespace halvard::kafka
