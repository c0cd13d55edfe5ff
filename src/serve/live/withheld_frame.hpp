#pragma once

#include "base/codec.hpp"

namespace halvard::gateway {

/// A frame's JSON as someone gets it who may not see its run. It keeps what says that the windows
/// go on, and blanks every other key, including any that is added later.
Bytes withhold(const Bytes& frame, bool keeps_sensors);

}  // namespace halvard::gateway
