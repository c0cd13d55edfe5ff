#include "serve/curves/gather.hpp"

#include <ranges>

#include "model/instrument/needs.hpp"
#include "model/instrument/slicing.hpp"
#include "model/instrument/validate.hpp"
#include "serve/curves/counted_pixels.hpp"
#include "serve/curves/ki_over_kf.hpp"
#include "serve/curves/stack.hpp"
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

auto pixels_of(const HistogramSpec& spec) {
  return std::tie(spec.region, spec.banks, spec.monitor);
}

/// It asks for every sum though some are not ready, so that they are read side by side.
class Gatherer {
 public:
  Gatherer(const Instrument& instrument, const View& view, const FindSum& find_sum,
           const CountLate& count_late, PastGeometry& geometry, StackedScan scan = {})
      : instrument_(instrument),
        view_(view),
        recipe_(*view.curve),
        find_sum_(find_sum),
        count_late_(count_late),
        geometry_(geometry),
        scan_(std::move(scan)),
        all_{recipe_} {}

  std::optional<Ingredients> gather() {
    std::vector<RunId> sample = recipe_.also;
    scan_.stack ? take_scan() : void(sample.insert(sample.begin(), kNoRun));
    const std::string& own = view_.histogram;
    const auto or_own = [&](const std::string& name) { return name.empty() ? own : name; };
    const std::string other = or_own(recipe_.reference_histogram);
    std::ranges::move(measure(own, sample, recipe_.transmission_run, recipe_.ki_over_kf),
                      std::back_inserter(all_.sample));
    all_.background = measure(or_own(recipe_.background_histogram), recipe_.background,
                              recipe_.background_transmission_run, recipe_.ki_over_kf);
    all_.reference = measure(other, recipe_.reference, kNoRun, /*weighed=*/false);
    all_.reference_background =
        measure(other, recipe_.reference_background, kNoRun, /*weighed=*/false);
    if (!recipe_.transmitted.empty()) all_.empty_beam = monitors(recipe_.empty_beam);
    if (waits_) return std::nullopt;
    for (auto* term :
         {&all_.sample, &all_.background, &all_.reference, &all_.reference_background}) {
      for (Measurement& one : *term) {
        if (one.flux)
          one.incident = (all_.empty_beam ? all_.empty_beam->before : *one.flux).monitor;
      }
    }
    const Counted& first = all_.sample.front().detectors;
    for (const Measurement& one : all_.sample | std::views::drop(1)) {
      const Extent& extent = one.detectors.extent;
      if (extent.run == first.extent.run || extent.overlaps(first.extent))
        throw Refusal(Status::kConflict, "run {} would be added to itself", extent.run);
    }
    for (const auto& [term, less] : {std::pair(&all_.sample, &all_.background),
                                     {&all_.reference, &all_.reference_background}}) {
      for (const Measurement& one : *term) check_alike(term->front().detectors, one.detectors);
      const bool is_beside = term == &all_.sample && takes_background_beside(first);
      for (const Measurement& one : *less)
        check_alike((is_beside ? less : term)->front().detectors, one.detectors);
    }
    if (!all_.reference.empty()) check_reference(first, all_.reference.front().detectors);
    all_.version = checksum(encode(all_.late_left_out).span(), all_.version) | 1;
    for (const std::string& note : all_.run_notes)
      all_.version = checksum(encode(note).span(), all_.version) | 1;
    return std::move(all_);
  }

  /// A sum with many divisors is copied whole, which is too dear until the curve is known to be
  /// new.
  bool lacks_copies() const { return lacks_copies_; }
  std::optional<Ingredients> gather_with_copies() {
    copies_sums_ = true;
    return gather();
  }

  std::optional<Ingredients> gather_like(const std::optional<Measurement>& first) {
    is_for_stack_ = true;
    if (first && first->flux) wavelengths_ = first->flux->spec.axis;
    std::optional<Ingredients> all = gather_with_copies();
    if (all && first) check_alike(first->detectors, all->sample.front().detectors);
    return all;
  }

 private:
  void take_scan() {
    const Stack& stack = *scan_.stack;
    if (!stack.refusal.empty() && scan_.runs_to_come == 0)
      throw Refusal(Status::kConflict, "{}", stack.refusal);
    Counted& counted =
        all_.sample.emplace_back(Measurement{.detectors = stack.detectors, .stack = scan_.stack})
            .detectors;
    counted.extent.runs_to_come = scan_.runs_to_come;
    of_map_ = counted.spec.axes().size() > 1;
    all_.version = scan_.version;
    all_.complete = counted.extent.complete && scan_.runs_to_come == 0;
    const LateNews late = count_late_(view_);
    const Summed pulses{counted.spec, DenseBins(), counted.extent};
    for (std::string& note : notes_from_run(instrument_, pulses, view_.span, counted.monitor,
                                            late.doubts, late.shortfalls))
      all_.run_notes.insert(std::move(note));
  }

  /// With `kNoRun`, it is of the view's own sum.
  View view_of(const std::string& histogram, RunId run) const {
    View view = view_;
    if (run != kNoRun || histogram != view.histogram) view.binning.reset();
    if (run != kNoRun)
      view.span = {.kind = Span::Kind::kRun, .number = run, .part = view.span.part};
    view.histogram = histogram;
    return view;
  }

  /// `monitor` is the one that it is divided by.
  const Summed* find(const View& view, std::optional<SourceIndex> monitor = {}) {
    const Summed* const summed = find_sum_(view);
    waits_ = waits_ || summed == nullptr;
    if (summed == nullptr) return nullptr;
    const RunId run = summed->extent.run;
    const LateNews late = count_late_(view);
    if (view.span.kind == Span::Kind::kRun && view.span.part == RunPart::kOnTime &&
        late.events != 0U)
      all_.late_left_out[run] = late.events;
    for (std::string& note :
         notes_from_run(instrument_, *summed, view.span, monitor, late.doubts, late.shortfalls))
      all_.run_notes.insert(std::move(note));
    return summed;
  }

  std::vector<uint64_t> counts_of(const Summed& summed, const Tile& tile) {
    if ((cells_ += size_t{tile.rows} * tile.columns) > kMaxGatheredCells) {
      throw Refusal(Status::kBadRequest,
                    "its runs have over {} cells together; ask for fewer columns or rows",
                    kMaxGatheredCells);
    }
    Cells cells{{tile}};
    reduce(summed, cells);
    return std::move(cells.values);
  }

  Counted copy(const Summed& summed, const View& view) {
    const Tile tile = plan_tiles(instrument_, view, summed.spec).front();
    const Extent& extent = summed.extent;
    const std::vector<uint64_t> marks{summed.spec.id, extent.run, summed.changed,
                                      extent.complete ? 1U : 0U};
    all_.version = checksum(encode(marks).span(), all_.version) | 1;
    all_.complete = all_.complete && extent.complete;
    return {summed.spec, extent, tile, counts_of(summed, tile)};
  }

  /// The view's rectangle as it applies to that histogram. The sample's own comes first.
  View rectangle_in(const HistogramSpec& spec, View view) {
    view.map = spec.axes().size() > 1;
    const bool is_own = !of_map_;
    if (is_own) of_map_ = view.map;
    if (view.map) return view;
    if (is_own && (view.layer != 0 || view.layers != View::kAll))
      throw Refusal(Status::kBadRequest, "'{}' has one axis, and so no layers", spec.name);
    // A reference of one axis divides every row of a map.
    if (of_map_ == true) std::tie(view.y, view.height, view.rows) = std::tuple(0, View::kAll, 1);
    if (view.rows == View::kAll) view.rows = 1;
    return view;
  }

  View monitor_view(const std::string& histogram, RunId run) const {
    return {.histogram = histogram, .span = view_of(histogram, run).span};
  }

  Counted monitor(const View& view) {
    const Summed* const summed = find(view);
    if (summed == nullptr) return {};
    const std::vector<Axis> axes = summed->spec.axes();
    if (summed->spec.monitor.empty() || axes.size() != 1 || !summed->spec.cuts.empty() ||
        axes[0].quantity != Quantity::kWavelength)
      throw Refusal(Status::kBadRequest, "'{}' must count a monitor by wavelength alone",
                    view.histogram);
    Counted counted = copy(*summed, view);
    counted.monitor = instrument_.find_source(summed->spec.monitor);
    if (std::exchange(wavelengths_, axes[0]).value_or(axes[0]) != axes[0]) {
      throw Refusal(Status::kConflict, "{} has other bins than the other monitors' histograms",
                    whose(counted));
    }
    return counted;
  }

  MonitorPair monitors(RunId run) {
    const View before = monitor_view(recipe_.incident, run);
    const View after = monitor_view(recipe_.transmitted, run);
    MonitorPair pair{monitor(before), monitor(after)};
    check_bands(before, pair.before, after, pair.after);
    return pair;
  }

  std::optional<PastBand> band_of(const View& view) {
    const Summed* const summed = find(view);
    const std::optional<PastBand> band = waits_ ? std::nullopt : geometry_.band_of(*summed);
    waits_ = !band;
    return band;
  }

  /// A spectrum stands in for that of other pulses only if the choppers did the same in all.
  void check_bands(const View& view, const Counted& counted, const View& monitors_view,
                   const Counted& monitor) {
    const auto pulses = [](const Extent& extent) {
      return std::tie(extent.begin, extent.end, extent.exposure.good_pulses);
    };
    const bool same_pulses = pulses(counted.extent) == pulses(monitor.extent);
    const bool both_live = ((counted.spec.id | monitor.spec.id) & Reduction::kIdBit) == 0;
    if (waits_ || (same_pulses && both_live)) return;
    const std::optional<PastBand> one = band_of(view);
    const std::optional<PastBand> other = band_of(monitors_view);
    if (!one || !other) return;
    if (one->ends_like(*other) && (same_pulses || (!one->changed && !other->changed))) return;
    throw Refusal(Status::kConflict,
                  "{} was not counted under the same band as {}; reduce both with the same filter "
                  "and parts",
                  whose(monitor), whose(counted));
  }

  Ingredients::Term measure(const std::string& histogram, const std::vector<RunId>& runs,
                            RunId transmission_run, bool weighed) {
    const bool transmits = !recipe_.transmitted.empty() && transmission_run == kNoRun;
    Ingredients::Term term;
    for (const RunId run : runs) {
      Measurement& one = term.emplace_back();
      const View flux = monitor_view(transmits ? recipe_.transmitted : recipe_.incident, run);
      if (!recipe_.incident.empty()) one.flux = monitor(flux);
      if (transmission_run != kNoRun) one.transmission = monitors(transmission_run);
      const View view = view_of(histogram, run);
      const Summed* const summed = find(view);
      if (waits_) continue;
      if (!summed->spec.axis || (one.flux && !summed->spec.monitor.empty())) {
        throw Refusal(Status::kBadRequest, "'{}' {}", histogram,
                      summed->spec.axis ? "has no pixels, and so no solid angle"
                                        : "is a detector image, and a curve needs an axis");
      }
      Counted& counted = one.detectors = copy(*summed, rectangle_in(summed->spec, view));
      if (weighed) counted.unjoined = counts_of(*summed, unjoined_tile(counted.spec, counted.tile));
      find_divisors(*summed,
                    one.flux ? Normalisation{.by_monitor = one.flux->monitor}
                             : parse_normalisation(instrument_, recipe_.per),
                    counted);
      find_geometry(*summed, counted);
      if (!one.flux) find(view, parse_normalisation(instrument_, recipe_.per).by_monitor);
      if (!one.flux || waits_) continue;
      check_bands(view, counted, flux, *one.flux);
    }
    return term;
  }

  void find_divisors(const Summed& summed, const Normalisation& per, Counted& counted) {
    const auto fill = is_for_stack_ ? fill_in_or_leave_out : fill_in_divisors;
    if (!has_many_divisors(instrument_.under(summed.spec.makeup), summed.spec))
      return fill(instrument_, summed, per, counted);
    lacks_copies_ = !copies_sums_;
    if (lacks_copies_) return;
    counted.find_divisors = [copy = summed.copy(), per, fill](const Instrument& first,
                                                              Counted& own) {
      fill(first, *copy, per, own);
    };
  }

  static void fill_in_or_leave_out(const Instrument& instrument, const Summed& summed,
                                   const Normalisation& per, Counted& counted) try {
    fill_in_divisors(instrument, summed, per, counted);
  } catch (const Refusal& refusal) {
    counted.monitor = per.by_monitor;
    counted.left_out = refusal.what();
  }

  static void fill_in_divisors(const Instrument& instrument, const Summed& summed,
                               const Normalisation& per, Counted& counted) try {
    const Instrument& counted_with = instrument.under(summed.spec.makeup);
    const std::vector<double> amounts = divisors_for(per, counted_with, summed);
    const Tile& tile = counted.tile;
    counted.monitor = per.by_monitor;
    const auto by_cell = [&](const std::vector<double>& given, Amounts kind) {
      std::vector<double> cells;
      for (uint32_t row = 0; row < tile.rows; ++row) {
        std::vector<double> along =
            divisors_along(counted_with, summed.spec, given, tile, row, kind);
        along.resize(tile.columns, along.front());
        cells.insert(cells.end(), along.begin(), along.end());
      }
      return cells;
    };
    counted.divisors = by_cell(amounts, Amounts::kDivisors);
    const std::vector<double> doubts = doubts_for(per, counted_with, summed, amounts);
    if (std::ranges::any_of(doubts, [](double doubt) { return doubt > 0; }))
      counted.doubts = by_cell(doubts, Amounts::kDoubts);
    // Cells that join a spoilt slice have no value, and a note says why.
    if (!counted.has_divisor() &&
        std::ranges::none_of(amounts, [](double one) { return std::isnan(one); })) {
      throw Refusal(Status::kConflict, "{}its banks were not live for the same beam; choose a bank",
                    has_pulse_axis(summed.spec) ? "these slices have no beam, or " : "");
    }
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
    const Instrument& counted_with = instrument_.under(summed.spec.makeup);
    if (counts_any(counted, counted_partly(counted_with, summed, found->masked))) {
      throw Refusal(
          Status::kConflict,
          "{} has pixels that were masked for only a part of it, or regrouped during it; sum the "
          "pulses since that change, or reduce the run again with one mask and one grouping",
          whose(counted));
    }
    if (!found->changed.empty() && (needs_places || recipe_.ki_over_kf)) {
      throw Refusal(Status::kConflict,
                    "the description changed or a motor moved during {}; sum the pulses since "
                    "then, or reduce the run again with a filter",
                    whose(counted));
    }
    counted.mask = std::move(found->masked.throughout);
    counted.changed = std::move(found->changed);
    counted.changed.merge(found->changed_besides);
    counted.parts = std::move(found->parts);
    Parts tables = parts_for_notes(instrument_, counted);
    waits_ = waits_ || !geometry_.fill(tables);
    for (auto& [name, part] : tables) counted.parts[name] = std::move(part);
  }

  static Refusal unlike(const Counted& first, const Counted& other, const char* what) {
    return {Status::kConflict, "{} has {} than {}; `halvard reduce` can make them alike",
            whose(other), what, whose(first)};
  }

  static void check_cuts(const Counted& first, const Counted& other) {
    if (other.spec.cuts != first.spec.cuts) throw unlike(first, other, "another 'where'");
  }

  void check_alike(const Counted& first, const Counted& other) const {
    check_cuts(first, other);
    if (other.spec.axes() != first.spec.axes()) throw unlike(first, other, "other bins");
    check_pixels(first, other);
  }

  void check_reference(const Counted& sample, const Counted& reference) const {
    check_cuts(sample, reference);
    // One with only the last axis does for every row.
    if (const std::vector<Axis> axes = reference.spec.axes();
        axes != sample.spec.axes() && axes != std::vector{sample.spec.axis.value()}) {
      throw unlike(sample, reference, "other bins");
    }
    // A direct beam falls on other pixels than a reflected one.
    if (!recipe_.angle_degrees || pixels_of(sample.spec) == pixels_of(reference.spec))
      return check_pixels(sample, reference);
    check_groups(sample, reference);
  }

  /// Whether the background is of other pixels, as of a strip beside a reflected beam.
  bool takes_background_beside(const Counted& sample) {
    if (all_.background.empty()) return false;
    const Counted& beside = all_.background.front().detectors;
    if (pixels_of(beside.spec) == pixels_of(sample.spec) || !sample.spec.monitor.empty() ||
        !beside.spec.monitor.empty() || share_pixels(instrument_, sample, beside)) {
      return false;
    }
    if (beside.spec.axes() != sample.spec.axes()) throw unlike(sample, beside, "other bins");
    check_cuts(sample, beside);
    const auto goes_by_pixel = [](const Axis& axis) {
      return is_of_picture(axis.quantity) ||
             (needs_of(axis) & (kNeedPlace | kNeedDifc | kNeedGroups)) != 0;
    };
    if (!takes_all_groups(sample.tile) || !takes_all_groups(beside.tile) ||
        std::ranges::any_of(sample.spec.axes_and_cuts(), goes_by_pixel)) {
      throw Refusal(Status::kConflict,
                    "{} has other pixels than {}; such a background needs axes that do not go by a "
                    "pixel's direction or group, such as wavelength",
                    whose(beside), whose(sample));
    }
    if (!recipe_.incident.empty()) return true;
    const auto pixels = static_cast<double>(count_unmasked(instrument_, beside));
    if (pixels == 0) throw Refusal(Status::kConflict, "every pixel of {} is masked", whose(beside));
    all_.pixels_over_backgrounds =
        static_cast<double>(count_unmasked(instrument_, sample)) / pixels;
    return true;
  }

  static bool takes_all_groups(const Tile& tile) {
    return tile.is_map || (tile.rows == 1 && tile.height == tile.grid.height);
  }

  /// Rows that choose among groups must mean the same pixels in both.
  void check_groups(const Counted& first, const Counted& other) const {
    if (takes_all_groups(first.tile) && takes_all_groups(other.tile)) return;
    if (other.spec.groups_per_bank != first.spec.groups_per_bank ||
        other.tile.grid.height != first.tile.grid.height) {
      throw unlike(first, other, "other groups");
    }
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
    if (pixels_of(other.spec) != pixels_of(first.spec)) throw unlike(first, other, "other pixels");
    if (other.spec.makeup != first.spec.makeup && banks_in(other) != banks_in(first))
      throw unlike(first, other, "other banks");
    check_groups(first, other);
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
  const CountLate& count_late_;
  PastGeometry& geometry_;
  StackedScan scan_;
  Ingredients all_;
  std::optional<Axis> wavelengths_;
  /// Whether the sample has several axes, once that is known.
  std::optional<bool> of_map_;
  size_t cells_ = 0;
  bool waits_ = false;
  bool copies_sums_ = false;
  bool lacks_copies_ = false;
  bool is_for_stack_ = false;
};

}  // namespace

std::optional<Ingredients> gather(const Instrument& instrument, const View& view,
                                  const FindSum& find_sum, const CountLate& count_late,
                                  PastGeometry& geometry, uint64_t known_version,
                                  const StackedScan& scan) {
  Gatherer first(instrument, view, find_sum, count_late, geometry, scan);
  std::optional<Ingredients> all = first.gather();
  if (!all || all->version == known_version) return std::nullopt;
  if (!first.lacks_copies()) return all;
  return Gatherer(instrument, view, find_sum, count_late, geometry, scan).gather_with_copies();
}

std::optional<Ingredients> gather_for_stack(const Instrument& instrument, const View& view,
                                            const FindSum& find_sum, PastGeometry& geometry,
                                            const std::optional<Measurement>& first) {
  // Late news may come after a run has been added, so it is taken for the whole scan each time.
  const CountLate no_news = [](const View& /*view*/) { return LateNews{0}; };
  return Gatherer(instrument, view, find_sum, no_news, geometry).gather_like(first);
}

void finish_gathering(const Instrument& instrument, Ingredients& all) {
  for (auto* term : {&all.sample, &all.background, &all.reference, &all.reference_background}) {
    for (Measurement& one : *term) {
      if (const auto find = std::exchange(one.detectors.find_divisors, {}))
        find(instrument, one.detectors);
    }
  }
}

}  // namespace halvard::gateway
