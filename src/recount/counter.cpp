#include "recount/counter.hpp"

#include <algorithm>
#include <cmath>
#include <future>

#include "base/error.hpp"
#include "instrument/geometry.hpp"

namespace halvard::recount {
namespace {

constexpr uint32_t kNoGroup = UINT32_MAX;
constexpr size_t kLargeBankPixels = 65536;
constexpr size_t kKeptMasks = 128;

double axis_value(Quantity quantity, int32_t tof_ns, double flight_path_m, double difc) {
  const double time_us = tof_ns / 1000.0;
  switch (quantity) {
    case Quantity::kTimeOfFlight:
      return time_us;
    case Quantity::kWavelength:
      return 3.956034006e-3 * time_us / flight_path_m;
    case Quantity::kDSpacing:
      return time_us / difc;
    case Quantity::kQ:
      return 6.283185307179586 / (time_us / difc);
  }
  return NAN;
}

/// (high / low) to the power 1 / bins, from square roots alone.
double logarithmic_step(const Axis& axis) {
  double step = 1;
  double root = axis.high / axis.low;
  double fraction = 1.0 / axis.bins;
  for (int bit = 0; bit < 64; ++bit) {
    root = std::sqrt(root);
    fraction *= 2;
    if (fraction < 1) continue;
    step *= root;
    fraction -= 1;
  }
  return step;
}

std::vector<double> edges_of(const Axis& axis) {
  const double step = axis.logarithmic ? logarithmic_step(axis) : 0;
  std::vector<double> edges{axis.low};
  for (uint32_t edge = 1; edge < axis.bins; ++edge) {
    edges.push_back(axis.logarithmic ? edges.back() * step
                                     : axis.low + (axis.high - axis.low) * edge / axis.bins);
  }
  edges.push_back(axis.high);
  return edges;
}

/// The k with edges[k] <= value < edges[k + 1], for a value on the axis. The formula only says
/// where to start looking: the edges decide.
size_t axis_bin(const Axis& axis, const double* edges, double scale, double value) {
  const double guess = scale * (axis.logarithmic ? std::log(value / axis.low) : value - axis.low);
  size_t bin = guess >= 0 && guess < axis.bins ? static_cast<uint32_t>(guess) : axis.bins - 1;
  while (value < edges[bin]) --bin;
  while (value >= edges[bin + 1]) ++bin;
  return bin;
}

void add_tallies(std::vector<Tallies>& sums, const std::vector<Tallies>& more) {
  for (size_t source = 0; source < sums.size(); ++source) sums[source] += more[source];
}

}  // namespace

void Sums::add_gaps(SourceIndex source, Pulse at, const Gaps& gaps) {
  for (const PulseRange& range : gaps.not_live) add_range(not_live[source], range);
  if (gaps.left_out == 0) return;
  uncounted[source][at].add({.left_out = gaps.left_out});
}

void Sums::add(const Sums& more) {
  for (const auto& [source, ranges] : more.not_live) add_gaps(source, {}, {ranges});
  for (const auto& [source, pulses] : more.uncounted) {
    for (const auto& [at, gaps] : pulses) add_gaps(source, at, gaps);
  }
  add_tallies(tallies, more.tallies);
  for (size_t index = 0; index < histograms.size(); ++index) {
    Histogram& sum = histograms[index];
    const Histogram& part = more.histograms[index];
    std::ranges::transform(sum.bins, part.bins, sum.bins.begin(), std::plus());
    sum.outside += part.outside;
    add_tallies(sum.tallies, part.tallies);
  }
}

Counter::Counter(const Instrument& instrument, Rules rules)
    : instrument_(instrument), rules_(std::move(rules)) {
  std::vector<std::vector<IdRange>> ids_by_bank;
  uint32_t pixel_count = 0;
  for (uint32_t bank = 0; bank < instrument.banks.size(); ++bank) {
    uint32_t next = pixel_count;
    std::vector<IdRange>& ranges = ids_by_bank.emplace_back();
    for (const PixelRange& ids : instrument.banks[bank].ids) {
      ranges.push_back({ids, next});
      next += ids.last - ids.first + 1;
    }
    pixel_count = next;
  }
  pixels_.resize(pixel_count);
  place_pixels();
  for (const SourceSpec& source : instrument.sources) {
    std::vector<IdRange>& ranges = ids_.emplace_back();
    for (const uint32_t bank : source.banks) {
      ranges.insert(ranges.end(), ids_by_bank[bank].begin(), ids_by_bank[bank].end());
    }
    std::ranges::sort(ranges, {}, [](const IdRange& range) { return range.ids.first; });
  }
  for (const HistogramSpan& span : rules_.histograms) binnings_.push_back(make_binning(span));
}

uint64_t Counter::geometry_hash() const {
  uint64_t hash =
      checksum({reinterpret_cast<const uint8_t*>(pixels_.data()), pixels_.size() * sizeof(Pixel)});
  const auto add = [&hash](const auto&... values) {
    hash = checksum(encode(msgpack::type::make_define_array(values...)).span(), hash);
  };
  for (const auto& bank : instrument_.banks) add(bank.ids);
  for (const SourceSpec& source : instrument_.sources) {
    add(source.name, static_cast<int>(source.kind), source.banks, source.flight_path_m);
  }
  return hash;
}

std::shared_ptr<const std::vector<uint8_t>> Counter::masked_under(uint64_t version) const {
  const std::lock_guard lock(masking_);
  if (const auto kept = masked_.find(version); kept != masked_.end()) return kept->second;
  if (masked_.size() == kKeptMasks) masked_.clear();
  auto masked = std::make_shared<const std::vector<uint8_t>>(pixels_in(rules_.masks.at(version)));
  return masked_[version] = std::move(masked);
}

/// A large bank may have a table that takes a second to read, so each gets a thread.
void Counter::place_pixels() {
  std::vector<std::future<void>> placing;
  std::span<Pixel> rest(pixels_);
  for (uint32_t bank = 0; bank < instrument_.banks.size(); ++bank) {
    const std::span<Pixel> own = rest.first(instrument_.banks[bank].pixels());
    rest = rest.subspan(own.size());
    const auto place = [this, bank, own] {
      const BankGeometry geometry(instrument_, bank);
      for (uint32_t position = 0; position < own.size(); ++position) {
        const PixelGeometry pixel = geometry.at(position);
        own[position] = {pixel.flight_path_m, pixel.difc};
      }
    };
    placing.push_back(std::async(
        own.size() >= kLargeBankPixels ? std::launch::async : std::launch::deferred, place));
  }
  for (std::future<void>& one : placing) one.get();
}

std::vector<uint8_t> Counter::pixels_in(const std::vector<PixelRange>& ranges) const {
  std::vector<uint8_t> inside(pixels_.size());
  for (const PixelRange& wanted : ranges) {
    for (const std::vector<IdRange>& source : ids_) {
      auto range = std::ranges::lower_bound(source, wanted.first, {},
                                            [](const IdRange& own) { return own.ids.last; });
      for (; range != source.end() && range->ids.first <= wanted.last; ++range) {
        const uint64_t last = std::min(wanted.last, range->ids.last);
        for (uint64_t id = std::max(wanted.first, range->ids.first); id <= last; ++id) {
          inside[range->first_pixel + (id - range->ids.first)] = 1;
        }
      }
    }
  }
  return inside;
}

Counter::Binning Counter::make_binning(const HistogramSpan& span) const {
  const HistogramSpec& spec = span.spec;
  if (!spec.axis) return {&span, pixels_.size()};
  Binning binning{&span, spec.axis->bins, edges_of(*spec.axis)};
  const Axis& axis = *spec.axis;
  binning.scale =
      axis.bins / (axis.logarithmic ? std::log(axis.high / axis.low) : axis.high - axis.low);
  if (!spec.monitor.empty()) return binning;
  if (!spec.region.empty()) {
    for (const uint8_t inside : pixels_in(spec.region))
      binning.groups.push_back(inside != 0 ? 0 : kNoGroup);
    return binning;
  }
  const uint64_t groups = spec.groups_per_bank;
  for (uint64_t bank = 0; bank < instrument_.banks.size(); ++bank) {
    const uint64_t pixels = instrument_.banks[bank].pixels();
    for (uint64_t position = 0; position < pixels; ++position) {
      binning.groups.push_back(static_cast<uint32_t>(bank * groups + position * groups / pixels));
    }
  }
  binning.size *= std::max<uint64_t>(1, groups * instrument_.banks.size());
  return binning;
}

Sums Counter::zero() const {
  Sums sums{std::vector<Tallies>(instrument_.sources.size())};
  for (const Binning& binning : binnings_) {
    sums.histograms.push_back({std::vector<uint64_t>(binning.size), 0, sums.tallies});
  }
  return sums;
}

uint64_t Counter::bin_count() const {
  uint64_t count = 0;
  for (const Binning& binning : binnings_) count += binning.size;
  return count;
}

/// Keeps the events that reach the histograms, with their pixels' numbers in place of their ids.
void Counter::sift(SourceIndex source, const std::vector<uint8_t>& masked, events::Block& block,
                   Tallies& tallies) const {
  const std::vector<IdRange>& ranges = ids_[source];
  IdRange last{{1, 0}};
  size_t kept = 0;
  for (size_t event = 0; event < block.events; ++event) {
    const uint32_t id = block.pixels[event];
    if (id < last.ids.first || id > last.ids.last) {
      const auto range =
          std::ranges::lower_bound(ranges, id, {}, [](const IdRange& own) { return own.ids.last; });
      if (range == ranges.end() || id < range->ids.first) {
        ++tallies.unknown;
        continue;
      }
      last = *range;
    }
    const uint32_t pixel = last.first_pixel + (id - last.ids.first);
    if (masked[pixel] != 0) {
      ++tallies.masked;
      continue;
    }
    block.pixels[kept] = pixel;
    block.tofs_ns[kept++] = block.tofs_ns[event];
  }
  block.events = kept;
}

uint64_t Counter::count(SourceIndex source, const PulseFacts& facts, const Bytes& blocks,
                        Sums& sums) const {
  uint64_t Tallies::*apart = &Tallies::not_live;
  if (facts.undeclared) apart = &Tallies::undeclared;
  if (facts.vetoed) apart = &Tallies::vetoed;
  const bool monitor = instrument_.sources.at(source).kind == SourceKind::kMonitor;
  const auto masked = masked_under(facts.settings_version);
  std::vector<size_t> spanning;
  for (size_t index = 0; index < binnings_.size(); ++index) {
    const HistogramSpan& span = *binnings_[index].span;
    if (facts.pulse >= span.begin && facts.pulse < span.end) spanning.push_back(index);
  }

  Tallies tallies;
  events::Block block;
  std::span<const uint8_t> rest = blocks.span();
  while (events::unpack_next(rest, block)) {
    tallies.saved += block.events;
    if (!facts.binned) {
      tallies.*apart += block.events;
      continue;
    }
    if (!monitor) sift(source, *masked, block, tallies);
    for (const size_t index : spanning)
      fill(binnings_[index], source, block, sums.histograms[index]);
  }
  if (!rest.empty()) {
    throw Error("the events of pulse {} of {} are malformed", facts.pulse,
                instrument_.stream_of(source));
  }
  sums.tallies[source] += tallies;
  for (const size_t index : spanning) sums.histograms[index].tallies[source] += tallies;
  return tallies.saved;
}

void Counter::fill(const Binning& binning, SourceIndex source, const events::Block& block,
                   Histogram& histogram) const {
  const HistogramSpec& spec = binning.span->spec;
  const SourceSpec& from = instrument_.sources[source];
  const bool monitor = from.kind == SourceKind::kMonitor;
  const size_t count = block.events;
  uint64_t* const bins = histogram.bins.data();
  if (monitor ? spec.monitor != from.name : !spec.monitor.empty()) {
    histogram.outside += count;
    return;
  }
  if (!spec.axis) {
    for (size_t event = 0; event < count; ++event) ++bins[block.pixels[event]];
    return;
  }
  // Three short loops, so that the processor works on many events' divisions and cache misses at
  // once.
  const Axis axis = *spec.axis;
  std::array<double, events::kBlockEvents> values;  // NOLINT(*-member-init)
  for (size_t event = 0; event < count; ++event) {
    const Pixel pixel = monitor ? Pixel{from.flight_path_m, NAN} : pixels_[block.pixels[event]];
    values[event] =
        axis_value(axis.quantity, block.tofs_ns[event], pixel.flight_path_m, pixel.difc);
  }
  std::array<uint64_t, events::kBlockEvents> hits;  // NOLINT(*-member-init)
  size_t inside = 0;
  for (size_t event = 0; event < count; ++event) {
    const uint64_t group = monitor ? 0 : binning.groups[block.pixels[event]];
    const double value = values[event];
    if (group != kNoGroup && value >= axis.low && value < axis.high) {
      hits[inside++] =
          group * axis.bins + axis_bin(axis, binning.edges.data(), binning.scale, value);
    }
  }
  for (size_t hit = 0; hit < inside; ++hit) ++bins[hits[hit]];
  histogram.outside += count - inside;
}

}  // namespace halvard::recount
