#include "fold/counts.hpp"

#include "fold/totals.hpp"

namespace halvard {

std::optional<Counts> merge(std::span<const Counts> parts) {
  Totals sum;
  for (const Counts& part : parts) {
    if (!sum.add(part)) return std::nullopt;
  }
  return sum.to_counts();
}

}  // namespace halvard
