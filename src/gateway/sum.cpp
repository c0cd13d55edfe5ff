#include "gateway/sum.hpp"

#include <algorithm>

namespace halvard::gateway {

Sum::Sum(HistogramSpec spec, uint32_t size, Span span)
    : span_(span), summed_{.spec = std::move(spec), .bins = DenseBins(size)} {}

void Sum::add(const std::shared_ptr<const Delta>& delta) {
  reached_ = std::max(reached_, delta->end);
  if (delta->begin < span_.from || delta->begin >= span_.to) return;
  const HistogramId id = summed_.spec.id;
  if (delta->has(id)) {
    first_version_ = std::min(first_version_, delta->settings_version);
    last_version_ = std::max(last_version_, delta->settings_version);
  }
  delta->add_to(id, summed_.bins);
  summed_.changed = std::max(summed_.changed, delta->seq);
  extent_current_ = false;

  if (span_.kind == Span::Kind::kSliding) {
    windows_[delta->begin].deltas.push_back(delta);
    slide();
  } else if (delta->complete) {
    windows_.erase(delta->begin);
    include(finished_, *delta);
  } else {
    // Without its bins, so that a long outage holds little memory.
    auto summary = std::make_shared<Delta>(*delta);
    summary->counts.clear();
    windows_[delta->begin].deltas = {std::move(summary)};
  }
}

void Sum::slide() {
  uint64_t pulses = 0;
  for (auto window = windows_.rbegin(); window != windows_.rend(); ++window) {
    pulses += window->second.deltas.back()->exposure.pulses;
    if (pulses >= span_.number) return drop_before(window->first);
  }
}

void Sum::drop_before(Pulse pulse) {
  if (span_.kind != Span::Kind::kSliding) return;
  span_.from = std::max(span_.from, pulse);
  while (!windows_.empty() && windows_.begin()->first < pulse) {
    for (const auto& delta : windows_.begin()->second.deltas) {
      delta->subtract_from(summed_.spec.id, summed_.bins);
    }
    windows_.erase(windows_.begin());
    extent_current_ = false;
  }
}

bool Sum::has_binning(const Delta& delta) const {
  return delta.settings_version >= first_version_ && delta.settings_version <= last_version_;
}

void Sum::include(Extent& extent, const Delta& delta) const {
  extent.complete = extent.complete && delta.complete;
  if (!has_binning(delta)) return;
  extent.begin = std::min(extent.begin, delta.begin);
  if (delta.end > extent.end) {
    extent.end = delta.end;
    extent.run = delta.run;
  }
  Exposure& exposure = extent.exposure;
  exposure.pulses += delta.exposure.pulses;
  exposure.good_pulses += delta.exposure.good_pulses;
  exposure.charge_uah += delta.exposure.charge_uah;
  exposure.tallies.resize(std::max(exposure.tallies.size(), delta.exposure.tallies.size()));
  for (size_t source = 0; source < delta.exposure.tallies.size(); ++source) {
    exposure.tallies[source] += delta.exposure.tallies[source];
  }
}

const Summed& Sum::summed() {
  if (!std::exchange(extent_current_, true)) {
    summed_.extent = finished_;
    for (const auto& [begin, window] : windows_) include(summed_.extent, *window.deltas.back());
  }
  return summed_;
}

}  // namespace halvard::gateway
