#include "serve/pictures/sum.hpp"

#include <algorithm>

namespace halvard::gateway {

bool Extent::overlaps(const Extent& other) const {
  const auto lacks = [](const Extent& scan, RunId id) {
    return !scan.runs.empty() && id != kNoRun && !std::ranges::binary_search(scan.runs, id);
  };
  return std::max(begin, other.begin) < std::min(end, other.end) && !lacks(*this, other.run) &&
         !lacks(other, run);
}

void Extent::add_run(const Extent& later) {
  run = runs.empty() ? later.run : kNoRun;
  runs.push_back(later.run);
  first_run = runs.front();
  last_run = runs.back();
  part = later.part;
  complete = complete && later.complete;
  exposure += later.exposure;
  if (later.empty()) return;
  begin = std::min(begin, later.begin);
  end = std::max(end, later.end);
}

std::string Extent::name(bool run_has_late) const {
  std::string text;
  if (run != kNoRun) {
    text = fmt::format("run-{}-", run);
  } else if (first_run != last_run) {
    text = fmt::format("runs-{}-{}-", first_run, last_run);
  }
  text += empty() ? "no-pulses" : fmt::format("pulses-{}-{}", begin, end - 1);
  if (part != RunPart::kOnTime) text += part == RunPart::kLate ? "-only-late" : "-with-late";
  if (part == RunPart::kOnTime && run_has_late) text += "-without-late";
  return complete && runs_to_come == 0 ? text : text + "-partial";
}

Sum::Sum(HistogramSpec spec, uint32_t size, Span span)
    : span_(span), summed_{.spec = std::move(spec), .bins = DenseBins(size)} {}

void Sum::add(const std::shared_ptr<const Delta>& delta) {
  reach(delta->end);
  if (!covers(*delta)) return;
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

void Sum::reach(Pulse pulse) {
  if (!has_all_windows() && pulse >= span_.to) extent_current_ = false;
  reached_ = std::max(reached_, pulse);
}

void Sum::slide() {
  uint64_t pulses = 0;
  for (auto window = windows_.rbegin(); window != windows_.rend(); ++window) {
    pulses += window->second.deltas.back()->exposure.periods();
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

void Sum::expire(Pulse pulse, uint64_t seq) {
  if (span_.kind != Span::Kind::kSliding) return;
  while (!windows_.empty()) {
    const Pulse end = windows_.begin()->second.deltas.back()->end;
    if (end > pulse) return;
    drop_before(end);
    summed_.changed = std::max(summed_.changed, seq);
  }
}

bool Sum::has_binning(const Delta& delta) const {
  return delta.settings_version >= first_version_ && delta.settings_version <= last_version_;
}

void Sum::include(Extent& extent, const Delta& delta) const {
  extent.complete = extent.complete && delta.complete;
  if (!has_binning(delta)) return;
  extent.run = extent.empty() || extent.run == delta.run ? delta.run : kNoRun;
  if (delta.run != kNoRun) {
    extent.first_run =
        extent.first_run == kNoRun ? delta.run : std::min(extent.first_run, delta.run);
    extent.last_run = std::max(extent.last_run, delta.run);
  }
  extent.begin = std::min(extent.begin, delta.begin);
  extent.end = std::max(extent.end, delta.end);
  extent.exposure += delta.exposure;
  for (const auto& [name, motor] : delta.out_of_step)
    extent.out_of_step.try_emplace(name, motor).first->second.add(motor);
}

Summed& Sum::summed() {
  if (!std::exchange(extent_current_, true)) {
    summed_.extent = finished_;
    for (const auto& [begin, window] : windows_) include(summed_.extent, *window.deltas.back());
    if (span_.bounded() && !has_all_windows()) summed_.extent.complete = false;
  }
  return summed_;
}

}  // namespace halvard::gateway
