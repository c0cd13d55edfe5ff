#include "compute/fold/totals.hpp"

#include <algorithm>
#include <map>

#include "compute/fold/bins.hpp"
#include "compute/fold/prefetch.hpp"

namespace halvard {
namespace {

using bins::kPageBins;

/// An encoded page this long touches most cache lines of its sum.
constexpr size_t kPrefetchBytes = 96;

/// Zeros until it is first written. Copies share it until one of them writes.
template <class T>
class CopyOnWrite {
 public:
  const T* get() const { return value_.get(); }

  T& edit() {
    if (value_.use_count() == 1) {
      // Dropping a reference orders our writes after the reads of a copy that another thread ended.
      std::shared_ptr<T>(value_).reset();
    } else {
      value_ = value_ ? std::make_shared<T>(*value_) : std::make_shared<T>();
    }
    return *value_;
  }

 private:
  std::shared_ptr<T> value_;
};

struct alignas(64) LowPage {
  std::array<uint8_t, kPageBins> bytes{};
};

/// Adding a delta touches a byte for each bin, and the other eight only once in 256 counts.
struct PageSum {
  CopyOnWrite<LowPage> low;
  CopyOnWrite<bins::WideCounts> wide;

  void add(const bins::Page& page) {
    LowPage& low_page = low.edit();
    if (page.header.bits > 8) return add_page(page, wide.edit());
    bins::WideCounts* counts = nullptr;
    add_narrow_page(page, low_page.bytes, [&](uint32_t place, uint64_t count) {
      if (counts == nullptr) counts = &wide.edit();
      (*counts)[place] += count;
    });
  }

  void read(uint32_t first, std::span<uint64_t> out) const {
    if (low.get() == nullptr) return std::fill(out.begin(), out.end(), 0);
    bins::join_counts(&low.get()->bytes[first],
                      wide.get() != nullptr ? &(*wide.get())[first] : nullptr, out);
  }
};

struct Histogram {
  /// Without its bins.
  HistogramCounts head;
  std::vector<PageSum> pages;

  void add(std::span<const bins::Page> more) {
    pages.resize(bins::pages_for(head.size));
    for (size_t index = 0; index < more.size(); ++index) {
      if (index + 1 < more.size() && more[index + 1].header.bytes() >= kPrefetchBytes) {
        const LowPage* next = pages[more[index + 1].header.number].low.get();
        if (next != nullptr) prefetch(std::as_bytes(std::span(next->bytes)));
      }
      pages[more[index].header.number].add(more[index]);
    }
  }

  Bytes encode() const {
    bins::PageWriter writer;
    for (uint32_t number = 0; number < pages.size(); ++number) {
      const PageSum& page = pages[number];
      if (page.wide.get() != nullptr) {
        bins::WideCounts counts;
        page.read(0, counts);
        writer.write(number, counts);
      } else if (page.low.get() != nullptr) {
        writer.write(number, page.low.get()->bytes, bins::Carries::spare());
      }
    }
    return writer.finish();
  }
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
  std::vector<bins::Page> pages;
  for (const HistogramCounts& part : counts.histograms) {
    pages.clear();
    if (!bins::list_pages(part, pages)) return false;
    Histogram& sum =
        state_->histograms.try_emplace(part.id, Histogram{{part.id, part.size}}).first->second;
    sum.head.size = std::max(sum.head.size, part.size);
    sum.head.binned += part.binned;
    sum.head.outside += part.outside;
    sum.add(pages);
  }
  return true;
}

const Tallies& Totals::tallies() const {
  return state_->tallies;
}

Counts Totals::to_counts() const {
  Counts counts{state_->tallies};
  for (const auto& [id, sum] : state_->histograms) {
    counts.histograms.emplace_back(sum.head).bins = sum.encode();
  }
  return counts;
}

void Totals::read(HistogramId id, uint32_t first, std::span<uint64_t> out) const {
  const auto found = state_->histograms.find(id);
  if (found != state_->histograms.end()) {
    const std::vector<PageSum>& pages = found->second.pages;
    while (!out.empty() && first / kPageBins < pages.size()) {
      const size_t count = std::min<size_t>(out.size(), kPageBins - first % kPageBins);
      pages[first / kPageBins].read(first % kPageBins, out.first(count));
      out = out.subspan(count);
      first += static_cast<uint32_t>(count);
    }
  }
  std::ranges::fill(out, 0);
}

}  // namespace halvard
