#include "serve/recount/counter.hpp"

#include <algorithm>
#include <cmath>
#include <future>

#include "base/error.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/slicing.hpp"
#include "serve/recount/axis_values.hpp"

namespace halvard::recount {
namespace {

constexpr int32_t kNoGroup = -1;
constexpr size_t kLargeBankPixels = 65536;
constexpr size_t kKeptGeometryPixels = size_t{1} << 25;
constexpr size_t kKeptMasks = 128;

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

/// The k with edges[k] <= value < edges[k + 1], for a value on the axis. The guess only says where
/// to start looking: the edges decide.
size_t axis_bin(const double* edges, size_t guess, double value) {
  size_t bin = guess;
  while (value < edges[bin]) --bin;
  while (value >= edges[bin + 1]) ++bin;
  return bin;
}

/// Whether the block is full, and has no other ids.
bool is_full_of(const events::Block& block, PixelRange ids) {
  uint32_t others = 0;
  for (const uint32_t id : block.pixels) others += id - ids.first > ids.last - ids.first ? 1 : 0;
  return block.events == block.pixels.size() && others == 0;
}

/// Whether its one axis follows from the time and a flight path or a DIFC.
bool goes_by_time(const HistogramSpec& spec, bool elastic) {
  return spec.axis && spec.cuts.empty() && (!spec.outer_axes || spec.outer_axes->empty()) &&
         !spec.axis->gravity &&
         spec.axis->quantity <= (elastic ? Quantity::kQ : Quantity::kDSpacing);
}

std::vector<Axis> axes_in(const Rules& rules) {
  std::vector<Axis> all;
  for (const HistogramSpan& span : rules.histograms)
    std::ranges::copy(span.spec.axes_and_cuts(), std::back_inserter(all));
  return all;
}

void add_tallies(std::vector<Tallies>& sums, const std::vector<Tallies>& more) {
  for (size_t source = 0; source < sums.size(); ++source) sums[source] += more[source];
}

}  // namespace

uint64_t* Histogram::cover(uint64_t begin, uint64_t end) {
  if (begin == end) return bins.data();
  if (bins.empty()) first = begin;
  if (begin < first) bins.insert(bins.begin(), std::exchange(first, begin) - begin, 0);
  if (end - first > bins.size()) bins.resize(end - first);
  return &bins[begin - first];
}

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
    uint64_t* const bins = sum.cover(part.first, part.first + part.bins.size());
    std::transform(part.bins.begin(), part.bins.end(), bins, bins, std::plus());
    sum.outside += part.outside;
    add_tallies(sum.tallies, part.tallies);
  }
}

void Rules::add(const Settings& settings) {
  masks[settings.version] = settings.mask;
  const Revision& revision = settings.revision;
  if (revision.version == 0) return;
  revisions[settings.version] = revision.version;
  collect_values(revision.parts, tables);
  for (auto& [name, part] : parts[revision.version] = revision.parts) {
    if (part.table) part.table->values = {};
  }
}

Counter::Counter(const Instrument& instrument, Rules rules)
    : instrument_(instrument),
      rules_(std::move(rules)),
      first_geometry_(std::make_shared<const Geometry>(instrument, rules_)) {
  std::vector<std::vector<IdRange>> ids_by_bank;
  for (uint32_t bank = 0; bank < instrument.banks.size(); ++bank) {
    uint32_t next = pixel_count_;
    std::vector<IdRange>& ranges = ids_by_bank.emplace_back();
    for (const PixelRange& ids : instrument.banks[bank].ids.ranges()) {
      ranges.push_back({ids, next});
      next += ids.last - ids.first + 1;
    }
    pixel_count_ = next;
  }
  for (const SourceSpec& source : instrument.sources) {
    std::vector<IdRange>& ranges = ids_.emplace_back();
    for (const uint32_t bank : source.banks) {
      ranges.insert(ranges.end(), ids_by_bank[bank].begin(), ids_by_bank[bank].end());
    }
    std::ranges::sort(ranges, {}, [](const IdRange& range) { return range.ids.first; });
  }
  for (const HistogramSpan& span : rules_.histograms) {
    Binning& binning = binnings_.emplace_back(make_binning(span));
    for (SourceIndex source = 0; source < ids_.size(); ++source) {
      binning.reach.push_back(reach_of(binning, source));
    }
  }
}

uint64_t Counter::geometry_hash() const {
  uint64_t hash = 0;
  for (const std::vector<double>* column :
       {&first_geometry_->flight_paths_m, &first_geometry_->difcs}) {
    hash = checksum(
        {reinterpret_cast<const uint8_t*>(column->data()), column->size() * sizeof(double)}, hash);
  }
  const auto add = [&hash](const auto&... values) {
    hash = checksum(encode(msgpack::type::make_define_array(values...)).span(), hash);
  };
  for (const auto& bank : instrument_.banks) add(bank.ids.ranges());
  for (const SourceSpec& source : instrument_.sources) {
    add(source.name, static_cast<int>(source.kind), source.banks, source.flight_path_m,
        source.whole_times);
  }
  add(instrument_.energy.incident, instrument_.energy.final, instrument_.ub,
      instrument_.goniometer);
  if (const std::optional<Band>& band = instrument_.band)
    add(instrument_.pulse_hz, band->start, band->end, band->stride, band->phase,
        band->period_distance_m);
  if (instrument_.emission_delay_us != 0) add(instrument_.emission_delay_us);
  const std::vector<PixelGeometry>& pixels = first_geometry_->pixels;
  hash = checksum(
      {reinterpret_cast<const uint8_t*>(pixels.data()), pixels.size() * sizeof(PixelGeometry)},
      hash);
  return hash;
}

std::shared_ptr<const std::vector<uint8_t>> Counter::masked_under(uint64_t version) const {
  const std::lock_guard lock(masking_);
  if (const auto kept = masked_.find(version); kept != masked_.end()) return kept->second;
  if (masked_.size() == kKeptMasks) masked_.clear();
  const std::vector<PixelRange>& mask = rules_.masks.at(version);
  auto masked = std::make_shared<const std::vector<uint8_t>>(mask.empty() ? std::vector<uint8_t>()
                                                                          : pixels_in(mask));
  return masked_[version] = std::move(masked);
}

std::shared_ptr<const Counter::Geometry> Counter::geometry_under(uint64_t version) const {
  const auto revision = rules_.revisions.find(version);
  if (revision == rules_.revisions.end()) return first_geometry_;
  const std::lock_guard lock(placing_);
  if (const auto kept = geometries_.find(revision->second); kept != geometries_.end())
    return kept->second;
  const size_t weight = pixel_count_ + 4 * first_geometry_->pixels.size();
  if (geometries_.size() * weight >= kKeptGeometryPixels) geometries_.clear();
  Parts parts = rules_.parts.at(revision->second);
  fill_tables(parts, rules_.tables);
  auto geometry = std::make_shared<const Geometry>(revised(instrument_, parts), rules_);
  return geometries_[revision->second] = std::move(geometry);
}

/// A large bank may have a table that takes a second to read, so each gets a thread.
Counter::Geometry::Geometry(const Instrument& instrument, const Rules& rules)
    : beamline(instrument, axes_in(rules)),
      flight_paths_m(pixel_count(instrument)),
      difcs(flight_paths_m.size()) {
  for (const SourceSpec& source : instrument.sources)
    monitor_paths_m.push_back(source.flight_path_m);
  const auto for_each_bank = [&instrument](const auto& work) {
    std::vector<std::future<void>> working;
    size_t first = 0;
    for (uint32_t bank = 0; bank < instrument.banks.size(); ++bank) {
      const size_t count = instrument.banks[bank].pixels();
      working.push_back(
          std::async(count >= kLargeBankPixels ? std::launch::async : std::launch::deferred, work,
                     bank, first));
      first += count;
    }
    for (std::future<void>& one : working) one.get();
  };
  std::vector<std::unique_ptr<BankGeometry>> banks(instrument.banks.size());
  for_each_bank([&](uint32_t bank, size_t /*first*/) {
    banks[bank] = std::make_unique<BankGeometry>(instrument, bank);
  });
  has_three_terms = std::ranges::any_of(banks, &BankGeometry::has_three_terms);
  const auto needs_more = [this](const HistogramSpan& span) {
    return (span.spec.axis || !span.spec.cuts.empty()) &&
           (has_three_terms || !goes_by_time(span.spec, beamline.is_elastic()));
  };
  if (std::ranges::any_of(rules.histograms, needs_more)) pixels.resize(difcs.size());
  if (std::ranges::any_of(axes_in(rules), is_of_picture, &Axis::quantity))
    cells.resize(difcs.size());
  for_each_bank([&](uint32_t bank, size_t first) {
    for (uint32_t position = 0; position < instrument.banks[bank].pixels(); ++position) {
      const PixelGeometry pixel = banks[bank]->at(position);
      flight_paths_m[first + position] = pixel.flight_path_m;
      difcs[first + position] = pixel.difc;
      if (!pixels.empty()) pixels[first + position] = pixel;
      if (!cells.empty()) cells[first + position] = instrument.banks[bank].grid().cell_of(position);
    }
  });
}

std::vector<uint8_t> Counter::pixels_in(const std::vector<PixelRange>& ranges) const {
  std::vector<uint8_t> inside(pixel_count_);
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
  if (!spec.axis) return {&span, pixel_count_};
  Binning binning{&span, 1};
  for (const Axis& axis : spec.axes()) {
    const double length = axis.logarithmic ? std::log(axis.high / axis.low) : axis.high - axis.low;
    binning.scales.push_back({axis, edges_of(axis), axis.bins / length});
    binning.size *= axis.bins;
  }
  binning.group_size = binning.size;
  if (!spec.monitor.empty()) return binning;
  if (!spec.region.empty()) {
    for (const uint8_t inside : pixels_in(spec.region))
      binning.groups.push_back(inside != 0 ? 0 : kNoGroup);
    return binning;
  }
  const uint64_t groups = spec.groups_per_bank;
  for (uint64_t bank = 0; bank < instrument_.banks.size(); ++bank) {
    const uint64_t pixels = instrument_.banks[bank].pixels();
    const bool chosen =
        spec.banks.empty() || std::ranges::count(spec.banks, instrument_.banks[bank].name) > 0;
    for (uint64_t position = 0; position < pixels; ++position) {
      binning.groups.push_back(
          !chosen ? kNoGroup : static_cast<int32_t>(bank * groups + position * groups / pixels));
    }
  }
  binning.size *= std::max<uint64_t>(1, groups * instrument_.banks.size());
  return binning;
}

std::pair<uint64_t, uint64_t> Counter::reach_of(const Binning& binning, SourceIndex source) const {
  const HistogramSpec& spec = binning.span->spec;
  const SourceSpec& from = instrument_.sources[source];
  if (from.kind == SourceKind::kMonitor) return {0, spec.monitor == from.name ? binning.size : 0};
  if (!spec.monitor.empty() || ids_[source].empty()) return {};
  uint64_t first = UINT64_MAX;
  uint64_t last = 0;
  for (const auto& [ids, first_pixel] : ids_[source]) {
    first = std::min<uint64_t>(first, first_pixel);
    last = std::max<uint64_t>(last, first_pixel + (ids.last - ids.first));
  }
  if (!spec.axis) return {first, last + 1};
  if (!spec.region.empty() || !spec.banks.empty()) return {0, binning.size};
  const uint64_t bins = binning.group_size;
  return {binning.groups[first] * bins, (binning.groups[last] + 1) * bins};
}

Sums Counter::blank() const {
  Sums sums{std::vector<Tallies>(instrument_.sources.size())};
  sums.histograms.resize(binnings_.size(), {.tallies = sums.tallies});
  return sums;
}

Sums Counter::zero() const {
  Sums sums = blank();
  for (size_t index = 0; index < binnings_.size(); ++index) {
    sums.histograms[index].cover(0, binnings_[index].size);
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
  const auto range_for = [&ranges](uint32_t id) {
    return std::ranges::lower_bound(ranges, id, {},
                                    [](const IdRange& own) { return own.ids.last; });
  };
  if (const auto range = range_for(block.pixels[0]);
      masked.empty() && range != ranges.end() && is_full_of(block, range->ids)) {
    const uint32_t shift = range->first_pixel - range->ids.first;
    for (uint32_t& id : block.pixels) id += shift;
    return;
  }
  IdRange last{{1, 0}};
  size_t kept = 0;
  for (size_t event = 0; event < block.events; ++event) {
    const uint32_t id = block.pixels[event];
    if (id < last.ids.first || id > last.ids.last) {
      const auto range = range_for(id);
      if (range == ranges.end() || id < range->ids.first) {
        ++tallies.unknown;
        continue;
      }
      last = *range;
    }
    const uint32_t pixel = last.first_pixel + (id - last.ids.first);
    if (!masked.empty() && masked[pixel] != 0) {
      ++tallies.masked;
      continue;
    }
    block.pixels[kept] = pixel;
    block.tofs_ns[kept++] = block.tofs_ns[event];
  }
  block.events = kept;
}

/// Keeps the events that a good pulse made.
void Counter::unwrap(SourceIndex source, const Geometry& geometry, const PulseFacts& facts,
                     Flights& block, Tallies& tallies) const {
  const bool monitor = instrument_.sources[source].kind == SourceKind::kMonitor;
  size_t kept = 0;
  for (size_t event = 0; event < block.events; ++event) {
    const uint32_t pixel = block.pixels[event];
    const double path_m =
        monitor ? geometry.monitor_paths_m[source] : geometry.flight_paths_m[pixel];
    const auto flight = geometry.beamline.unwrap(facts.pulse, block.tofs_ns[event], path_m);
    if (!facts.counts_out_of_band && (!flight || std::isnan(flight->ns))) {
      ++tallies.shut_out;
    } else if (flight && facts.recent.is_vetoed(flight->lag)) {
      ++tallies.vetoed;
    } else if (!flight || !facts.recent.is_declared(flight->lag)) {
      ++tallies.undeclared;
    } else {
      if (std::isnan(flight->ns)) ++tallies.out_of_band;
      block.pixels[kept] = pixel;
      block.flights_ns[kept] = flight->ns;
      block.lags[kept++] = flight->lag;
    }
  }
  block.events = kept;
}

uint64_t Counter::count(SourceIndex source, const PulseFacts& facts, const Bytes& blocks,
                        Sums& sums) const {
  uint64_t Tallies::*apart = &Tallies::not_live;
  const bool monitor = instrument_.sources.at(source).kind == SourceKind::kMonitor;
  const auto masked = masked_under(facts.settings_version);
  const auto geometry = geometry_under(facts.settings_version);
  const bool unwraps = geometry->beamline.unwraps(source);
  if (!unwraps && facts.undeclared) apart = &Tallies::undeclared;
  if (!unwraps && facts.vetoed) apart = &Tallies::vetoed;
  std::vector<size_t> spanning;
  for (size_t index = 0; index < binnings_.size(); ++index) {
    const HistogramSpan& span = *binnings_[index].span;
    if (facts.pulse >= span.begin && facts.pulse < span.end) spanning.push_back(index);
  }

  Tallies tallies;
  Flights block;
  std::span<const uint8_t> rest = blocks.span();
  while (events::unpack_next(rest, block)) {
    tallies.saved += block.events;
    if (unwraps ? facts.not_live : !facts.binned) {
      tallies.*apart += block.events;
      continue;
    }
    if (!monitor) sift(source, *masked, block, tallies);
    if (unwraps) {
      unwrap(source, *geometry, facts, block, tallies);
    } else {
      std::ranges::copy(block.tofs_ns, block.flights_ns.begin());
    }
    for (const size_t index : spanning)
      fill(binnings_[index], *geometry, source, block, facts, sums.histograms[index]);
  }
  if (!rest.empty()) {
    throw Error("the events of pulse {} of {} are malformed", facts.pulse,
                instrument_.stream_of(source));
  }
  sums.tallies[source] += tallies;
  for (const size_t index : spanning) sums.histograms[index].tallies[source] += tallies;
  return tallies.saved;
}

void Counter::fill(const Binning& binning, const Geometry& geometry, SourceIndex source,
                   const Flights& block, const PulseFacts& facts, Histogram& histogram) const {
  const HistogramSpec& spec = binning.span->spec;
  const size_t count = block.events;
  const auto [first, end] = binning.reach[source];
  if (first == end || (awaits_sensors(spec) && !facts.sorted.contains(spec.id))) {
    histogram.outside += count;
    return;
  }
  uint64_t* const bins = histogram.cover(first, end);
  if (!spec.axis && spec.cuts.empty()) {
    for (size_t event = 0; event < count; ++event) ++bins[block.pixels[event] - first];
    return;
  }
  const bool by_time =
      goes_by_time(spec, geometry.beamline.is_elastic()) && !geometry.has_three_terms;
  histogram.outside +=
      count - (by_time ? fill_by_time(binning, geometry, source, block, bins)
                       : fill_by_any(binning, geometry, source, block, facts, bins));
}

uint64_t Counter::fill_by_any(const Binning& binning, const Geometry& geometry, SourceIndex source,
                              const Flights& block, const PulseFacts& facts, uint64_t* bins) const {
  const bool monitor = instrument_.sources[source].kind == SourceKind::kMonitor;
  const PixelGeometry of_monitor{{}, geometry.monitor_paths_m[source]};
  const auto value_of = [&](const Axis& axis, const PixelGeometry& pixel, size_t event) -> double {
    if (axis.quantity == Quantity::kSensor) return facts.sorted.at(binning.span->spec.id);
    if (axis.quantity == Quantity::kColumn) return geometry.cells[block.pixels[event]].column;
    if (axis.quantity == Quantity::kRow) return geometry.cells[block.pixels[event]].row;
    if (axis.quantity == Quantity::kRunTime)
      return static_cast<double>(facts.into_run) / instrument_.pulse_hz;
    return geometry.beamline.value(axis, source, pixel,
                                   {block.lags[event], block.flights_ns[event]}, facts.recent);
  };
  const auto bin_of = [&](size_t event) -> std::optional<uint64_t> {
    const HistogramSpec& spec = binning.span->spec;
    const PixelGeometry& pixel = monitor ? of_monitor : geometry.pixels[block.pixels[event]];
    for (const Axis& cut : spec.cuts) {
      const double value = value_of(cut, pixel, event);
      if (!(value >= cut.low && value < cut.high)) return std::nullopt;
    }
    if (!spec.axis) return block.pixels[event];
    const int32_t group = monitor ? 0 : binning.groups[block.pixels[event]];
    if (group == kNoGroup) return std::nullopt;
    uint64_t bin = group;
    for (const auto& [axis, edges, density] : binning.scales) {
      const double value = value_of(axis, pixel, event);
      if (!(value >= axis.low && value < axis.high)) return std::nullopt;
      const double along =
          density * (axis.logarithmic ? std::log(value / axis.low) : value - axis.low);
      bin = bin * axis.bins + axis_bin(edges.data(),
                                       std::min<size_t>(static_cast<size_t>(along), axis.bins - 1),
                                       value);
    }
    return bin;
  };
  uint64_t inside = 0;
  for (size_t event = 0; event < block.events; ++event) {
    const std::optional<uint64_t> bin = bin_of(event);
    if (!bin) continue;
    ++bins[*bin - binning.reach[source].first];
    ++inside;
  }
  return inside;
}

// Short loops without branches that depend on the data, so that the processor works on many
// events' divisions and cache misses at once.
uint64_t Counter::fill_by_time(const Binning& binning, const Geometry& geometry, SourceIndex source,
                               const Flights& block, uint64_t* bins) const {
  const bool monitor = instrument_.sources[source].kind == SourceKind::kMonitor;
  const size_t count = block.events;
  const uint64_t first = binning.reach[source].first;
  const Scale& scale = binning.scales.front();
  const Axis& axis = scale.axis;
  const bool by_path = axis.quantity == Quantity::kWavelength;
  Divisors divisors;  // NOLINT(*-member-init)
  if (monitor || count < divisors.size())
    divisors.fill(by_path ? geometry.monitor_paths_m[source] : NAN);
  const double* const by_pixel = (by_path ? geometry.flight_paths_m : geometry.difcs).data();
  for (size_t event = 0; event < (monitor ? 0 : count); ++event) {
    divisors[event] = by_pixel[block.pixels[event]];
  }
  AxisValues found;  // NOLINT(*-member-init)
  find_axis_values(axis, scale.density, geometry.beamline.emission_delay_ns(), block, divisors,
                   found);
  const auto group_of = [&, groups = binning.groups.data()](size_t event) {
    return monitor ? 0 : groups[block.pixels[event]];
  };
  std::array<uint64_t, events::kBlockEvents> hits;  // NOLINT(*-member-init)
  size_t inside = 0;
  for (size_t event = 0; event < count; ++event) {
    hits[inside] = event;
    // Either is negative for an event that is outside.
    inside += (found.guesses[event] | group_of(event)) >= 0 ? 1 : 0;
  }
  const uint64_t row = axis.bins;
  const double* const edges = scale.edges.data();
  for (size_t hit = 0; hit < inside; ++hit) {
    const size_t event = hits[hit];
    hits[hit] =
        group_of(event) * row - first + axis_bin(edges, found.guesses[event], found.values[event]);
    __builtin_prefetch(&bins[hits[hit]]);
  }
  for (size_t hit = 0; hit < inside; ++hit) ++bins[hits[hit]];
  return inside;
}

}  // namespace halvard::recount
