#pragma once

// Where a source joins an instrument, and under which names it may.

#include <optional>
#include <string>
#include <vector>

#include "model/instrument/instrument.hpp"
#include "runtime/env.hpp"

namespace halvard {

/// The addresses of an instrument's ingests.
std::vector<Address> ingest_addresses(const Instrument& instrument);

/// Of those that may join.
std::vector<std::string> source_names(const Instrument& instrument);

/// Why `name` is not one of the instrument's sources, if it is not.
[[nodiscard]] std::optional<std::string> check_source_name(const Instrument& instrument,
                                                           std::string_view name);

/// The same, or that it has been retired.
[[nodiscard]] std::optional<std::string> check_may_join(const Instrument& instrument,
                                                        std::string_view name);

}  // namespace halvard
