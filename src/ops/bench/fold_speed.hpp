#pragma once

#include <string>

#include "model/instrument/instrument.hpp"

namespace halvard::bench {

/// Events a second of CPU time that this thread takes from packed blocks to encoded deltas. They
/// are the generator's at 40 M events/s, far more than the caches hold. Each window gives a delta
/// for each source, or with `by_share` for each share. Throws `Error` if an event goes uncounted.
double fold_speed(const Instrument& instrument, bool by_share);

/// This machine's CPU, such as "AMD EPYC (family 25, model 1)".
std::string cpu_name();

/// Makes this process use one instruction set. Throws `Error` if it cannot.
void use_vectors(const std::string& name);

}  // namespace halvard::bench
