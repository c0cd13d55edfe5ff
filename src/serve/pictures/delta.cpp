#include "serve/pictures/delta.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "compute/fold/bins.hpp"
#include "formats/slices.hpp"
#include "model/instrument/slicing.hpp"
#include "serve/api/describe.hpp"

namespace halvard::gateway {
namespace {

DenseBins::Parts parts_of(const Delta& delta, HistogramId id) {
  DenseBins::Parts parts;
  for (const Counts& part : delta.counts) {
    for (const HistogramCounts& histogram : part.histograms) {
      if (histogram.id == id && !histogram.bins.empty()) parts.push_back(histogram);
    }
  }
  return parts;
}

/// Each of a histogram's pages in turn, over all the parts.
std::vector<bins::Page> pages_of(const Delta& delta, HistogramId id) {
  std::vector<bins::Page> pages;
  for (const HistogramCounts& part : parts_of(delta, id)) {
    const size_t before = pages.size();
    if (!bins::list_pages(part, pages)) pages.resize(before);
  }
  return pages;
}

std::map<std::string, OutOfStep> motors_out_of_step(const Frame& frame) {
  std::map<std::string, OutOfStep> motors;
  for (const auto& [name, in_step] : frame.motors) {
    if (in_step) continue;
    for (const PulseInfo& info : frame.window.pulses) {
      const OutOfStep one{possible_values(frame, name, info.pulse),
                          !std::isnan(sensor_value(frame, name, info.pulse))};
      motors.try_emplace(name, one).first->second.add(one);
    }
  }
  return motors;
}

}  // namespace

size_t Delta::bytes() const {
  size_t sum = sizeof(Delta);
  if (frame) sum += (frame->readings.size() + frame->in_force.size()) * sizeof(Reading);
  for (const Counts& part : counts) {
    for (const HistogramCounts& histogram : part.histograms) sum += histogram.bins.size();
  }
  return sum;
}

std::optional<Contents> contents_of(const log::Delivery& entry) {
  auto commit = decode<Commit>(entry.head);
  const bool bare = entry.parts.empty() || entry.parts[0].empty();
  auto body = bare ? CommitBody() : decode<CommitBody>(entry.parts[0]);
  if (!commit || !body) return std::nullopt;
  return Contents{std::move(*commit), std::move(*body)};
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
              .counts = body.counts,
              .out_of_step = motors_out_of_step(frame)};
  const Settings& known = commit.settings ? *commit.settings : settings;
  if (known.version != delta.settings_version ||
      std::ranges::any_of(known.histograms, awaits_sensors))
    delta.frame = std::make_shared<const Frame>(frame);
  if (known.version == delta.settings_version) {
    for (const HistogramSpec& spec : known.histograms) delta.histograms.push_back(spec.id);
    return std::make_shared<const Delta>(std::move(delta));
  }
  for (const Counts& part : body.counts) {
    for (const HistogramCounts& counts : part.histograms) delta.histograms.push_back(counts.id);
  }
  return std::make_shared<const Delta>(std::move(delta));
}

bool Delta::has(HistogramId id) const {
  return std::ranges::find(histograms, id) != histograms.end();
}

void Delta::add_to(HistogramId id, DenseBins& sum) const {
  sum.add(parts_of(*this, id));
}

void Delta::subtract_from(HistogramId id, DenseBins& sum) const {
  sum.subtract(parts_of(*this, id));
}

uint64_t Delta::count_in(HistogramId id, std::span<const BinRun> runs) const {
  uint64_t sum = 0;
  for (const bins::Page& page : pages_of(*this, id)) {
    const uint32_t first = page.header.number * bins::kPageBins;
    const uint32_t end = first + bins::kPageBins;
    auto run = std::ranges::upper_bound(runs, first, {}, &BinRun::end);
    if (run == runs.end() || run->begin >= end) continue;
    bins::WideCounts counts{};
    bins::add_page(page, counts);
    for (; run != runs.end() && run->begin < end; ++run) {
      sum += std::reduce(counts.begin() + (std::max(run->begin, first) - first),
                         counts.begin() + (std::min(run->end, end) - first));
    }
  }
  return sum;
}

}  // namespace halvard::gateway
