#pragma once

// What a run may be ordered with.

#include "formats/commands.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard::ingest {

inline constexpr size_t kMaxRunFields = 32;
inline constexpr size_t kMaxRunFieldBytes = 4096;
inline constexpr size_t kMaxGates = 8;
/// The root adds them up for every frame.
inline constexpr uint64_t kMaxPresetBins = uint64_t{1} << 20;

/// What is wrong with an order to start a run whatever the instrument is doing, if anything.
[[nodiscard]] std::optional<std::string> check_run_order(const Instrument& instrument,
                                                         const Command& command);

void give_units(const Instrument& described, Gates& gates);

/// Which histogram or sensor a run would lack, if any.
[[nodiscard]] std::optional<std::string> check_needs(const Instrument& described,
                                                     const Settings& settings, const Preset& preset,
                                                     const Gates& gates);

}  // namespace halvard::ingest
