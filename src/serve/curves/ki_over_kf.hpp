#pragma once

// The factor ki / kf differs from one bin of energy transfer to the next, so each bin is weighed
// before any are joined.

#include "serve/curves/ingredients.hpp"

namespace halvard::gateway {

/// The same bins, with none joined along energy transfer. Throws a `Refusal` if the tile has no
/// such side.
Tile unjoined_tile(const HistogramSpec& spec, Tile tile);

/// One cell's counts, each times its ki / kf.
struct Weighed {
  double sum = 0;
  double variance = 0;
};

/// By cell, from the `unjoined` counts. A cell is NaN if it has only energies that no neutron can
/// lose, or has counts at such an energy.
std::vector<Weighed> weigh_by_ki_over_kf(const Counted& counted, FixedEnergy fixed);

}  // namespace halvard::gateway
