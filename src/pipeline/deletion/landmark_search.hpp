#pragma once

#include "model/instrument/instrument.hpp"
#include "storage/log/landmark.hpp"

namespace halvard::deletion {

/// Finds the entry of the timing stream that closes the pulses before `end`, which is not 0. It
/// calls back once, with nothing if that entry is lost. The callback may not drop the result.
[[nodiscard]] std::shared_ptr<void> search_landmark(
    log::Client& log, const Instrument& instrument, Pulse end,
    std::function<void(std::optional<log::Landmark>)> done);

}  // namespace halvard::deletion
