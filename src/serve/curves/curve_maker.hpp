#pragma once

#include <list>

#include "serve/curves/acceptance.hpp"
#include "serve/curves/counted_pixels.hpp"

namespace halvard::gateway {

/// The acceptance of a measurement that has an incident monitor.
using FindAcceptance = std::function<std::shared_ptr<const Acceptance>(const Measurement&)>;

/// Throws a `Refusal` if their acceptances would be too large.
void check_size(const Instrument& first, const Ingredients& all);

/// `first` is the first description. Throws `Error`, and at once if the curve is too large.
Curve make_curve(const Instrument& first, const Ingredients& ingredients,
                 const FindAcceptance& find_acceptance, PixelNotes& pixel_notes);

/// Works acceptances out, which may take seconds and read pixel files, and keeps the last few.
class Acceptances {
 public:
  explicit Acceptances(Instrument first) : first_(std::move(first)) {}

  const Instrument& instrument() const { return first_; }
  PixelNotes& pixel_notes() { return pixel_notes_; }
  std::shared_ptr<const Acceptance> operator()(const Measurement& measurement);

 private:
  Instrument first_;
  PixelNotes pixel_notes_{first_};
  /// By the checksum of all that they depend on. The last used comes first.
  std::list<std::pair<uint64_t, std::shared_ptr<const Acceptance>>> kept_;
};

}  // namespace halvard::gateway
