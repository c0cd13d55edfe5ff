#include <algorithm>

#include "base/error.hpp"
#include "events/blocks.hpp"
#include "instrument/pixels.hpp"
#include "nexus/export.hpp"
#include "nexus/id_ranges.hpp"
#include "nexus/layout.hpp"

namespace halvard::nexus {
namespace {

constexpr size_t kChunkEvents = size_t{1} << 17;

/// A dataset that is written a whole chunk at a time, or in one piece if it is shorter than one.
template <class T>
class Column {
 public:
  explicit Column(const char* name) : name_(name) {}

  template <class GetGroup>
  void add(std::span<const T> values, GetGroup group) {
    while (!values.empty()) {
      const size_t count = std::min(values.size(), kChunkEvents - buffer_.size());
      buffer_.insert(buffer_.end(), values.begin(), values.begin() + count);
      values = values.subspan(count);
      if (buffer_.size() < kChunkEvents) return;
      if (!dataset_) dataset_ = group().add_dataset(name_, number_of<T>(), {0}, kChunkEvents);
      dataset_->append(buffer_);
      buffer_.clear();
    }
  }

  Node finish(const Node& group) {
    if (!dataset_) return group.add(name_, buffer_);
    dataset_->append(buffer_);
    return *dataset_;
  }

 private:
  const char* name_;
  std::vector<T> buffer_;
  std::optional<Node> dataset_;
};

/// The fields of an NXevent_data. Its group is made when it is first needed.
class EventGroup {
 public:
  EventGroup(std::function<Node()> make_group, bool has_ids)
      : make_group_(std::move(make_group)), has_ids_(has_ids) {}

  uint64_t events() const { return events_; }

  /// `pulse` is a position in the run, and never falls.
  void add(size_t pulse, std::span<const uint32_t> ids, std::span<const int32_t> tofs_ns) {
    index_.resize(pulse + 1, events_);
    events_ += tofs_ns.size();
    if (has_ids_) ids_.add(ids, [this] { return group(); });
    tofs_.add(tofs_ns, [this] { return group(); });
  }

  /// All groups link to one `event_time_zero`, which the first writes.
  void finish(const std::vector<uint64_t>& times_ns, std::optional<Node>& times) {
    index_.resize(times_ns.size(), events_);
    if (has_ids_) ids_.finish(group());
    tofs_.finish(group()).set("units", "ns");
    group().add("event_index", index_);
    if (times) return group().add_link("event_time_zero", *times);
    // With a `start` beside the `offset`, scippnexus would load these as plain integers.
    times = group()
                .add("event_time_zero", times_ns)
                .set("units", "ns")
                .set("offset", "1970-01-01T00:00:00Z");
  }

 private:
  Node group() {
    if (!group_) group_ = make_group_();
    return *group_;
  }

  std::function<Node()> make_group_;
  bool has_ids_;
  std::optional<Node> group_;
  Column<uint32_t> ids_{"event_id"};
  Column<int32_t> tofs_{"event_time_offset"};
  std::vector<uint64_t> index_;
  uint64_t events_ = 0;
};

/// The first few of `ids`, which are all in `mask` or all outside it.
std::span<const uint32_t> leading_alike(const std::vector<PixelRange>& mask,
                                        std::span<const uint32_t> ids) {
  if (mask.empty()) return ids;
  return ids.first(std::ranges::find_if(ids, [&](uint32_t id) { return id != ids[0]; }) -
                   ids.begin());
}

class EventWriter {
 public:
  EventWriter(const Node& entry, recount::History& history, const recount::Run& run,
              const ExportProgress& progress)
      : entry_(entry),
        rejected_(entry.add_group(kRejectedEvents, "NXcollection")),
        masked_(entry.add_group(kMaskedEvents, "NXcollection")),
        history_(history),
        run_(run),
        progress_(progress),
        pixels_(history.instrument()),
        pulses_(for_pulses<Pulse>(run, &PulseInfo::pulse)),
        times_ns_(for_pulses<uint64_t>(
            run, [](const PulseInfo& pulse) { return std::max<int64_t>(pulse.time_ns, 0); })) {
    const std::vector<PixelRange> lasting = lasting_mask(history.instrument(), run);
    for (const auto& [version, settings] : run.settings)
      temporary_masks_[version] = without(settings.mask, lasting);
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
          true);
    }
    write(source, true);
  }

  void write_monitor(SourceIndex source, const Node& monitor) {
    groups_.try_emplace(
        0, [&monitor] { return monitor; }, false);
    write(source, false);
  }

 private:
  /// Entries come in the order saved, so a pulse is held until its source has closed it.
  void write(SourceIndex source, bool has_ids) {
    const std::string& name = history_.instrument().sources[source].name;
    EventGroup rejects([&] { return rejected_.add_group(name, "NXevent_data"); }, has_ids);
    EventGroup masked([&] { return masked_.add_group(name, "NXevent_data"); }, has_ids);
    std::multimap<Pulse, Bytes> open;
    const auto close_before = [&](Pulse closed) {
      for (; !open.empty() && open.begin()->first < closed; open.erase(open.begin())) {
        write_blocks(open.begin()->first, open.begin()->second.span(), has_ids, rejects, masked);
      }
    };
    const uint64_t before = events_;
    read_source(history_, run_, source, [&](const Record& record, const Bytes& blocks) {
      open.emplace(record.pulse, blocks);
      close_before(record.closed);
      progress_(events_);
    });
    close_before(Pulse::max());
    const std::vector<Tallies>& tallies = run_.summary.exposure.tallies;
    const uint64_t expected = source < tallies.size() ? tallies[source].saved : 0;
    if (events_ - before != expected) {
      throw Error("source '{}' has {} events in the log, but {} in the run's totals", name,
                  events_ - before, expected);
    }
    for (auto& [bank, group] : groups_) group.finish(times_ns_, times_);
    if (rejects.events() > 0) rejects.finish(times_ns_, times_);
    if (masked.events() > 0) masked.finish(times_ns_, times_);
    groups_.clear();
  }

  void write_blocks(Pulse pulse, std::span<const uint8_t> blocks, bool has_ids, EventGroup& rejects,
                    EventGroup& masked) {
    if (blocks.empty()) return;
    if (pulses_.empty())
      throw Error("the run has events but no pulses; --no-events exports the rest");
    // Events of a pulse ID that the timing system skipped have no time. They go with the pulse
    // before.
    const size_t position =
        std::max<ptrdiff_t>(std::ranges::upper_bound(pulses_, pulse) - pulses_.begin(), 1) - 1;
    const bool vetoed = run_.vetoed(pulse);
    const std::vector<PixelRange>& mask = temporary_masks_[run_.window_of(pulse).settings_version];
    while (!blocks.empty()) {
      if (!events::unpack_next(blocks, block_))
        throw Error("a block of pulse {} is malformed", pulse);
      events_ += block_.events;
      const auto ids = std::span(block_.pixels).first(block_.events);
      const auto tofs_ns = std::span(block_.tofs_ns).first(block_.events);
      if (vetoed || !has_ids) {
        (vetoed ? rejects : groups_.begin()->second).add(position, ids, tofs_ns);
      } else {
        deal(position, ids, tofs_ns, mask, rejects, masked);
      }
    }
  }

  /// Adds each stretch of events to the bank that they are from.
  void deal(size_t position, std::span<const uint32_t> ids, std::span<const int32_t> tofs_ns,
            const std::vector<PixelRange>& mask, EventGroup& rejects, EventGroup& masked) {
    for (size_t first = 0; first < ids.size();) {
      const bool is_masked = contains(mask, ids[first]);
      const auto [bank, count] = pixels_.leading_bank(leading_alike(mask, ids.subspan(first)));
      const auto group = bank ? groups_.find(*bank) : groups_.end();
      (group == groups_.end() ? rejects
       : is_masked            ? masked
                              : group->second)
          .add(position, ids.subspan(first, count), tofs_ns.subspan(first, count));
      first += count;
    }
  }

  const Node& entry_;
  Node rejected_;
  Node masked_;
  recount::History& history_;
  const recount::Run& run_;
  const ExportProgress& progress_;
  PixelMap pixels_;
  /// By version of the settings, what it masks that `pixel_mask` does not.
  std::map<uint64_t, std::vector<PixelRange>> temporary_masks_;
  std::vector<Pulse> pulses_;
  std::vector<uint64_t> times_ns_;
  std::optional<Node> times_;
  /// By bank, those of the source being written.
  std::map<uint32_t, EventGroup> groups_;
  uint64_t events_ = 0;
  events::Block block_;
};

}  // namespace

void write_events(const Node& entry, const std::vector<Node>& homes,
                  const std::map<SourceIndex, Node>& monitors, recount::History& history,
                  const recount::Run& run, const ExportProgress& progress) {
  EventWriter writer(entry, history, run, progress);
  const std::vector<SourceSpec>& sources = history.instrument().sources;
  for (SourceIndex source = 0; source < sources.size(); ++source) {
    if (sources[source].kind == SourceKind::kDetector) writer.write_detector(source, homes);
  }
  for (const auto& [source, monitor] : monitors) writer.write_monitor(source, monitor);
}

}  // namespace halvard::nexus
