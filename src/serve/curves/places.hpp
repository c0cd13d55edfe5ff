#pragma once

#include "model/instrument/instrument.hpp"

namespace halvard::gateway {

/// A histogram on which every motor bears that moves a pixel.
HistogramSpec by_every_arm(const Instrument& described);

/// Every pixel's place, as docs/reference/api.md defines it. It may read pixel files, and throw
/// `Error`.
Bytes encode_places(const Instrument& described, uint64_t seq);

}  // namespace halvard::gateway
