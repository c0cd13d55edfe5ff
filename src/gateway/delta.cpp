#include "gateway/delta.hpp"

#include <algorithm>

#include "fold/bins.hpp"
#include "gateway/describe.hpp"

namespace halvard::gateway {
namespace {

/// Enough for a few histograms of the newest window and the one before.
constexpr size_t kUnpackedKept = 8;

}  // namespace

size_t Delta::bytes() const {
  size_t sum = sizeof(Delta);
  for (const Counts& part : counts) {
    for (const HistogramCounts& histogram : part.histograms) sum += histogram.bins.size();
  }
  return sum;
}

std::shared_ptr<const Delta> delta_of(const Commit& commit, const CommitBody& body,
                                      const Settings& settings) {
  if (!commit.frame || commit.hidden || commit.provisional) return nullptr;
  const Frame& frame = *commit.frame;
  Delta delta{.seq = frame.seq,
              .begin = frame.window.begin,
              .end = frame.window.end,
              .run = frame.window.run,
              .settings_version = frame.window.settings_version,
              .complete = frame.complete,
              .exposure = exposure_of(frame),
              .counts = body.counts};
  const Settings& known = commit.settings ? *commit.settings : settings;
  if (known.version == delta.settings_version) {
    for (const HistogramSpec& spec : known.histograms) delta.histograms.push_back(spec.id);
    return std::make_shared<const Delta>(std::move(delta));
  }
  for (const Counts& part : body.counts) {
    for (const HistogramCounts& counts : part.histograms) delta.histograms.push_back(counts.id);
  }
  return std::make_shared<const Delta>(std::move(delta));
}

void Spread::load(const Delta& delta, HistogramId id, uint32_t size) {
  bins_.clear();
  counts_.clear();
  ends_.clear();
  const auto append = [this](uint32_t bin, uint64_t count) {
    bins_.push_back(bin);
    counts_.push_back(count);
  };
  for (const Counts& part : delta.counts) {
    for (const HistogramCounts& histogram : part.histograms) {
      if (histogram.id != id || histogram.size != size) continue;
      const size_t before = bins_.size();
      if (bins::read(histogram, append)) {
        ends_.push_back(bins_.size());
      } else {
        bins_.resize(before);
        counts_.resize(before);
      }
    }
  }
}

void Spread::add_to(std::span<uint64_t> bins) const {
  const uint64_t* count = counts_.data();
  for (const uint32_t bin : bins_) bins[bin] += *count++;
}

void Spread::subtract_from(std::span<uint64_t> bins) const {
  const uint64_t* count = counts_.data();
  for (const uint32_t bin : bins_) bins[bin] -= *count++;
}

uint64_t Spread::count_in(std::span<const BinRun> runs) const {
  uint64_t sum = 0;
  const uint32_t* const first = bins_.data();
  const uint32_t* bin = first;
  for (const size_t stretch_end : ends_) {
    const uint32_t* const end = first + stretch_end;
    for (auto run = runs.begin(); run != runs.end() && bin != end; ++run) {
      if (*bin < run->begin) bin = std::lower_bound(bin, end, run->begin);
      for (; bin != end && *bin < run->end; ++bin) sum += counts_[bin - first];
    }
    bin = end;
  }
  return sum;
}

const Spread& Unpacker::spread(const Delta& delta, HistogramId id, uint32_t size) {
  const auto found = std::ranges::find_if(
      recent_, [&](const Unpacked& item) { return item.seq == delta.seq && item.id == id; });
  const bool known = found != recent_.end();
  Unpacked item;
  if (known || recent_.size() == kUnpackedKept) {
    const auto taken = known ? found : recent_.begin();
    item = std::move(*taken);
    recent_.erase(taken);
  }
  if (!known) item.spread.load(delta, id, size);
  item.seq = delta.seq;
  item.id = id;
  return recent_.emplace_back(std::move(item)).spread;
}

}  // namespace halvard::gateway
