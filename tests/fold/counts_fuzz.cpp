// Any bytes are either refused as bins, or merge and total to the same sum as they read.

#include "base/check.hpp"
#include "compute/fold/bins.hpp"
#include "compute/fold/totals.hpp"
#include "fold/naive.hpp"

namespace halvard::fold_testing {
namespace {

void fuzz(const Bytes& bytes) {
  const Counts part{{}, {{1, 2 * bins::kPageBins + 1500, 0, 0, bytes}}};
  const std::optional<Counts> merged = merge(std::array{part, part, part});
  Totals totals;
  for (int count = 0; count < 3; ++count) HALVARD_CHECK(totals.add(part) == merged.has_value());
  if (!merged) return;
  PlainCounts sum = plain(part);
  // Three times a count that is not 0 never wraps to 0.
  for (auto& [bin, count] : sum.histograms[1].bins) count *= 3;
  HALVARD_CHECK(same(merged, sum));
  HALVARD_CHECK(encode(totals.to_counts()) == encode(encoded(sum)));
}

}  // namespace
}  // namespace halvard::fold_testing

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  halvard::fold_testing::fuzz(halvard::Bytes::copy_of({data, size}));
  return 0;
}
