#include "serve/curves/notes.hpp"

#include <fmt/ranges.h>

#include <numeric>
#include <ranges>

#include "model/instrument/histogram.hpp"
#include "model/instrument/slicing.hpp"
#include "serve/curves/past_geometry.hpp"
#include "serve/curves/rates.hpp"

namespace halvard::gateway {
namespace {

/// Of a monitor's neutrons.
constexpr double kNegligiblePart = 0.001;
constexpr double kMostLacking = 0.1;
constexpr ptrdiff_t kMaxListedParts = 8;

std::string listed(const std::set<std::string>& parts) {
  const ptrdiff_t count = std::min(std::ssize(parts), kMaxListedParts);
  return fmt::format(
      "{}{}", fmt::join(parts.begin(), std::next(parts.begin(), count), ", "),
      count < std::ssize(parts) ? fmt::format(" and {} more", std::ssize(parts) - count) : "");
}

std::string when(const Counted& counted) {
  const RunId run = counted.extent.run;
  return run != kNoRun ? fmt::format("run {}", run) : "these pulses";
}

double total_of(const Counted& counted) {
  return static_cast<double>(std::reduce(counted.counts.begin(), counted.counts.end()));
}

double out_of_band(const Counted& monitor) {
  return static_cast<double>(
      monitor.extent.exposure.tallies_of(monitor.monitor.value()).out_of_band);
}

bool keeps_to_wavelengths_of(const Counted& detectors, const Axis& covered) {
  return std::ranges::any_of(detectors.spec.axes_and_cuts(), [&](const Axis& axis) {
    return axis.quantity == Quantity::kWavelength && axis.low >= covered.low &&
           axis.high <= covered.high;
  });
}

class Noter {
 public:
  Noter(const Instrument& first, const Ingredients& all, const FindAcceptance& find_acceptance)
      : first_(first),
        all_(all),
        find_acceptance_(find_acceptance),
        own_(all.sample.front().detectors) {}

  std::vector<std::string> notes(PixelNotes& pixel_notes) {
    for (const auto& [run, late] : all_.late_left_out) {
      if (late) {
        add("Run {} has late events that this leaves out ({}). The part 'all' has them.", run,
            *late);
      } else {
        add("Run {} may have late events, which this would leave out.", run);
      }
    }
    for (const std::string& note : all_.run_notes) add("{}", note);
    for (const auto* term :
         {&all_.sample, &all_.background, &all_.reference, &all_.reference_background}) {
      for (const Measurement& one : *term) {
        if (one.stack) {
          note_stack(one);
          continue;
        }
        const auto [tzero, masked] = pixel_notes(one.detectors);
        if (tzero) add("{}", *tzero);
        // In a ratio such cells have no value.
        if (masked && &one.detectors == &own_ && !one.flux && all_.reference.empty())
          add("{}", *masked);
        note_geometry(one.detectors);
        note_shared_events(one.detectors);
        note_no_divisor(one.detectors);
        if (one.flux) note_monitors(one, *one.flux);
      }
    }
    if (const std::optional<double> ratio = all_.pixels_over_backgrounds) {
      add("The background is of other pixels, and is taken {:.4g} times, for the sample's number "
          "of "
          "them.",
          *ratio);
    }
    return std::move(notes_);
  }

 private:
  template <class... Arguments>
  void add(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    std::string note = fmt::format(format, std::forward<Arguments>(arguments)...);
    if (std::ranges::count(notes_, note) == 0) notes_.push_back(std::move(note));
  }

  void note_stack(const Measurement& scan) {
    for (const std::string& note : scan.stack->notes) add("{}", note);
    if (scan.stack->more_notes > 0)
      add("The scan's runs have {} more such notes.", scan.stack->more_notes);
    if (!scan.detectors.changed.empty())
      add("The scan's runs differ in their {}.", listed(scan.detectors.changed));
    note_shared_events(scan.detectors);
  }

  void note_geometry(const Counted& counted) {
    if (const auto unlike = unlike_parts(first_, own_.spec, own_.parts, counted.parts);
        !unlike.empty()) {
      add("Run {} had another {}.", counted.extent.run, listed(unlike));
    }
    if (!counted.changed.empty())
      add("During {} there was a change of {}.", when(counted), listed(counted.changed));
  }

  void note_no_divisor(const Counted& counted) {
    if (counted.has_divisor()) return;
    add("In {}, each cell has a slice with nothing to divide by, as when a monitor or a bank was "
        "not live for it. Ask for more rows or columns, or for other slices.",
        when(counted));
  }

  void note_shared_events(const Counted& counted) {
    const std::string events = events_of(counted);
    for (const auto& [other, its_events] : seen_) {
      if (its_events == events || other->spec.monitor != counted.spec.monitor ||
          !other->extent.overlaps(counted.extent) ||
          (counted.spec.monitor.empty() && !share_pixels(first_, *other, counted))) {
        continue;
      }
      add("Two of its sums of {} may share events, which its errors take to be independent.",
          when(counted));
    }
    seen_.emplace_back(&counted, events);
  }

  /// The monitor's neutrons whose wavelengths it cannot tell, though a pixel can.
  double overlapped(const Measurement& one, const Counted& flux) const {
    if (out_of_band(flux) == 0) return 0;
    const double path_m =
        revised(first_, one.detectors.parts).sources.at(flux.monitor.value()).flight_path_m;
    return out_of_band(flux) * find_acceptance_(one)->counted_part_of_overlap(path_m);
  }

  /// Only a band's end tells how many wrap. A spectrum that fades before the frame's end has none.
  void note_wrapping(const Measurement& one, const Counted& incident) {
    const std::optional<double> from = find_acceptance_(one)->monitor_wraps_from();
    if (!from) return;
    const std::vector<double> edges = bin_edges(incident.spec.axis.value());
    const auto told = std::ranges::lower_bound(edges, *from) - edges.begin();
    // At least two, since only a sliver of the very last may be told.
    const ptrdiff_t bins = std::max<ptrdiff_t>(2, told / 16);
    auto last =
        incident.counts | std::views::take(told) | std::views::reverse | std::views::take(bins);
    if (std::ranges::all_of(last, [](uint64_t count) { return count == 0; })) return;
    add("In {}, '{}' cannot tell wavelengths above {:.2f} angstrom from the next pulse's first. If "
        "the beam has such, cells are off. Give the band its 'wavelength_end'.",
        when(incident), incident.spec.name, *from);
  }

  void note_monitors(const Measurement& one, const Counted& flux) {
    const Counted& detectors = one.detectors;
    const double untold = overlapped(one, flux);
    const double wanted = flux.monitor_total() - out_of_band(flux) + untold;
    const double off = wanted > total_of(flux) ? 1 - total_of(flux) / wanted : 0;
    // Along such an axis, the cells that the monitor lacks have no value.
    if (off > kMostLacking && !has_axis(detectors.spec, Quantity::kWavelength) &&
        !keeps_to_wavelengths_of(detectors, flux.spec.axis.value())) {
      throw Refusal(Status::kConflict,
                    "'{}' of {} lacks the wavelengths of {:.0f}% of its monitor's neutrons; reduce "
                    "the run again with a wider axis for that monitor, or take a nearer one if "
                    "frames overlap there",
                    flux.spec.name, when(flux), 100 * off);
    }
    if (untold > kNegligiblePart * wanted ||
        (off > kNegligiblePart && !keeps_to_wavelengths_of(detectors, flux.spec.axis.value()))) {
      add("In {}, '{}' lacks the wavelengths of {:.1f}% of its monitor's neutrons, so cells that "
          "count those are off.",
          when(flux), flux.spec.name, 100 * off);
    }
    note_wrapping(one, all_.empty_beam ? all_.empty_beam->before : flux);
    if (!all_.empty_beam) return;
    const std::vector<Stretch> stretches = stretches_of(one, *all_.empty_beam);
    note_unmeasured(stretches, flux, all_.empty_beam->after);
    if (one.transmission) return note_unmeasured(stretches, flux, one.transmission->before);
    note_unmeasured(stretches, all_.empty_beam->before, all_.empty_beam->after);
    if (has_pulse_axis(detectors.spec) || detectors.monitor_total() != flux.monitor_total()) {
      add("In {}, each cell has the transmission of its own pulses, but how that depends on the "
          "wavelength is taken from all pulses of '{}'.",
          when(flux), flux.spec.name);
    }
  }

  /// `below` is the monitor that a transmission divides by.
  void note_unmeasured(const std::vector<Stretch>& stretches, const Counted& flux,
                       const Counted& below) {
    double unmeasured = 0;
    for (const Stretch& bins : stretches) {
      if (bins.counts_of(below) == 0) unmeasured += bins.counts_of(flux);
    }
    if (unmeasured <= kNegligiblePart * total_of(flux)) return;
    add("'{}' of {} has no counts at the wavelengths of {:.1f}% of the neutrons of {}, so its mean "
        "transmission stands in there.",
        below.spec.name, when(below), 100 * unmeasured / total_of(flux), when(flux));
  }

  const Instrument& first_;
  const Ingredients& all_;
  const FindAcceptance& find_acceptance_;
  const Counted& own_;
  std::vector<std::pair<const Counted*, std::string>> seen_;
  std::vector<std::string> notes_;
};

}  // namespace

std::vector<std::string> notes_on(const Instrument& first, const Ingredients& all,
                                  const FindAcceptance& find_acceptance, PixelNotes& pixel_notes) {
  return Noter(first, all, find_acceptance).notes(pixel_notes);
}

std::string note_on_weak(size_t cells) {
  return fmt::format(
      "What some cells ({}) are divided by, less any background, has too few counts for a ratio "
      "without bias, so they have no value. Ask for fewer columns or rows, or count for longer.",
      cells);
}

std::string note_on_wide(size_t cells) {
  return fmt::format(
      "The monitors have so few counts that a wide range of wavelengths has one transmission. "
      "Cells that have only a part of it ({}) have no value, so count the empty beam for longer.",
      cells);
}

std::string note_on(const SharpEdges& sharp) {
  const std::vector<double> edges = bin_edges(sharp.spectrum->spec.axis.value());
  return fmt::format(
      "In {}, the bins of '{}' are too wide to show the spectrum's shape between {:.3g} and {:.3g} "
      "angstrom. Cells that have only a part of such a bin ({}) may be off by more than their "
      "errors, so reduce the monitor again with narrower bins.",
      when(*sharp.spectrum), sharp.spectrum->spec.name, edges.at(sharp.bins.begin),
      edges.at(sharp.bins.end), sharp.cells);
}

std::string note_on_hidden(const SharpEdges& hidden) {
  return fmt::format(
      "In {}, '{}' has counts in its first or last bin, where noise could hide the spectrum's end. "
      "If it ends there, cells that have only a part of that bin ({}) are off by more than their "
      "errors. Give the monitor an empty bin beyond each end, or bins that no cell divides.",
      when(*hidden.spectrum), hidden.spectrum->spec.name, hidden.cells);
}

}  // namespace halvard::gateway
