#pragma once

#include <list>

#include "serve/curves/acceptance.hpp"
#include "serve/curves/ingredients.hpp"

namespace halvard::gateway {

/// The acceptance of a measurement that has an incident monitor.
using FindAcceptance = std::function<std::shared_ptr<const Acceptance>(const Measurement&)>;

/// It does no I/O. `first` is the first description. Throws `Error`.
Curve make_curve(const Instrument& first, const Ingredients& ingredients,
                 const FindAcceptance& find_acceptance);

/// Works acceptances out, which may take seconds and read pixel files, and keeps the last few.
class Acceptances {
 public:
  explicit Acceptances(Instrument first) : first_(std::move(first)) {}

  const Instrument& instrument() const { return first_; }
  std::shared_ptr<const Acceptance> operator()(const Measurement& measurement);

 private:
  Instrument first_;
  /// By the checksum of all that they depend on. The last used comes first.
  std::list<std::pair<uint64_t, std::shared_ptr<const Acceptance>>> kept_;
};

}  // namespace halvard::gateway
