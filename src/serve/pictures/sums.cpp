#include "serve/pictures/sums.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "formats/expired_bins.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/slicing.hpp"
#include "serve/api/limits.hpp"
#include "serve/pictures/slice_divisors.hpp"

namespace halvard::gateway {
namespace {

/// For the windows of a long sliding sum, which a script may ask for again and again.
constexpr Duration kWindowLinger = 120s;
/// A region's counts are costly to read from the log, so it outlasts an outage of its viewers.
constexpr Duration kRegionLinger = 60s;
/// Reading through this many commits, or bytes, costs about as much as a new reader.
constexpr uint64_t kLeastSkip = 64;
constexpr uint64_t kLeastSkipBytes = uint64_t{4} << 20;

/// It takes them to be as large as the one before.
bool worth_skipping(uint64_t commits, const Delta* before) {
  return commits > kLeastSkip || (before != nullptr && commits * before->bytes() > kLeastSkipBytes);
}

/// Returns false if the result is malformed.
bool fill_from(const ReductionResult& result, const Instrument& instrument, RunId run, RunPart part,
               Summed& summed) {
  Totals totals;
  if ((part != RunPart::kLate && !totals.add(result.counts)) ||
      (part != RunPart::kOnTime && !totals.add(result.late_counts))) {
    return false;
  }
  summed.bins = DenseBins(stored_size(instrument, summed.spec));
  summed.bins.assign(totals, summed.order->histogram.id);
  summed.changed = 1;
  summed.extremes = result.motors;
  summed.versions = result.versions;
  summed.heeded = result.heeded;
  Extent& extent =
      summed.extent = {result.covered().begin, result.covered().end, run,
                       part == RunPart::kOnTime || !result.lacks_late, result.exposure};
  extent.part = part;
  if (part == RunPart::kLate) extent.exposure.tallies.clear();
  if (part != RunPart::kOnTime) extent.exposure += {.tallies = result.late_tallies};
  return true;
}

}  // namespace

Sums::Sums(Env& env, log::Client& log, const Instrument& instrument, const Follower& follower,
           const Binnings& binnings, size_t window_bytes, std::function<void()> on_ready)
    : env_(env),
      log_(log),
      instrument_(instrument),
      follower_(follower),
      frame_state_(follower.frame_state()),
      binnings_(binnings),
      on_ready_(std::move(on_ready)),
      recent_(env, log, instrument, follower, window_bytes, on_ready_),
      past_(env, log, instrument, true) {}

void Sums::Held::add(const Instrument& instrument, const std::shared_ptr<const Delta>& delta) {
  if (!sum) return;
  if (delta->frame && awaits_sensors(sum->spec()) && sum->covers(*delta)) {
    auto placed = sorter.take(instrument, sum->spec(), *delta->frame, delta->counts);
    const auto sorted = std::make_shared<Delta>(*delta);
    sorted->counts = {std::move(placed).value_or(Counts())};
    sorted->frame.reset();
    return sum->add(sorted);
  }
  sum->add(delta);
  if (region && sum->covers(*delta)) region->accumulate(*delta);
}

/// The follower jumps when it restores a checkpoint, and then nothing held here is whole.
void Sums::notice_restore(Offset next) {
  if (std::exchange(next_, frame_state_.next) == next) return;
  recent_.restart();
  corrections_.restart(frame_state_);
  held_.clear();
  regions_.clear();
}

void Sums::add(const Commit& commit, const CommitBody& body) {
  notice_restore(frame_state_.next - 1);
  const auto delta = delta_of(commit, body, frame_state_.settings);
  if (!delta) return;
  corrections_.note(*delta);
  for (auto& [key, held] : held_) {
    // After any other kind of commit, a run's totals are copied from the follower again. So
    // are those that it sorts.
    if (held.totals && !held.loading && held.seq + 1 == delta->seq && !commit.backfilled &&
        !awaits_sensors(held.totals->spec)) {
      if (delta->run == key.span.number) delta->add_to(key.histogram, held.totals->bins);
      held.seq = delta->seq;
    }
    if (!held.sum || held.loading || held.seq >= delta->seq) continue;
    held.add(instrument_, delta);
    held.seq = delta->seq;
  }
  if (delta->begin >= recent_.begin()) return keep(delta);
  for (auto& [key, region] : regions_) region.counts.correct(*delta);
}

void Sums::keep(const std::shared_ptr<const Delta>& delta) {
  const RecentWindows::Deltas window = recent_.add(delta);
  for (auto& [key, region] : regions_) region.counts.update(window);
  for (auto& [key, held] : held_) {
    if (held.sum) held.sum->drop_before(recent_.begin());
  }
}

void Sums::sweep() {
  const Instant now = env_.now();
  std::erase_if(held_, [now](const auto& item) {
    const Span& span = item.first.span;
    const bool costly = span.kind == Span::Kind::kRange && !span.bounded() && !item.second.loading;
    return now - item.second.used > (costly ? kLongLinger : kLinger);
  });
  drop_regions_unused_for(kRegionLinger);
  for (const auto& [key, held] : held_) {
    if (key.span.kind == Span::Kind::kSliding) longest_ = std::max(longest_, key.span.number);
  }
  if (now < next_shrinking_) return;
  next_shrinking_ = now + kWindowLinger;
  recent_.limit_to(std::exchange(longest_, 0));
}

void Sums::drop_run(RunId run) {
  std::erase_if(held_, [run](const auto& item) {
    const auto& [key, held] = item;
    return key.span.kind == Span::Kind::kRun && key.span.number == run && !held.loading &&
           !held.reader;
  });
}

void Sums::drop_regions_unused_for(Duration time) {
  std::erase_if(regions_, [&](const auto& item) { return env_.now() - item.second.used > time; });
}

size_t Sums::sum_bytes() const {
  size_t bytes = 0;
  for (const auto& [key, held] : held_) bytes += held.bytes;
  for (const auto& [key, region] : regions_) bytes += region.counts.bytes();
  return bytes;
}

void Sums::make_room(size_t bytes) {
  // A fixed range is wanted once, so it need not linger.
  std::erase_if(held_,
                [](const auto& item) { return item.first.span.bounded() && item.second.served; });
  const auto fits = [&] {
    return sum_bytes() + bytes <= kMaxSumBytes && held_.size() + regions_.size() < kMaxViews;
  };
  if (!fits()) drop_regions_unused_for(kLinger);
  if (fits()) return;
  throw Refusal(Status::kUnavailable, "this gateway holds as many sums for {} as it may",
                instrument_.name);
}

Sums::Held& Sums::hold(const HistogramSpec& spec, const Span& span, std::string region) {
  notice_restore(frame_state_.next);
  Key key{spec.id, span, std::move(region)};
  auto found = held_.find(key);
  if (found == held_.end()) {
    // Most of a ledger's sheets stay empty.
    const size_t bins =
        shape_of(instrument_, spec).size() + size_t{3} * sheet_size(instrument_, spec);
    const size_t bytes = bins * sizeof(uint64_t);
    make_room(bytes);
    found = held_.emplace(std::move(key), Held{.bytes = bytes}).first;
  }
  Held& held = found->second;
  // One that has failed is left to be swept, and is then tried afresh.
  if (!held.failure.empty()) throw Refusal(Status::kGone, "{}", held.failure);
  held.used = env_.now();
  return held;
}

/// Gives `take` the commits from `from` on until it returns false, unless enough reads are going
/// on. It may skip some, by raising `held.seq`.
void Sums::read(Held& held, std::variant<Offset, Pulse> from,
                std::function<bool(const Commit&, const CommitBody&)> take) {
  held.loading = true;
  const auto reading = [](const auto& item) { return item.second.reader != nullptr; };
  if (held.reader || std::cmp_greater_equal(std::ranges::count_if(held_, reading), kMaxReplays)) {
    return;
  }
  const auto on_gone = [this, &held](const std::string& cause) {
    held.failure = cause;
    on_ready_();
  };
  const auto goes_on = [&held, take](const log::Delivery& entry) {
    const std::optional<Contents> contents = contents_of(entry);
    held.seq = entry.offset.value + 1;
    if (!contents && Bytes::join(entry.parts).text() == kExpiredBins) {
      held.failure =
          "the bins of those frames have expired by `keep_frames_hours`; their runs' totals remain";
    } else if (!contents) {
      held.failure = fmt::format("frame {} cannot be decoded", held.seq);
    }
    return contents && take(contents->commit, contents->body);
  };
  const auto on_entry = [this, &held, goes_on, take = std::move(take)](const log::Delivery& saved) {
    for (const log::Delivery* entry = &saved; goes_on(*entry);) {
      entry = follower_.find_unsaved(Offset{held.seq});
      if (entry != nullptr) continue;
      if (held.seq == saved.offset.value + 1) return;
      held.reader.reset();
      return read(held, Offset{held.seq}, take);
    }
    held.loading = false;
    on_ready_();
    held.reader.reset();
  };
  held.reader = past_.read(from, {on_entry, on_gone});
}

const Summed* Sums::of_windows(const HistogramSpec& spec, const Span& span) {
  return load(hold(spec, span), spec, span);
}

const Summed* Sums::load(Held& held, const HistogramSpec& spec, const Span& span) {
  if (!held.sum) {
    if (span.kind == Span::Kind::kSliding && !recent_.reach_back(span.number)) return nullptr;
    held.sum.emplace(spec, stored_size(instrument_, spec), span);
    held.loading = span.kind == Span::Kind::kRange && span.from < recent_.begin();
    if (!held.loading) fill_from_memory(held, span);
  }
  if (held.loading) {
    read(held, span.from, [this, &held, span](const Commit& commit, const CommitBody& body) {
      const uint64_t version = commit.frame ? commit.frame->window.settings_version : 0;
      const auto delta = delta_of(commit, body, binnings_.of_version(version));
      if (delta) held.add(instrument_, delta);
      // The IDs before timing's first pulse may get their first frame until a later one is
      // complete.
      const bool may_yet_show = id_of(span.from) == 0 && !(commit.frame && commit.frame->complete);
      if (held.sum->settled() && !may_yet_show) return false;
      if (held.sum->has_all_windows()) {
        corrections_.recall(Offset{held.seq - 1}, delta.get());
        const Offset next = corrections_.next_for(span, Offset{held.seq}, frame_state_.next);
        if (next.value > held.seq && worth_skipping(next.value - held.seq, delta.get())) {
          held.seq = next.value;
        }
      }
      return held.seq < frame_state_.next.value;
    });
    return nullptr;
  }
  held.served = true;
  held.sum->reach(frame_state_.published);
  held.sum->expire(expiry_of(span), frame_state_.next.value);
  Summed& summed = held.sum->summed();
  leave_out_lagging(instrument_, summed);
  if (summed.extent.empty() && held.sum->settled()) {
    throw Refusal(Status::kNotFound,
                  "counts are kept by whole windows, and none begins in pulses {}-{}; windows "
                  "begin at multiples of {}, and where a command takes effect",
                  span.from, span.to - 1, instrument_.window_pulses);
  }
  return &summed;
}

/// Pulse IDs go on while the beam is off, in windows that have no exposure or are not shown. A skip
/// of under a second is a part of the beat, and leaves even the newest window standing.
Pulse Sums::expiry_of(const Span& span) const {
  const auto ids = std::max(span.number, static_cast<uint64_t>(std::ceil(instrument_.pulse_hz)));
  return frame_state_.published - std::min(ids, frame_state_.published.value);
}

void Sums::fill_from_memory(Held& held, const Span& span) {
  const RecentWindows::Windows& windows = recent_.windows();
  auto window = windows.lower_bound(span.from);
  if (span.kind == Span::Kind::kSliding) {
    window = windows.end();
    for (uint64_t pulses = 0; pulses < span.number && window != windows.begin();) {
      pulses += (--window)->second.back()->exposure.periods();
    }
    if (held.sum) held.sum->drop_before(window == windows.end() ? recent_.begin() : window->first);
  }
  for (; window != windows.end() && window->first < span.to; ++window) {
    for (const auto& delta : window->second) held.add(instrument_, delta);
  }
}

const Summed* Sums::of_run(const HistogramSpan& histogram, const RunSummary& run) {
  const RunId id = run.plan.id;
  Held& held = hold(histogram.spec, {.kind = Span::Kind::kRun, .number = id});
  const uint64_t changed = run.totals_at ? run.totals_at->value + 1 : frame_state_.next.value;
  if (held.totals && held.totals->changed == changed && !held.loading) return &*held.totals;
  const bool in_step = held.totals && held.seq == frame_state_.next.value && !run.totals_at;
  if (!held.totals) held.totals = {.bins = DenseBins(stored_size(instrument_, histogram.spec))};
  Summed& summed = *held.totals;

  summed.spec = histogram.spec;
  summed.changed = changed;
  const bool complete = !frame_state_.open.any_of(id) && run.lost.empty();
  summed.extent = {histogram.begin, histogram.end, id, complete, histogram.exposure};
  for (const auto& [name, sensor] : run.sensors) {
    if (sensor.extremes) summed.extremes[name] = *sensor.extremes;
  }
  if (follower_.totals().contains(id)) {
    if (!in_step) summed.bins.assign(follower_.totals().copy_of(id), summed.spec.id);
    held.seq = frame_state_.next.value;
    leave_out_lagging(instrument_, summed);
  } else if (run.totals_at) {
    read(held, *run.totals_at,
         [this, &held, &summed](const Commit& /*commit*/, const CommitBody& body) {
           Totals totals;
           const auto add = [&totals](const Counts& counts) { return totals.add(counts); };
           if (std::ranges::all_of(body.counts, add)) {
             summed.bins.assign(totals, summed.spec.id);
             leave_out_lagging(instrument_, summed);
           } else {
             held.failure = "the run's totals cannot be decoded";
           }
           return false;
         });
    return nullptr;
  }
  return &summed;
}

void Sums::read_catalogued(Held& held, Offset entry, std::function<bool(const Bytes&)> take) {
  const auto on_gone = [this, &held](const std::string& cause) {
    held.failure = cause;
    on_ready_();
  };
  const auto on_entry = [this, &held, take = std::move(take)](const log::Delivery& delivery) {
    if (!take(Bytes::join(delivery.parts)))
      held.failure = fmt::format("entry {} of the catalogue cannot be decoded", delivery.offset);
    on_ready_();
    held.reader.reset();
  };
  held.reader = log_.read({.stream = instrument_.catalogue_stream(),
                           .from = entry,
                           .slice = {.whole = true},
                           .on_gone = on_gone},
                          on_entry);
}

void Sums::read_late(Held& held, const LatePart& part, HistogramId id) {
  read_catalogued(held, part.at.value(), [&held, part, id](const Bytes& body) {
    std::optional<Counts> counts = decode<Counts>(body);
    if (counts) std::erase_if(counts->histograms, [id](const auto& one) { return one.id != id; });
    held.late = part;
    held.late_bins = {};
    return counts && held.late_bins.add(*counts);
  });
}

const Summed* Sums::of_reduction(const Reduction& reduction, const RunSummary& run,
                                 const LatePart& late, RunPart part) {
  const RunId id = run.plan.id;
  Held& held = hold(reduction.spec, {.kind = Span::Kind::kRun, .number = id, .part = part});
  if (held.reader) return nullptr;
  if (!held.totals) {
    read_catalogued(held, reduction.order_at, [&held, spec = reduction.spec](const Bytes& body) {
      std::optional<ReductionOrder> order = decode<ReductionOrder>(body);
      if (!order) return false;
      held.totals = {.spec = spec,
                     .bins = DenseBins(),
                     .order = std::make_shared<ReductionOrder>(std::move(*order))};
      return true;
    });
    return nullptr;
  }
  Summed& summed = *held.totals;
  if (summed.changed == 0) {
    const auto take = [this, &held, &summed, id, part](const Bytes& body) {
      const std::optional<ReductionResult> result = decode<ReductionResult>(body);
      if (result) held.late = result->late;
      return result && fill_from(*result, instrument_, id, part, summed);
    };
    read_catalogued(held, reduction.result_at.value(), take);
    return nullptr;
  }
  for (SourceIndex source = 0; source < instrument_.sources.size(); ++source) {
    if (part != RunPart::kOnTime &&
        KnownLate(run, late, source).events > held.late.of(source).tallies.saved) {
      summed.extent.complete = false;
    }
  }
  return &summed;
}

const Summed* Sums::with_late(const HistogramSpan& histogram, const RunSummary& run,
                              const LatePart& least, RunPart part) {
  const Summed* on_time = of_run(histogram, run);
  Held& held =
      hold(histogram.spec, {.kind = Span::Kind::kRun, .number = run.plan.id, .part = part});
  const LatePart& late = held.late;
  if (late.at < least.at && !held.reader) read_late(held, least, histogram.spec.id);
  if (on_time == nullptr || late.at < least.at) return nullptr;

  if (late.at && awaits_sensors(histogram.spec)) {
    throw Refusal(Status::kConflict, "'{}' goes by a sensor, and so lacks the run's late events",
                  histogram.spec.name);
  }
  Extent extent = on_time->extent;
  extent.part = part;
  if (part == RunPart::kLate) extent.exposure.tallies.clear();
  extent.exposure.tallies.resize(instrument_.sources.size());
  for (SourceIndex source = 0; source < instrument_.sources.size(); ++source) {
    extent.exposure.tallies[source] += late.of(source).spanned_by(histogram.spec.id);
    const LateSource& counted = late.of(source);
    // The late part may also have a backfill that this gateway's frames have yet to show.
    if (KnownLate(run, late, source).events > counted.tallies.saved ||
        late_lacking(histogram, counted) > 0 ||
        (!histogram.backfilled && counted.backfilled.contains(histogram.spec.id))) {
      extent.complete = false;
    }
  }
  // Both only rise.
  const uint64_t changed = on_time->changed + (late.at ? late.at->value + 1 : 0);
  if (!held.totals || held.totals->changed != changed) {
    held.totals = part == RunPart::kAll
                      ? *on_time
                      : Summed{histogram.spec, DenseBins(stored_size(instrument_, histogram.spec))};
    held.totals->bins.add(held.late_bins, histogram.spec.id);
    held.totals->changed = changed;
  }
  held.totals->extent = std::move(extent);
  return &*held.totals;
}

const RegionCounts* Sums::of_region(const HistogramSpec& image, const View& view) {
  if (image.axis) throw Refusal(Status::kBadRequest, "'{}' is not an image", image.name);
  auto key = std::pair(image.id, View{.region = view.region}.key());
  if (view.span.bounded()) {
    Held& held = hold(image, view.span, key.second);
    if (!held.region) {
      held.bytes +=
          held.region.emplace(image.id, bins_in(instrument_.under(image.makeup), *view.region))
              .bytes();
    }
    return load(held, image, view.span) != nullptr ? &*held.region : nullptr;
  }
  notice_restore(frame_state_.next);
  auto found = regions_.find(key);
  if (found == regions_.end()) {
    RegionCounts counts(image.id, bins_in(instrument_.under(image.makeup), *view.region));
    make_room(counts.bytes());
    const RecentWindows::Windows& windows = recent_.windows();
    const auto history = static_cast<ptrdiff_t>(std::min(RecentWindows::kLeast, windows.size()));
    for (auto window = std::prev(windows.end(), history); window != windows.end(); ++window) {
      counts.update(window->second);
    }
    found = regions_.emplace(std::move(key), Region{.counts = std::move(counts)}).first;
  }
  found->second.used = env_.now();
  return &found->second.counts;
}

}  // namespace halvard::gateway
