#pragma once

// A run's preset, fields, gates and sensors in JSON. The parsers throw a `Refusal`.

#include "formats/frame_commit.hpp"
#include "serve/api/fields.hpp"

namespace halvard::gateway {

Preset parse_preset(const Json& json);
RunFields parse_run_fields(const Json& json);
Gates parse_gates(const Json& json);
/// From `[low, high]`, where null stands for no bound.
ValueRange parse_value_range(const Json& json, std::string_view name);

Json describe(const Preset& preset);
Json describe(const RunFields& fields);
Json describe_gates(const RunSummary& run);
Json describe_sensors(const RunSummary& run);
Json describe(const PulseRanges& ranges);

}  // namespace halvard::gateway
