#pragma once

// What a curve says of itself where its values or errors may not be exact.

#include "serve/curves/curve_maker.hpp"

namespace halvard::gateway {

/// Of a reference in one cell, less its background. `over_few` is the sample's counts in such
/// cells.
inline constexpr double kTooFewCounts = 5;

/// Sentences for users, none twice. `first` is the first description. Throws a `Refusal` if a
/// monitor lacks too many of the detectors' wavelengths for a note to do.
std::vector<std::string> notes_on(const Instrument& first, const Ingredients& all,
                                  const FindAcceptance& find_acceptance, PixelNotes& pixel_notes,
                                  double over_few);

struct SharpEdges;
std::string note_on(const SharpEdges& sharp);
std::string note_on_hidden(const SharpEdges& hidden);

}  // namespace halvard::gateway
