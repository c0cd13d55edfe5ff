#pragma once

// The rate of a picture's total, so that a client which wants one number has nothing to work out.

#include "serve/pictures/picture.hpp"

namespace halvard::gateway {

/// The `rate` of docs/reference/api.md. Null unless each tile is one cell.
Json describe_rate(const Instrument& instrument, const Summed& summed, const Cells& cells);

}  // namespace halvard::gateway
