#pragma once

// What the simulated sample and detector look like, as weights to draw events from.

#include <cstdint>
#include <vector>

#include "adapters/generator/scene.hpp"

namespace halvard::generator {

/// How likely each of a bank's pixels is to be hit, by position. They sum to 1.
std::vector<double> pixel_weights(const Scene& scene, uint32_t bank);

/// A cubic powder's pattern from 0 to `reach`, in `steps` equal steps. Half is in Bragg peaks.
/// d-spacings are in units in which the longest peak is at 3.14, as silicon's is in angstrom.
std::vector<double> powder_weights(double reach, size_t steps);

/// A moderator's spectrum over the range of flight times, in `steps` equal steps.
std::vector<double> moderator_weights(size_t steps);

}  // namespace halvard::generator
