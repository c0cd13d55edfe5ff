#pragma once

// The bin rule of docs/reference/instrument.md, for each event by itself. It shares no code with
// the workers' fold on purpose: a mistake would have to be made twice to go unseen.

#include <map>
#include <mutex>
#include <vector>

#include "compute/events/blocks.hpp"
#include "formats/frame_commit.hpp"
#include "model/instrument/revision.hpp"
#include "serve/recount/axis_values.hpp"
#include "serve/recount/neutron.hpp"

namespace halvard::recount {

struct Histogram {
  std::vector<uint64_t> bins;
  uint64_t outside = 0;
  /// By source, of the pulses that it spans.
  std::vector<Tallies> tallies;
  /// The number of the first of `bins`. Partial sums leave out those that they have not needed.
  uint64_t first = 0;

  /// Takes in these bins too, and returns the first of them.
  uint64_t* cover(uint64_t begin, uint64_t end);
};

/// Counts of some of a run's events.
struct Sums {
  /// By source.
  std::vector<Tallies> tallies;
  /// In the order of the rules'.
  std::vector<Histogram> histograms;
  /// By source, and by the pulse that they are tallied under.
  std::map<SourceIndex, std::map<Pulse, Gaps>> uncounted;
  /// By source.
  std::map<SourceIndex, PulseRanges> not_live;
  /// Only of a whole run: the slices of each histogram that has a ledger.
  std::map<HistogramId, std::vector<Exposure>> slices;

  void add_gaps(SourceIndex source, Pulse at, const Gaps& gaps);
  void add(const Sums& more);
};

/// What to count a run into. The histograms need not be those that it was recorded with.
struct Rules {
  /// Only their `spec`, `begin` and `end` matter.
  std::vector<HistogramSpan> histograms;
  /// By version of the settings.
  std::map<uint64_t, std::vector<PixelRange>> masks;
  /// By version of the settings, that of the description, unless it is the first.
  std::map<uint64_t, uint64_t> revisions;
  /// By version of the description. Their tables' values are in `tables`, each once.
  std::map<uint64_t, Parts> parts;
  TableValues tables;

  void add(const Settings& settings);
  MSGPACK_DEFINE(histograms, masks, revisions, parts, tables)
};

/// What the timing stream and a source's own say about its events of one pulse.
struct PulseFacts {
  Pulse pulse;
  uint64_t settings_version = 0;
  bool vetoed = false;
  bool undeclared = false;
  bool binned = false;
  /// Under a band, these two count instead of those three.
  bool not_live = false;
  RecentPulses recent;
  uint64_t into_run = 0;
  /// As in its `Window`.
  bool counts_out_of_band = true;
  /// The histograms that await sensors and take the pulse, each with its sensor's value or 0.
  std::map<HistogramId, double> sorted;
  MSGPACK_DEFINE(pulse, settings_version, vetoed, undeclared, binned, not_live, recent, into_run,
                 sorted, counts_out_of_band)
};

/// Any number of threads may count with it.
class Counter {
 public:
  /// `instrument` outlives it.
  Counter(const Instrument& instrument, Rules rules);

  const Rules& rules() const { return rules_; }
  /// Differs between descriptions of the instrument that would count differently.
  uint64_t geometry_hash() const;
  /// With all the bins, and with none so far.
  Sums zero() const;
  Sums blank() const;
  uint64_t bin_count() const;
  /// Returns how many events there were. Throws `Error` if the blocks are malformed.
  uint64_t count(SourceIndex source, const PulseFacts& facts, const Bytes& blocks,
                 Sums& sums) const;

 private:
  /// Pixels are numbered as in the image: bank after bank, by position.
  struct IdRange {
    PixelRange ids;
    uint32_t first_pixel = 0;
  };
  struct Geometry {
    Geometry(const Instrument& instrument, const Rules& rules);

    Beamline beamline;
    /// By pixel.
    std::vector<double> flight_paths_m;
    std::vector<double> difcs;
    /// Empty if those two do for every histogram.
    std::vector<PixelGeometry> pixels;
    /// Empty unless a histogram goes by columns or rows.
    std::vector<PixelGrid::Cell> cells;
    bool has_three_terms = false;
    /// By source.
    std::vector<double> monitor_paths_m;
  };
  struct Scale {
    Axis axis;
    std::vector<double> edges;
    /// Bins for each unit of the axis, or of its logarithm.
    double density = 0;
  };
  struct Binning {
    const HistogramSpan* span = nullptr;
    uint64_t size = 0;
    uint64_t group_size = 0;
    std::vector<Scale> scales;
    /// By pixel, or `kNoGroup`. Empty for an image or a monitor.
    std::vector<int32_t> groups;
    /// By source, the first bin that its events can reach, and one past the last.
    std::vector<std::pair<uint64_t, uint64_t>> reach;
  };

  std::shared_ptr<const Geometry> geometry_under(uint64_t version) const;
  std::vector<uint8_t> pixels_in(const std::vector<PixelRange>& ranges) const;
  std::shared_ptr<const std::vector<uint8_t>> masked_under(uint64_t version) const;
  Binning make_binning(const HistogramSpan& span) const;
  std::pair<uint64_t, uint64_t> reach_of(const Binning& binning, SourceIndex source) const;
  void sift(SourceIndex source, const std::vector<uint8_t>& masked, events::Block& block,
            Tallies& tallies) const;
  void fill(const Binning& binning, const Geometry& geometry, SourceIndex source,
            const Flights& block, const PulseFacts& facts, Histogram& histogram) const;
  /// These two add to the bins that the source can reach, and return how many events they binned.
  uint64_t fill_by_time(const Binning& binning, const Geometry& geometry, SourceIndex source,
                        const Flights& block, uint64_t* bins) const;
  uint64_t fill_by_any(const Binning& binning, const Geometry& geometry, SourceIndex source,
                       const Flights& block, const PulseFacts& facts, uint64_t* bins) const;
  void unwrap(SourceIndex source, const Geometry& geometry, const PulseFacts& facts, Flights& block,
              Tallies& tallies) const;

  const Instrument& instrument_;
  Rules rules_;
  uint32_t pixel_count_ = 0;
  std::shared_ptr<const Geometry> first_geometry_;
  /// By version of the description: a few.
  mutable std::map<uint64_t, std::shared_ptr<const Geometry>> geometries_;
  mutable std::mutex placing_;
  /// By source, in order of id.
  std::vector<std::vector<IdRange>> ids_;
  /// By version of the settings, and pixel unless none is masked: a few, since a run may have very
  /// many.
  mutable std::map<uint64_t, std::shared_ptr<const std::vector<uint8_t>>> masked_;
  mutable std::mutex masking_;
  std::vector<Binning> binnings_;
};

}  // namespace halvard::recount
