#pragma once

// What a curve says of itself where its values or errors may not be exact.

#include "serve/curves/curve_maker.hpp"

namespace halvard::gateway {

/// Sentences for users, none twice. `first` is the first description. Throws a `Refusal` if a
/// monitor lacks too many of the detectors' wavelengths for a note to do.
std::vector<std::string> notes_on(const Instrument& first, const Ingredients& all,
                                  const FindAcceptance& find_acceptance, PixelNotes& pixel_notes);

std::string note_on_weak(size_t cells);
std::string note_on_wide(size_t cells);

struct SharpEdges;
std::string note_on(const SharpEdges& sharp);
std::string note_on_hidden(const SharpEdges& hidden);

}  // namespace halvard::gateway
