#include "serve/queries/scan_sums.hpp"

#include <ranges>

#include "model/instrument/pixels.hpp"
#include "model/instrument/slicing.hpp"
#include "serve/api/limits.hpp"
#include "serve/pictures/partly_masked.hpp"

namespace halvard::gateway {
namespace {

/// As `Exposure::mask` has it for frames that differ in their masks.
constexpr uint64_t kMasksDiffer = 2;

bool counts_alike(HistogramSpec one, const HistogramSpec& other) {
  one.id = other.id;
  return one == other;
}

std::string key_of_scan_sum(const View& view, const Scope& scope) {
  View wanted = view.curve
                    ? for_one_run(view)
                    : View{.histogram = view.histogram, .span = view.span, .binning = view.binning};
  wanted.coarse = false;
  const std::string key = wanted.key();
  return fmt::format("{} {}{}", key.size(), key, scope.key());
}

}  // namespace

View for_one_run(View view) {
  const Recipe& whole = view.curve.value();
  view.curve = Recipe{.per = whole.per,
                      .incident = whole.incident,
                      .ki_over_kf = whole.ki_over_kf,
                      .text = to_text(Json{whole.per, whole.incident, whole.ki_over_kf})};
  return view;
}

void ScanSum::add(const Instrument& instrument, const Summed& run, const PastGeometry::Found& found,
                  const std::vector<std::string>& its_notes) {
  Parts its_groupings = without_values(found.parts);
  std::erase_if(its_groupings, [&](const auto& part) {
    return !part.first.starts_with("grouping/") || !goes_by(run.spec, Quantity::kGroup);
  });
  if (!summed) {
    const uint32_t size = stored_size(instrument, run.spec);
    summed = {.spec = run.spec, .bins = DenseBins(size)};
    summed_bytes = size * sizeof(uint64_t);
    masked = {found.masked.throughout};
    groupings = its_groupings;
  }
  if (!counts_alike(run.spec, summed->spec) || its_groupings != groupings) {
    throw Refusal(Status::kConflict,
                  "'{}' of run {} has other bins, pixels or groups than that of run {}; `halvard "
                  "reduce` can make them alike",
                  run.spec.name, run.extent.run, summed->extent.first_run);
  }
  masked = with_mask(masked, found.masked.throughout);
  std::ranges::copy(counted_partly(instrument.under(run.spec.makeup), run, found.masked),
                    std::back_inserter(masked.partly));
  masked.partly = normalise(std::move(masked.partly));
  summed->bins.add(run.bins);
  summed->extent.add_run(run.extent);
  summed->extent.exposure.mask =
      masked.partly.empty() ? hash_of_mask(masked.throughout) : kMasksDiffer;
  if (notes.empty()) notes = its_notes;
}

uint64_t ScanSum::version(size_t runs_of_scan) const {
  uint64_t sum = runs_of_scan;
  for (const ScanRun& run : runs) sum = checksum(encode(std::pair(run.id, run.mark)).span(), sum);
  return sum | 1;
}

size_t ScanSum::bytes() const {
  // A second stack is made beside the one that is shown.
  return summed_bytes + (first ? 2 * first->detectors.counts.size() * sizeof(StackedCell) : 0);
}

ScanSum* ScanSums::hold(const View& view, const Scope& scope, const std::vector<ScanRun>& runs,
                        Instant listed_at) {
  const std::string key = key_of_scan_sum(view, scope);
  const auto is_full = [this] {
    size_t bytes = 0;
    for (const ScanSum& one : held_ | std::views::values) bytes += one.bytes();
    return held_.size() >= kMaxScanSums || bytes >= kMaxScanBytes;
  };
  if (!held_.contains(key) && is_full()) {
    drop_unused_for(kLinger);
    while (is_full()) {
      if (!drop_one_of_greediest(scope.key()))
        throw Refusal(Status::kUnavailable, "this gateway holds as many sums of scans as it may");
    }
  }
  ScanSum& sum = held_[key];
  if (std::ranges::mismatch(sum.runs, runs).in1 != sum.runs.end()) {
    if (listed_at < sum.listed_at) return nullptr;
    sum = {};
  }
  sum.scope = scope.key();
  sum.listed_at = std::max(sum.listed_at, listed_at);
  // One that has failed is left to be swept, and is then tried afresh.
  if (!sum.failure.empty()) throw Refusal(Status::kConflict, "{}", sum.failure);
  sum.used = env_.now();
  return &sum;
}

void ScanSums::sweep() {
  drop_unused_for(kScanLinger);
  std::erase_if(held_, [this](const auto& item) {
    return !item.second.failure.empty() && env_.now() - item.second.used > kLinger;
  });
}

bool ScanSums::drop_one_of_greediest(const std::string& asker) {
  std::map<std::string, size_t> counts;
  for (const ScanSum& one : held_ | std::views::values) ++counts[one.scope];
  const auto victim = std::ranges::min_element(held_, {}, [&counts](const auto& item) {
    return std::pair(kMaxScanSums - counts.at(item.second.scope), item.second.used);
  });
  // With a lead of only one, two could take a place from each other for ever.
  if (victim == held_.end() || counts.at(victim->second.scope) < counts[asker] + 2) return false;
  held_.erase(victim);
  return true;
}

void ScanSums::drop_unused_for(Duration time) {
  std::erase_if(held_, [&](const auto& item) { return env_.now() - item.second.used > time; });
}

}  // namespace halvard::gateway
