#include <algorithm>
#include <cmath>
#include <numeric>

#include "compute/fold/totals.hpp"
#include "formats/slices.hpp"
#include "pipeline/frames/late_events.hpp"
#include "serve/recount/recount.hpp"

namespace halvard::recount {
namespace {

constexpr uint64_t kBinsNamed = 5;
/// Charges are floating-point sums, whose last digits depend on the order of adding.
constexpr double kChargeTolerance = 1e-9;

class Comparison {
 public:
  Comparison(const Instrument& instrument, const offline::Run& run, const Sums& sums,
             const Counts& committed)
      : instrument_(instrument), run_(run), sums_(sums), committed_(committed) {}

  Verdict judge() {
    if (!totals_.add(committed_)) verdict_.differences.emplace_back("the totals are malformed");
    if (!verdict_.equal()) return verdict_;
    Tallies all;
    for (const Tallies& source : sums_.tallies) all += source;
    verdict_.events = all.saved;
    check_tallies("the run", all, committed_.tallies);
    check_exposure("the run", {run_.begin(), run_.end()}, sums_.tallies, run_.summary.exposure);
    check_spans();
    for (size_t index = 0; index < sums_.histograms.size(); ++index) {
      const HistogramSpan& span = run_.summary.histograms[index];
      check_exposure("histogram " + span.spec.name, {span.begin, span.end},
                     sums_.histograms[index].tallies, span.exposure);
      check_histogram("histogram " + span.spec.name, span, sums_.histograms[index]);
      check_slices(span.spec);
    }
    return verdict_;
  }

  Verdict judge_late() {
    if (!totals_.add(committed_)) verdict_.differences.emplace_back("the late part is malformed");
    if (!verdict_.equal()) return verdict_;
    Tallies all;
    for (SourceIndex source = 0; source < sums_.tallies.size(); ++source) {
      all += sums_.tallies[source];
      check_tallies(instrument_.sources[source].name + " in the late part", sums_.tallies[source],
                    run_.late.of(source).tallies);
    }
    verdict_.late_events = all.saved;
    check_tallies("the late part", all, committed_.tallies);
    for (size_t index = 0; index < sums_.histograms.size(); ++index) {
      const HistogramSpan& span = run_.summary.histograms[index];
      const Histogram& recounted = sums_.histograms[index];
      if (late_lacking(span, run_.late) > 0) continue;
      const std::string name = "the late part of histogram " + span.spec.name;
      for (SourceIndex source = 0; source < recounted.tallies.size(); ++source) {
        check_tallies(fmt::format("{} in {}", instrument_.sources[source].name, name),
                      recounted.tallies[source], run_.late.of(source).spanned_by(span.spec.id));
      }
      check_histogram(name, span, recounted);
    }
    return verdict_;
  }

  /// `tallies` are the reduction's, by source. Its late part has no `exposure`.
  Verdict judge_reduction(const std::string& name, const Exposure* exposure,
                          const std::vector<Tallies>& tallies) {
    if (!totals_.add(committed_)) return {.differences = {name + " is malformed"}};
    const HistogramSpan& span = run_.summary.histograms.front();
    const Histogram& recounted = sums_.histograms.front();
    if (exposure != nullptr)
      check_exposure(name, {span.begin, span.end}, recounted.tallies, *exposure);
    for (SourceIndex source = 0; exposure == nullptr && source < tallies.size(); ++source) {
      check_tallies(fmt::format("{} in {}", instrument_.sources.at(source).name, name),
                    recounted.tallies[source], tallies[source]);
    }
    check_histogram(name, span, recounted);
    if (exposure != nullptr) check_slices(span.spec, /*filtered=*/true);
    return verdict_;
  }

 private:
  template <class Number>
  void check(const std::string& what, Number recounted, Number committed) {
    if (recounted == committed) return;
    verdict_.differences.push_back(
        fmt::format("{}: {} in the recount, {} in the totals", what, recounted, committed));
  }

  void check_tallies(const std::string& whose, const Tallies& recounted, const Tallies& committed) {
    check("saved events of " + whose, recounted.saved, committed.saved);
    check("vetoed events of " + whose, recounted.vetoed, committed.vetoed);
    check("events with unknown pixels of " + whose, recounted.unknown, committed.unknown);
    check("masked events of " + whose, recounted.masked, committed.masked);
    check("events in undeclared pulses of " + whose, recounted.undeclared, committed.undeclared);
    check("events in lost pulses of " + whose, recounted.not_live, committed.not_live);
    check("events out of band of " + whose, recounted.out_of_band, committed.out_of_band);
    check("uncounted events out of band of " + whose, recounted.shut_out, committed.shut_out);
  }

  /// The declared pulses in `span`, other than those in `not_live`.
  Live pulses_in(PulseRange span, const PulseRanges& not_live) const {
    Live live;
    for (const Window& window : run_.windows) {
      if (span.contains(window.end - 1) && !contains(not_live, window.end - 1))
        live.skipped += window.skipped;
      for (const PulseInfo& pulse : window.pulses) {
        if (!span.contains(pulse.pulse) || contains(not_live, pulse.pulse)) continue;
        ++live.pulses;
        live.skipped += pulse.skipped;
        live.held += pulse.held == 0 ? 0 : 1 + pulse.skipped;
        live.good_pulses += pulse.vetoed ? 0 : 1;
        live.charge_uah += pulse.vetoed ? 0 : pulse.charge_uah;
      }
    }
    return live;
  }

  void check_live(const std::string& whose, const Live& recounted, const Live& committed) {
    check("pulses of " + whose, recounted.pulses, committed.pulses);
    check("good pulses of " + whose, recounted.good_pulses, committed.good_pulses);
    check("skipped pulses of " + whose, recounted.skipped, committed.skipped);
    check("held pulses of " + whose, recounted.held, committed.held);
    check("events left out of " + whose, recounted.left_out, committed.left_out);
    if (!(std::abs(recounted.charge_uah - committed.charge_uah) <=
          kChargeTolerance * std::abs(recounted.charge_uah))) {
      check("proton charge of " + whose, recounted.charge_uah, committed.charge_uah);
    }
  }

  void check_exposure(const std::string& whose, PulseRange span,
                      const std::vector<Tallies>& tallies, const Exposure& committed) {
    const Live whole = pulses_in(span, {});
    check_live(whose, whole, committed.whole());
    for (SourceIndex source = 0; source < tallies.size(); ++source) {
      const std::string name = fmt::format("{} in {}", instrument_.sources[source].name, whose);
      check_tallies(name, tallies[source], committed.tallies_of(source));
      const SourceSpec& spec = instrument_.sources[source];
      if (committed.live.empty() || !spec.has_events() || spec.absent) continue;
      const auto away = sums_.not_live.find(source);
      Live live = away == sums_.not_live.end() ? whole : pulses_in(span, away->second);
      if (const auto found = sums_.uncounted.find(source); found != sums_.uncounted.end()) {
        for (const auto& [at, gaps] : found->second) {
          if (span.contains(at)) live += {.left_out = gaps.left_out};
        }
      }
      check_live(name, live, committed.of(source));
    }
  }

  /// A filter has left pulses out of the ledger that the recount has as vetoed.
  void check_slices(const HistogramSpec& spec, bool filtered = false) {
    const std::vector<Exposure> committed = slices_of(
        instrument_, spec, {},
        [&](uint32_t first, std::span<uint64_t> bins) { totals_.read(spec.id, first, bins); });
    for (size_t slice = 0; slice < committed.size() && verdict_.equal(); ++slice) {
      const Exposure& recounted = sums_.slices.at(spec.id)[slice];
      for (SourceIndex source = 0; source < instrument_.sources.size(); ++source) {
        if (!instrument_.sources[source].has_events() || instrument_.sources[source].absent)
          continue;
        const std::string name = fmt::format("{} in slice {} of histogram {}",
                                             instrument_.sources[source].name, slice, spec.name);
        const auto known = [&](const Exposure& exposure) {
          const Live live = exposure.of(source);
          return filtered ? Live{.good_pulses = live.good_pulses, .charge_uah = live.charge_uah}
                          : live;
        };
        check_live(name, known(recounted), known(committed[slice]));
        check("counts of " + name, recounted.tallies[source].saved,
              committed[slice].tallies[source].saved);
      }
    }
  }

  /// The recount bins by the totals' own spans, so these must hold what the timing stream ordered.
  void check_spans() {
    const std::vector<HistogramSpan>& spans = run_.summary.histograms;
    for (const Window& window : run_.windows) {
      for (const HistogramSpec& spec : run_.settings.at(window.settings_version).histograms) {
        const bool covered = std::ranges::any_of(spans, [&](const HistogramSpan& span) {
          return span.spec == spec && span.begin <= window.begin && window.end <= span.end;
        });
        if (covered) continue;
        verdict_.differences.push_back(
            fmt::format("histogram {} was in force at pulse {}, but not in the totals", spec.name,
                        window.begin));
        return;
      }
    }
    for (const HistogramCounts& counts : run_.totals.histograms) {
      if (std::ranges::count(spans, counts.id, [](const auto& span) { return span.spec.id; }) !=
          1) {
        verdict_.differences.push_back(
            fmt::format("the totals hold a histogram, number {}, that the run had not", counts.id));
      }
    }
  }

  void check_histogram(const std::string& name, const HistogramSpan& span,
                       const Histogram& recounted) {
    const auto found = std::ranges::find(committed_.histograms, span.spec.id, &HistogramCounts::id);
    const auto size = static_cast<uint32_t>(recounted.bins.size());
    const uint32_t stored =
        slice_count(span.spec) == 0 ? size : stored_size(instrument_, span.spec);
    const HistogramCounts committed =
        found == committed_.histograms.end() ? HistogramCounts{.size = stored} : *found;
    check("binned events of " + name, std::reduce(recounted.bins.begin(), recounted.bins.end()),
          committed.binned);
    check("events outside " + name, recounted.outside, committed.outside);
    if (committed.size != stored && !is_stored_size(instrument_, span.spec, committed.size))
      return check("bins of " + name, stored, committed.size);

    std::vector<uint64_t> bins(size);
    totals_.read(span.spec.id, 0, bins);
    uint64_t different = 0;
    for (uint32_t bin = 0; bin < size; ++bin) {
      if (bins[bin] != recounted.bins[bin] && ++different <= kBinsNamed) {
        check(fmt::format("bin {} of {}", bin, name), recounted.bins[bin], bins[bin]);
      }
    }
    verdict_.bins += size;
    verdict_.different_bins += different;
  }

  const Instrument& instrument_;
  const offline::Run& run_;
  const Sums& sums_;
  const Counts& committed_;
  Totals totals_;
  Verdict verdict_;
};

}  // namespace

Verdict compare(const Instrument& instrument, const offline::Run& run, const Sums& sums,
                const std::optional<LateSums>& late) {
  Verdict verdict = Comparison(instrument, run, sums, run.totals).judge();
  if (!late) return verdict;
  const Verdict more = Comparison(instrument, run, late->sums, run.late_totals).judge_late();
  verdict.late_events = more.late_events;
  if (run.late.at) verdict.bins += more.bins;
  verdict.different_bins += more.different_bins;
  std::ranges::copy(more.differences, std::back_inserter(verdict.differences));
  return verdict;
}

Verdict compare(const Instrument& instrument, const offline::Run& run, const Sums& sums,
                const std::optional<LateSums>& late, const ReductionResult& result) {
  const std::string name = "reduction " + run.summary.histograms.front().spec.name;
  Verdict verdict = Comparison(instrument, run, sums, result.counts)
                        .judge_reduction(name, &result.exposure, result.exposure.tallies);
  if (!late) return verdict;
  const Verdict more =
      Comparison(instrument, run, late->sums, result.late_counts)
          .judge_reduction("the late part of " + name, nullptr, result.late_tallies);
  verdict.different_bins += more.different_bins;
  std::ranges::copy(more.differences, std::back_inserter(verdict.differences));
  return verdict;
}

}  // namespace halvard::recount
