#pragma once

// The rate of a picture's total, so that a client which wants one number has nothing to work out.

#include "serve/api/masks.hpp"
#include "serve/pictures/picture.hpp"

namespace halvard::gateway {

/// The `rate` of docs/reference/api.md. Null unless each tile is one cell.
Json describe_rate(const Instrument& instrument, const Summed& summed, const Cells& cells);
/// A run's `rates`, by the same rule. Only its extent is needed. `masked` is null if the masks of
/// its pulses cannot be read.
Json describe_rates(const Instrument& instrument, const Summed& run, const Masked* masked);

}  // namespace halvard::gateway
