#include <spdlog/spdlog.h>

#include <algorithm>

#include "adapters/nexus/event_group.hpp"
#include "adapters/nexus/export.hpp"
#include "adapters/nexus/id_ranges.hpp"
#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/origins.hpp"
#include "base/error.hpp"
#include "compute/events/blocks.hpp"
#include "model/instrument/event_distributor.hpp"
#include "model/instrument/pixels.hpp"
#include "serve/offline/late.hpp"

namespace halvard::nexus {
namespace {

using Ids = std::span<const uint32_t>;
using Times = std::span<const int32_t>;

/// The first few of `ids`, which are all in `mask` or all outside it.
std::span<const uint32_t> leading_alike(const std::vector<PixelRange>& mask,
                                        std::span<const uint32_t> ids) {
  if (mask.empty()) return ids;
  return ids.first(std::ranges::find_if(ids, [&](uint32_t id) { return id != ids[0]; }) -
                   ids.begin());
}

class EventWriter {
 public:
  EventWriter(const Node& entry, offline::History& history, const offline::Run& run,
              const ExportProgress& progress)
      : entry_(entry),
        history_(history),
        run_(run),
        progress_(progress),
        pixels_(history.instrument()),
        pulses_(for_pulses<Pulse>(run, &PulseInfo::pulse)),
        periods_(for_pulses<uint32_t>(run, &PulseInfo::period)),
        times_ns_(for_pulses<uint64_t>(
            run, [](const PulseInfo& pulse) { return std::max<int64_t>(pulse.time_ns, 0); })) {
    const std::vector<PixelRange> lasting = lasting_mask(history.instrument(), run);
    for (const auto& [version, settings] : run.settings)
      temporary_masks_[version] = without(settings.mask, lasting);
    has_band_ = std::ranges::any_of(periods_of(run), [&](const Period& period) {
      return revised(history.instrument(), period.settings->revision.parts).band.has_value();
    });
    if (has_band_) entry.child(kMovedEvents).set("times_from", "own_pulse");
  }

  void write_detector(SourceIndex source, const std::vector<Node>& detectors) {
    for (const uint32_t bank : history_.instrument().sources[source].banks) {
      groups_.try_emplace(
          bank,
          [this, &detector = detectors[bank]] {
            std::string name = detector.name() + "_events";
            while (entry_.find(name)) name += '_';
            Node group = detector.add_group(name, "NXevent_data");
            entry_.add_link(name, group);
            return group;
          },
          true, id_type_);
    }
    write(source);
  }

  void write_monitor(SourceIndex source, const Node& monitor) {
    groups_.try_emplace(
        0, [&monitor] { return monitor; }, false);
    write(source);
  }

  void write_late(SourceIndex source) {
    const SourceSpec& spec = history_.instrument().sources[source];
    const KnownLate known = known_late(run_, source);
    const Tallies& counted = run_.late.of(source).tallies;
    // Only an event that was binned or masked is sure to have an id of some bank.
    const Number id_type =
        counted.counted() + counted.masked == known.events ? id_type_ : Number::kInt64;
    Unlisted late{group_in(kLateEvents, spec, id_type)};
    Unlisted unplaced{group_in(kUnplacedEvents, spec, id_type)};
    const auto take = [&](Offset /*entry*/, const Record& record, const Bytes& blocks) {
      unpack(record.pulse, blocks, [&](Ids ids, Times tofs_ns) {
        add(record.unplaced ? unplaced : late, record.pulse, ids, tofs_ns);
      });
      progress_(events_);
    };
    const uint64_t gone = read_late(history_, run_, source, take);
    if (gone > 0) spdlog::warn("{} late events of {} have been deleted", gone, spec.name);
    WrittenSource& written = written_[source];
    written.meant = {written.meant.events, known.events - gone, gone, known.reach};
    finish(late, written.late_groups);
    finish(unplaced, written.late_groups);
  }

  const WrittenEvents& written() const { return written_; }

 private:
  /// Events under pulses of their own, which the run's list does not have.
  struct Unlisted {
    EventGroup events;
    std::vector<Pulse> pulses;
  };

  /// Where a source's events go that are not in its banks.
  struct Apart {
    EventGroup rejected;
    EventGroup masked;
    Unlisted undeclared;
  };

  /// Events of one stamp that one pulse made, and that have one period.
  struct Kindred {
    uint32_t lag = 0;
    uint32_t period = 0;
    Listing listing;
    EventList events;
  };

  EventGroup group_in(const char* parent, const SourceSpec& source, Number id_type) const {
    return {[this, parent, &source] {
              return entry_.child(parent).add_group(source.name, "NXevent_data");
            },
            source.kind == SourceKind::kDetector, id_type};
  }

  /// Entries come in the order saved, so a pulse is held until its source has closed it.
  void write(SourceIndex source) {
    const SourceSpec& spec = history_.instrument().sources[source];
    // An id that no bank has may be of any size.
    const Number apart_type =
        run_.summary.exposure.tallies_of(source).unknown > 0 ? Number::kInt64 : id_type_;
    const auto in = [&](const char* parent) { return group_in(parent, spec, apart_type); };
    Apart apart{in(kRejectedEvents), in(kMaskedEvents), {in(kUndeclaredEvents)}};
    std::multimap<Pulse, Bytes> open;
    const auto close_before = [&](Pulse closed) {
      for (; !open.empty() && open.begin()->first < closed; open.erase(open.begin())) {
        const auto& [stamp, blocks] = *open.begin();
        release_before(position_of(stamp, RecentPulses::kLags), apart);
        write_blocks(source, stamp, blocks, apart);
      }
    };
    const uint64_t before = events_;
    read_source(history_, run_, source, [&](const Record& record, const Bytes& blocks) {
      open.emplace(record.pulse, blocks);
      close_before(record.closed);
      progress_(events_);
    });
    close_before(Pulse::max());
    release_before(SIZE_MAX, apart);
    const uint64_t expected = run_.summary.exposure.tallies_of(source).saved;
    const bool lacks_some = run_.remainder && run_.remainder->lacking.contains(source);
    if (lacks_some ? events_ - before > expected : events_ - before != expected) {
      throw Error("source '{}' has {} events in the log, but {} in the run's totals", spec.name,
                  events_ - before, expected);
    }
    WrittenSource& written = written_[source];
    written.meant.events = events_ - before;
    const auto finish_listed = [&](EventGroup& group) {
      group.finish(times_ns_, times_);
      written.groups.push_back(group.group().path());
      write_moved(group);
    };
    for (auto& [bank, group] : groups_) finish_listed(group);
    for (EventGroup* group : {&apart.rejected, &apart.masked}) {
      if (group->events() > 0) finish_listed(*group);
    }
    finish(apart.undeclared, written.groups);
    groups_.clear();
  }

  void write_moved(EventGroup& group) {
    const std::vector<int64_t>& rows = group.moved();
    if (rows.empty()) return;
    entry_.child(kMovedEvents)
        .add(fmt::format("group_{}", moved_groups_++), rows,
             {rows.size() / kMovedColumns, kMovedColumns})
        .set(kMovedOf, group.group().path());
  }

  /// That of the last of the run's pulses that is at least `lag` IDs before the stamp, or else 0.
  size_t position_of(Pulse stamp, uint32_t lag) const {
    const Pulse pulse{stamp.value - std::min<uint64_t>(lag, stamp.value)};
    return std::max<ptrdiff_t>(std::ranges::upper_bound(pulses_, pulse) - pulses_.begin(), 1) - 1;
  }

  void list(EventGroup& group, const Listing& listing, Ids ids, Times tofs_ns) const {
    has_band_ ? group.hold(listing, ids, tofs_ns) : group.add(listing.pulse, ids, tofs_ns);
  }

  void release_before(size_t position, Apart& apart) {
    apart.rejected.release_before(position);
    apart.masked.release_before(position);
    for (auto& [bank, group] : groups_) group.release_before(position);
  }

  static void add(Unlisted& group, Pulse pulse, Ids ids, Times tofs_ns) {
    if (group.pulses.empty() || group.pulses.back() != pulse) group.pulses.push_back(pulse);
    group.events.add(group.pulses.size() - 1, ids, tofs_ns);
  }

  void finish(Unlisted& group, std::vector<std::string>& paths) const {
    if (group.pulses.empty()) return;
    std::vector<uint64_t> ids;
    std::vector<uint64_t> times_ns;
    for (const Pulse pulse : group.pulses) {
      ids.push_back(id_of(pulse));
      times_ns.push_back(std::max<int64_t>(time_of_pulse(history_.instrument(), run_, pulse), 0));
    }
    std::optional<Node> own_times;
    group.events.finish(times_ns, own_times);
    group.events.group().add(kPulseIdLog, ids);
    paths.push_back(group.events.group().path());
  }

  template <class Visit>
  void unpack(Pulse pulse, const Bytes& packed, Visit visit) {
    for (std::span<const uint8_t> blocks = packed.span(); !blocks.empty();) {
      if (!events::unpack_next(blocks, block_))
        throw Error("a block of pulse {} is malformed", pulse);
      visit(Ids(block_.pixels).first(block_.events), Times(block_.tofs_ns).first(block_.events));
    }
  }

  void write_blocks(SourceIndex source, Pulse pulse, const Bytes& blocks, Apart& apart) {
    if (blocks.empty()) return;
    const bool undeclared = run_.undeclared(pulse);
    if (pulses_.empty() && !undeclared)
      throw Error("the run has events but no pulses; --no-events exports the rest");
    // A run from before gaps were recorded counted the events of undeclared pulses. They go with
    // the pulse before.
    const Listing as_stamped{position_of(pulse, 0)};
    const bool binned = run_.is_binned(source, pulse);
    const bool is_monitor = history_.instrument().sources[source].kind == SourceKind::kMonitor;
    const Window& window = run_.window_of(pulse);
    const std::vector<PixelRange>& mask = temporary_masks_[window.settings_version];
    const auto take = [&](bool counted, const Listing& listing, Ids ids, Times tofs_ns) {
      events_ += tofs_ns.size();
      if (tofs_ns.empty()) return;
      if (undeclared && !counted) {
        add(apart.undeclared, pulse, ids, tofs_ns);
      } else if (!counted || is_monitor) {
        list(counted ? groups_.begin()->second : apart.rejected, listing, ids, tofs_ns);
      } else {
        deal(listing, ids, tofs_ns, mask, apart.rejected, apart.masked);
      }
    };
    const auto rule =
        origins_.rule_for(run_.settings.at(window.settings_version).revision, source, pulse);
    if (!rule || !run_.is_live(source, pulse) || pulses_.empty())
      return unpack(pulse, blocks, std::bind_front(take, binned, as_stamped));
    const RecentPulses recent = window.recent_at(pulse);
    unpack(pulse, blocks, [&](Ids ids, Times tofs_ns) {
      sort_by_origin(source, pulse, *rule, recent, ids, tofs_ns);
      for (const Kindred& some : counted_)
        take(true, some.listing, some.events.ids, some.events.tofs_ns);
      take(false, as_stamped, uncounted_.ids, uncounted_.tofs_ns);
    });
  }

  /// Readers take an event's period from the pulse that it is listed under. So if it passed the
  /// flipper in another than its own pulse's, it goes under the next pulse that has that period.
  Listing listing_of(Pulse stamp, uint32_t lag, uint32_t period, int64_t added_ns) const {
    size_t position = position_of(stamp, lag);
    const auto later = std::span(periods_).subspan(position);
    const auto near = later.first(std::min<size_t>(later.size(), RecentPulses::kLags));
    if (const auto same = std::ranges::find(near, period); same != near.end())
      position += same - near.begin();
    if (pulses_[position] == stamp && added_ns == 0) return {position};
    return {position, true, id_of(stamp), added_ns};
  }

  /// Fills `counted_`, with whole flights, and `uncounted_`.
  void sort_by_origin(SourceIndex source, Pulse stamp, const UnwrapRule& rule,
                      const RecentPulses& recent, Ids ids, Times tofs_ns) {
    counted_.clear();
    uncounted_ = {};
    Origins::Path path;
    for (size_t at = 0; at < ids.size(); ++at) {
      if (at == 0 || ids[at] != ids[at - 1]) path = origins_.path_of(source, ids[at]);
      uint32_t lag = rule(tofs_ns[at], path.whole_m).lag;
      if (lag == Unwrapped::kTooOld || !recent.is_declared(lag) || recent.is_vetoed(lag)) {
        uncounted_.ids.push_back(ids[at]);
        uncounted_.tofs_ns.push_back(tofs_ns[at]);
        continue;
      }
      uint32_t period = 0;
      if (!recent.periods.empty()) {
        const double found = origins_.period_of(source, stamp, tofs_ns[at], path, recent);
        period = std::isnan(found) ? recent.period(lag) : static_cast<uint32_t>(found);
      }
      // A flight too long for the file's numbers stays as it was stamped.
      if (tofs_ns[at] + lag * rule.period_ns >= INT32_MAX - 1) lag = 0;
      auto kin = std::ranges::find_if(
          counted_, [&](const Kindred& some) { return some.lag == lag && some.period == period; });
      if (kin == counted_.end()) {
        const int64_t added_ns = std::llround(lag * rule.period_ns);
        kin = counted_.insert(kin, {lag, period, listing_of(stamp, lag, period, added_ns)});
      }
      kin->events.ids.push_back(ids[at]);
      kin->events.tofs_ns.push_back(static_cast<int32_t>(tofs_ns[at] + kin->listing.added_ns));
    }
  }

  /// Adds each stretch of events to the bank that they are from.
  void deal(const Listing& listing, Ids ids, Times tofs_ns, const std::vector<PixelRange>& mask,
            EventGroup& rejects, EventGroup& masked) {
    for (size_t first = 0; first < ids.size();) {
      const bool is_masked = contains(mask, ids[first]);
      const auto [bank, count] = pixels_.leading_bank(leading_alike(mask, ids.subspan(first)));
      const auto group = bank ? groups_.find(*bank) : groups_.end();
      EventGroup& home = group == groups_.end() ? rejects : is_masked ? masked : group->second;
      list(home, listing, ids.subspan(first, count), tofs_ns.subspan(first, count));
      first += count;
    }
  }

  const Node& entry_;
  offline::History& history_;
  const offline::Run& run_;
  const ExportProgress& progress_;
  PixelMap pixels_;
  Origins origins_{history_.instrument(), pixels_};
  /// Whether any part of the run has one, so that events are not listed in the order of stamps.
  bool has_band_ = false;
  std::vector<Kindred> counted_;
  EventList uncounted_;
  /// By version of the settings, what it masks that `pixel_mask` does not.
  std::map<uint64_t, std::vector<PixelRange>> temporary_masks_;
  std::vector<Pulse> pulses_;
  std::vector<uint32_t> periods_;
  std::vector<uint64_t> times_ns_;
  std::optional<Node> times_;
  /// By bank, those of the source being written.
  const Number id_type_ = id_type_of(history_.instrument());
  std::map<uint32_t, EventGroup> groups_;
  uint64_t events_ = 0;
  size_t moved_groups_ = 0;
  WrittenEvents written_;
  events::Block block_;
};

}  // namespace

WrittenEvents write_events(const Node& entry, const std::vector<Node>& homes,
                           const std::map<SourceIndex, Node>& monitors, offline::History& history,
                           const offline::Run& run, bool only_late,
                           const ExportProgress& progress) {
  EventWriter writer(entry, history, run, progress);
  const std::vector<SourceSpec>& sources = history.instrument().sources;
  for (SourceIndex source = 0; source < sources.size(); ++source) {
    if (!sources[source].has_events() || !run.summary.has_source(history.instrument(), source))
      continue;
    if (!only_late) {
      monitors.contains(source) ? writer.write_monitor(source, monitors.at(source))
                                : writer.write_detector(source, homes);
    }
    writer.write_late(source);
  }
  return writer.written();
}

}  // namespace halvard::nexus
