#include "fold/totals.hpp"

#include <array>
#include <map>

#include "fold/bins.hpp"
#include "instrument/validate.hpp"

namespace halvard {
namespace {

constexpr uint32_t kPageBins = 1024;
using Page = std::array<uint64_t, kPageBins>;

struct Histogram {
  HistogramCounts head;
  std::vector<std::shared_ptr<Page>> pages;
};

}  // namespace

struct Totals::State {
  Tallies tallies;
  std::map<HistogramId, Histogram> histograms;
};

Totals::Totals() : state_(std::make_unique<State>()) {}
Totals::Totals(const Totals& other) : state_(std::make_unique<State>(*other.state_)) {}
Totals::Totals(Totals&& other) noexcept = default;
Totals::~Totals() = default;

Totals& Totals::operator=(Totals other) noexcept {
  state_.swap(other.state_);
  return *this;
}

bool Totals::add(const Counts& counts) {
  state_->tallies += counts.tallies;
  for (const HistogramCounts& part : counts.histograms) {
    if (part.size > kMaxHistogramBins) return false;
    Histogram& sum =
        state_->histograms.try_emplace(part.id, Histogram{{part.id, part.size}}).first->second;
    if (sum.head.size != part.size) return false;
    sum.pages.resize(part.size / kPageBins + 1);
    sum.head.binned += part.binned;
    sum.head.outside += part.outside;
    const bool sound = bins::read(part, [&](uint32_t bin, uint64_t count) {
      std::shared_ptr<Page>& page = sum.pages[bin / kPageBins];
      if (page.use_count() != 1)
        page = page ? std::make_shared<Page>(*page) : std::make_shared<Page>();
      (*page)[bin % kPageBins] += count;
    });
    if (!sound) return false;
  }
  return true;
}

const Tallies& Totals::tallies() const {
  return state_->tallies;
}

Counts Totals::to_counts() const {
  Counts counts{state_->tallies};
  for (const auto& [id, sum] : state_->histograms) {
    bins::Writer writer;
    for (uint32_t page = 0; page < sum.pages.size(); ++page) {
      for (uint32_t bin = 0; sum.pages[page] && bin < kPageBins; ++bin) {
        writer.add(page * kPageBins + bin, (*sum.pages[page])[bin]);
      }
    }
    counts.histograms.emplace_back(sum.head).bins = writer.finish();
  }
  return counts;
}

void Totals::read(HistogramId id, uint32_t first, std::span<uint64_t> out) const {
  std::ranges::fill(out, 0);
  const auto found = state_->histograms.find(id);
  if (found == state_->histograms.end()) return;
  const auto& pages = found->second.pages;
  for (size_t at = 0, bin = first; at < out.size() && bin / kPageBins < pages.size(); ++at, ++bin) {
    if (const auto& page = pages[bin / kPageBins]) out[at] = (*page)[bin % kPageBins];
  }
}

}  // namespace halvard
