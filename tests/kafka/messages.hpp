#pragma once

// Messages as a facility's producers write them.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"

namespace halvard::kafka {

struct Burst {
  int64_t time_ns = 0;
  std::vector<int32_t> pixels;
  std::vector<int32_t> tofs_ns;
};

Bytes ev44(const std::string& source, const std::vector<Burst>& pulses, int64_t id = 1);
Bytes f144(const std::string& source, int64_t time_ns, double value);
Bytes al00(const std::string& source, int64_t time_ns, int severity);
Bytes ep01(const std::string& source, int64_t time_ns, bool connected);
Bytes un00(const std::string& source, int64_t time_ns, const std::string& unit);
Bytes vc00(int64_t time_ns, uint32_t mask);
Bytes pu00(int64_t time_ns, std::optional<float> charge_uah, uint32_t veto_bits = 0,
           const std::string& source = "timing", int64_t id = 1);
Bytes pl72(const std::string& name, uint64_t start_ms, uint64_t stop_ms = 0);
/// As ESS sends it to the topic of all instruments: with no run's name, and a stop ten years ahead.
Bytes pooled_pl72(const std::string& instrument, const std::string& job, uint64_t start_ms);
Bytes run_stop(const std::string& name, uint64_t stop_ms);
/// As ISIS sends them, for a run called `run`. A `gps_ns` of 0 is none.
Bytes isis_start(const std::string& job, uint64_t start_ms, int64_t gps_ns = 0,
                 uint32_t periods = 1);
Bytes isis_stop(const std::string& job, uint64_t stop_ms, int64_t gps_ns = 0, bool aborts = false);
/// The same table under another identifier.
Bytes as_schema(const char* schema, const Bytes& message);

}  // namespace halvard::kafka
