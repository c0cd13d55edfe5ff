// What a histogram's counts may be divided by. The rules are those of a gateway's pictures.

#include <cmath>

#include "adapters/nexus/export.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/slicing.hpp"
#include "pipeline/frames/summed_sources.hpp"
#include "serve/pictures/divisors.hpp"
#include "serve/pictures/partly_masked.hpp"

namespace halvard::nexus {
namespace {

/// The pixels that were counted for only a part of the sum. It is all if the settings are lost.
std::vector<PixelRange> counted_partly(const Instrument& instrument, const offline::Run& run,
                                       const gateway::Summed& summed) {
  if (!gateway::may_count_partly(summed)) return {};
  std::vector<const Settings*> in_force;
  uint64_t pulses = 0;
  for (const Window& window : run.windows) {
    if (window.end <= summed.extent.begin || window.begin >= summed.extent.end) continue;
    pulses += window.pulses.size();
    const Settings* settings = &run.settings.at(window.settings_version);
    if (in_force.empty() || in_force.back() != settings) in_force.push_back(settings);
  }
  if (run.summary.lost.contains(kTimingSource) && pulses < summed.extent.exposure.pulses)
    return {{0, UINT32_MAX}};
  gateway::Masked masked = gateway::masked_under(in_force);
  for (const Settings* settings : in_force) {
    gateway::note_regrouped(gateway::groupings_in(*in_force.front()),
                            gateway::groupings_in(*settings), masked);
  }
  return gateway::counted_partly(instrument, summed, masked);
}

/// Marks the pixels or groups that have no one divisor, and returns whether there are any.
bool write_partly_masked(const Node& data, const Instrument& instrument, const HistogramSpec& spec,
                         const std::vector<PixelRange>& pixels) {
  const std::vector<bool> marked = gateway::groups_counting(instrument, spec, pixels);
  if (std::ranges::none_of(marked, std::identity())) return false;
  const bool is_one = spec.axis && spec.groups_per_bank == 0;
  data.add_compressed("partly_masked", std::vector<int32_t>(marked.begin(), marked.end()),
                      is_one ? Shape() : Shape{marked.size()});
  if (!is_one) data.set_numbers("partly_masked_indices", {0}, Number::kInt32);
  return true;
}

}  // namespace

void write_divisor(const Node& data, const Instrument& instrument, const offline::Run& run,
                   const HistogramSpan& span, const ReductionOrder* order) {
  const HistogramSpec& spec = span.spec;
  const gateway::Summed summed{
      .spec = spec,
      .bins = gateway::DenseBins(),
      .extent = {.begin = span.begin, .end = span.end, .exposure = span.exposure},
      .order = order != nullptr ? std::make_shared<const ReductionOrder>(*order) : nullptr};
  const bool partly =
      write_partly_masked(data, instrument, spec, counted_partly(instrument, run, summed));
  gateway::Divisors divisors =
      gateway::divisors_of(instrument, sources_of(instrument, spec), span.exposure);
  gateway::Divisor& divisor = divisors.summed;
  divisor.withhold(NAN);
  const char* note = nullptr;
  if (has_pulse_axis(spec)) {
    note = "each slice has its own charge; see slice_exposures";
  } else if (divisors.summed.unequal) {
    note = "its banks were live for different charges; see bank_exposures";
  } else if (partly) {
    note =
        "some of its pixels were masked or regrouped meanwhile; see partly_masked, and "
        "bank_exposures for the others";
  } else if (std::isnan(divisor.charge_uah)) {
    note = "the charge that made its events is too doubtful; see beam_doubt";
  }
  const std::optional<SourceIndex> monitor = instrument.find_source(spec.monitor);
  const Live live = monitor ? span.exposure.of(*monitor) : span.exposure.whole();
  write_live(data, {live.pulses, live.good_pulses, note != nullptr ? NAN : divisor.charge_uah});
  if (note != nullptr) data.child("proton_charge").set("note", note);
  if (divisor.beam_doubt > 0 && !divisors.summed.unequal && !has_pulse_axis(spec))
    data.add_scalar("beam_doubt", divisor.beam_doubt);
}

}  // namespace halvard::nexus
