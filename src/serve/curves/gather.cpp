#include "serve/curves/gather.hpp"

#include "model/instrument/validate.hpp"
#include "serve/pictures/partly_masked.hpp"
#include "serve/pictures/slice_divisors.hpp"

namespace halvard::gateway {
namespace {

/// Over all the runs of one curve.
constexpr size_t kMaxGatheredCells = size_t{1} << 23;

std::string whose(const Counted& counted) {
  const RunId run = counted.extent.run;
  return fmt::format("'{}' of {}", counted.spec.name,
                     run != kNoRun ? fmt::format("run {}", run) : "these pulses");
}

/// It asks for every sum though some are not ready, so that they are read side by side.
class Gatherer {
 public:
  Gatherer(const Instrument& instrument, const View& view, const FindSum& find_sum,
           PastGeometry& geometry)
      : instrument_(instrument),
        view_(view),
        recipe_(*view.curve),
        find_sum_(find_sum),
        geometry_(geometry),
        all_{recipe_} {}

  std::optional<Ingredients> gather() {
    std::vector<RunId> sample{kNoRun};
    sample.insert(sample.end(), recipe_.also.begin(), recipe_.also.end());
    const std::string& own = view_.histogram;
    const auto or_own = [&](const std::string& name) { return name.empty() ? own : name; };
    const std::string other = or_own(recipe_.reference_histogram);
    all_.sample = measure(own, sample, recipe_.transmission_run);
    all_.background = measure(or_own(recipe_.background_histogram), recipe_.background,
                              recipe_.background_transmission_run);
    all_.reference = measure(other, recipe_.reference, kNoRun);
    all_.reference_background = measure(other, recipe_.reference_background, kNoRun);
    if (!recipe_.transmitted.empty()) all_.empty_beam = monitors(recipe_.empty_beam);
    if (waits_) return std::nullopt;
    const Counted& first = all_.sample.front().detectors;
    if (std::ranges::count(recipe_.also, first.extent.run) > 0)
      throw Refusal(Status::kConflict, "run {} would be added to itself", first.extent.run);
    for (const auto& [term, less] : {std::pair(&all_.sample, &all_.background),
                                     {&all_.reference, &all_.reference_background}}) {
      for (const Measurement& one : *term) check_alike(term->front().detectors, one.detectors);
      for (const Measurement& one : *less) check_alike(term->front().detectors, one.detectors);
    }
    if (!all_.reference.empty()) check_reference(first, all_.reference.front().detectors);
    return std::move(all_);
  }

 private:
  /// With `kNoRun`, it is of the view's own sum.
  View view_of(const std::string& histogram, RunId run) const {
    View view = view_;
    if (run != kNoRun || histogram != view.histogram) view.binning.reset();
    if (run != kNoRun)
      view.span = {.kind = Span::Kind::kRun, .number = run, .part = view.span.part};
    view.histogram = histogram;
    return view;
  }

  const Summed* find(const View& view) {
    const Summed* const summed = find_sum_(view);
    waits_ = waits_ || summed == nullptr;
    return summed;
  }

  Counted copy(const Summed& summed, View view) {
    view.map = summed.spec.axes().size() > 1;
    if (!view.map) std::tie(view.y, view.height, view.rows) = std::tuple(0, View::kAll, 1);
    Cells cells{plan_tiles(instrument_, view, summed.spec)};
    const Tile& tile = cells.tiles.front();
    if ((cells_ += size_t{tile.rows} * tile.columns) > kMaxGatheredCells) {
      throw Refusal(Status::kBadRequest,
                    "its runs have over {} cells together; ask for fewer columns or rows",
                    kMaxGatheredCells);
    }
    reduce(summed, cells);
    const Extent& extent = summed.extent;
    const std::vector<uint64_t> marks{summed.spec.id, extent.run, summed.changed,
                                      extent.complete ? 1U : 0U};
    all_.version = checksum(encode(marks).span(), all_.version) | 1;
    all_.complete = all_.complete && extent.complete;
    return {summed.spec, extent, tile, std::move(cells.values)};
  }

  Counted monitor(const std::string& histogram, RunId run) {
    const View whole = view_of(histogram, run);
    const View view{.histogram = histogram, .span = whole.span};
    const Summed* const summed = find(view);
    if (summed == nullptr) return {};
    const std::vector<Axis> axes = summed->spec.axes();
    if (summed->spec.monitor.empty() || axes.size() != 1 ||
        axes[0].quantity != Quantity::kWavelength)
      throw Refusal(Status::kBadRequest, "'{}' must count a monitor by wavelength alone",
                    histogram);
    Counted counted = copy(*summed, view);
    counted.monitor = instrument_.find_source(summed->spec.monitor);
    if (std::exchange(wavelengths_, axes[0]).value_or(axes[0]) != axes[0]) {
      throw Refusal(Status::kConflict, "{} has other bins than the other monitors' histograms",
                    whose(counted));
    }
    return counted;
  }

  MonitorPair monitors(RunId run) {
    return {monitor(recipe_.incident, run), monitor(recipe_.transmitted, run)};
  }

  Ingredients::Term measure(const std::string& histogram, const std::vector<RunId>& runs,
                            RunId transmission_run) {
    Ingredients::Term term;
    for (const RunId run : runs) {
      Measurement& one = term.emplace_back();
      if (!recipe_.incident.empty()) one.incident = monitor(recipe_.incident, run);
      if (!recipe_.transmitted.empty())
        one.transmission = monitors(transmission_run != kNoRun ? transmission_run : run);
      const View view = view_of(histogram, run);
      const Summed* const summed = find(view);
      if (waits_) continue;
      if (!summed->spec.axis || (one.incident && !summed->spec.monitor.empty())) {
        throw Refusal(Status::kBadRequest, "'{}' {}", histogram,
                      summed->spec.axis ? "has no pixels, and so no solid angle"
                                        : "is a detector image, and a curve needs an axis");
      }
      one.detectors = copy(*summed, view);
      find_divisors(*summed,
                    one.incident ? Normalisation{.by_monitor = one.incident->monitor}
                                 : parse_normalisation(instrument_, recipe_.per),
                    one.detectors);
      find_geometry(*summed, one.detectors);
    }
    return term;
  }

  void find_divisors(const Summed& summed, const Normalisation& per, Counted& counted) const try {
    const std::vector<double> amounts =
        divisors_for(per, instrument_.under(summed.spec.makeup), summed);
    const Tile& tile = counted.tile;
    counted.monitor = per.by_monitor;
    const auto by_cell = [&](const std::vector<double>& given, Amounts kind) {
      std::vector<double> cells;
      for (uint32_t row = 0; row < tile.rows; ++row) {
        std::vector<double> along =
            divisors_along(instrument_, summed.spec, given, tile, row, kind);
        along.resize(tile.columns, along.front());
        cells.insert(cells.end(), along.begin(), along.end());
      }
      return cells;
    };
    counted.divisors = by_cell(amounts, Amounts::kDivisors);
    const std::vector<double> doubts = doubts_for(per, instrument_, summed, amounts);
    if (std::ranges::any_of(doubts, [](double doubt) { return doubt > 0; }))
      counted.doubts = by_cell(doubts, Amounts::kDoubts);
    if (std::ranges::none_of(counted.divisors, [](double divisor) { return divisor > 0; }))
      throw Refusal(Status::kConflict, "its banks were not live for the same beam; choose a bank");
  } catch (const Refusal& refusal) {
    throw Refusal(refusal.status(), "{}: {}", whose(counted), refusal.what());
  }

  bool counts_any(const Counted& counted, const std::vector<PixelRange>& pixels) const {
    return !cells_counting(instrument_.under(counted.spec.makeup), counted.spec, {counted.tile},
                           pixels)
                .empty();
  }

  void find_geometry(const Summed& summed, Counted& counted) {
    std::optional<PastGeometry::Found> found = geometry_.of(summed);
    const bool needs_places = !recipe_.incident.empty();
    if (!found || (needs_places && !geometry_.fill(found->parts))) {
      waits_ = true;
      return;
    }
    if (counts_any(counted, found->masked.partly)) {
      throw Refusal(Status::kConflict,
                    "{} has pixels that were masked for only a part of it; sum the pulses since "
                    "that change, or reduce the run again with one mask",
                    whose(counted));
    }
    if (found->changed && (needs_places || recipe_.ki_over_kf)) {
      throw Refusal(Status::kConflict,
                    "the description changed or a motor moved during {}; sum the pulses since "
                    "then, or reduce the run again with a filter",
                    whose(counted));
    }
    counted.mask = std::move(found->masked.throughout);
    counted.spec.motors = std::move(found->motors);
    counted.parts = std::move(found->parts);
  }

  static Refusal unlike(const Counted& first, const Counted& other, const char* what) {
    return {Status::kConflict, "{} has {} than {}; `halvard reduce` can make them alike",
            whose(other), what, whose(first)};
  }

  void check_alike(const Counted& first, const Counted& other) const {
    if (other.spec.axes() != first.spec.axes()) throw unlike(first, other, "other bins");
    check_pixels(first, other);
  }

  void check_reference(const Counted& sample, const Counted& reference) const {
    // One with only the last axis does for every row.
    if (const std::vector<Axis> axes = reference.spec.axes();
        axes != sample.spec.axes() && axes != std::vector{sample.spec.axis.value()}) {
      throw unlike(sample, reference, "other bins");
    }
    // A direct beam falls on other pixels than a reflected one.
    if (!recipe_.angle_degrees) check_pixels(sample, reference);
  }

  std::vector<std::string> banks_in(const Counted& counted) const {
    const Instrument& instrument = instrument_.under(counted.spec.makeup);
    std::vector<std::string> names;
    for (const uint32_t bank : banks_of(instrument, counted.spec)) {
      if (counted.tile.bank.value_or(bank) == bank) names.push_back(instrument.banks[bank].name);
    }
    return names;
  }

  void check_pixels(const Counted& first, const Counted& other) const {
    const auto pixels = [](const HistogramSpec& spec) {
      return std::tie(spec.region, spec.banks, spec.monitor);
    };
    if (pixels(other.spec) != pixels(first.spec)) throw unlike(first, other, "other pixels");
    if (other.spec.makeup != first.spec.makeup && banks_in(other) != banks_in(first))
      throw unlike(first, other, "other banks");
    // With solid angles, each run's own mask is allowed for.
    if (!recipe_.incident.empty() || other.mask == first.mask) return;
    const Settings one{.mask = first.mask};
    const Settings two{.mask = other.mask};
    if (counts_any(first, masked_under({&one, &two}).partly))
      throw unlike(first, other, "another mask");
  }

  const Instrument& instrument_;
  const View& view_;
  const Recipe& recipe_;
  const FindSum& find_sum_;
  PastGeometry& geometry_;
  Ingredients all_;
  std::optional<Axis> wavelengths_;
  size_t cells_ = 0;
  bool waits_ = false;
};

}  // namespace

std::optional<Ingredients> gather(const Instrument& instrument, const View& view,
                                  const FindSum& find_sum, PastGeometry& geometry) {
  return Gatherer(instrument, view, find_sum, geometry).gather();
}

}  // namespace halvard::gateway
