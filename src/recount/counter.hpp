#pragma once

// The bin rule of docs/instrument.md, one event at a time. It shares no code with the workers' fold
// on purpose: a mistake would have to be made twice to go unseen.

#include <map>
#include <vector>

#include "events/blocks.hpp"
#include "recount/run.hpp"

namespace halvard::recount {

struct Histogram {
  std::vector<uint64_t> bins;
  uint64_t outside = 0;
  /// By source, of the pulses that it spans.
  std::vector<Tallies> tallies;
};

/// Counts of some of a run's events.
struct Sums {
  /// By source.
  std::vector<Tallies> tallies;
  /// In the order of the run's spans.
  std::vector<Histogram> histograms;
  /// By source, and by the pulse that they are tallied under.
  std::map<SourceIndex, std::map<Pulse, Gaps>> uncounted;
  /// By source.
  std::map<SourceIndex, PulseRanges> not_live;

  void add_gaps(SourceIndex source, Pulse at, const Gaps& gaps);
  void add(const Sums& more);
};

/// What the rule needs to know of one run. Any number of threads may count with it.
class Counter {
 public:
  /// Both outlive it.
  Counter(const Instrument& instrument, const Run& run);

  Sums zero() const;
  uint64_t bin_count() const;
  /// Throws `Error` if the blocks are not the events that the record announces.
  void count(SourceIndex source, const Record& record, const Bytes& blocks, Sums& sums) const;

 private:
  /// Pixels are numbered as in the image: bank after bank, by position.
  struct Pixel {
    double flight_path_m = 0;
    double difc = 0;
  };
  struct IdRange {
    PixelRange ids;
    uint32_t first_pixel = 0;
  };
  struct Binning {
    const HistogramSpan* span = nullptr;
    uint64_t size = 0;
    std::vector<double> edges;
    /// Bins for each unit of the axis, or of its logarithm.
    double scale = 0;
    /// By pixel, or `kNoGroup`. Empty for an image or a monitor.
    std::vector<uint32_t> groups;
  };

  void place_pixels();
  std::vector<uint8_t> pixels_in(const std::vector<PixelRange>& ranges) const;
  Binning make_binning(const HistogramSpan& span) const;
  void sift(SourceIndex source, const std::vector<uint8_t>& masked, events::Block& block,
            Tallies& tallies) const;
  void fill(const Binning& binning, SourceIndex source, const events::Block& block,
            Histogram& histogram) const;

  const Instrument& instrument_;
  const Run& run_;
  std::vector<Pixel> pixels_;
  /// By source, in order of id.
  std::vector<std::vector<IdRange>> ids_;
  /// By version of the settings, and pixel.
  std::map<uint64_t, std::vector<uint8_t>> masked_;
  std::vector<Binning> binnings_;
};

}  // namespace halvard::recount
