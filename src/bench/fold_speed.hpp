#pragma once

#include "instrument/instrument.hpp"

namespace halvard::bench {

/// Events a second of CPU time that this thread takes from packed blocks to encoded deltas. They
/// are the generator's at 40 M events/s, far more than the caches hold. Each window gives a delta
/// for each source, or with `by_share` for each share. Throws `Error` if an event goes uncounted.
double fold_speed(const Instrument& instrument, bool by_share);

}  // namespace halvard::bench
