#pragma once

// What a curve says of itself where its values or errors may not be exact.

#include "serve/curves/ingredients.hpp"

namespace halvard::gateway {

/// Sentences for users, none twice. `first` is the first description.
std::vector<std::string> notes_on(const Instrument& first, const Ingredients& all);

/// The part of a monitor's neutrons whose wavelengths are off its histogram's axis.
double off_its_axis(const Counted& monitor);

}  // namespace halvard::gateway
