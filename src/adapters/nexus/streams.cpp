// Which of a file's groups of events are neutrons, and whose.

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/recording.hpp"
#include "base/error.hpp"

namespace halvard::nexus {
namespace {

using Kind = EventStream::Kind;

/// How many of each group's first events are compared with the others'.
constexpr uint64_t kComparedEvents = 100'000;
/// Banks may have a few stray ids in common, such as 0 for an event that was not placed.
constexpr size_t kMostStrayIds = 7;

bool is_named(const EventGroupPlace& place, const std::string& name) {
  return std::ranges::any_of(place.paths, [&](const std::string& path) {
    return path == name || path.ends_with("/" + name);
  });
}

/// Nothing unless the events are a monitor's. A class says more than a name.
std::optional<std::string> monitor_name(const Contents& contents, const EventGroupPlace& place) {
  const std::optional<Node> monitor = monitor_of(place.group);
  if (!monitor || place.component == "NXlog") return std::nullopt;
  if (is_export(contents.entry) && place.component != "NXmonitor") return std::nullopt;
  const std::string stem = without_events_suffix(name_of(place.group));
  if (place.component != "NXmonitor" && event_ids_of(place.group) &&
      std::ranges::any_of(contents.detectors, [&](const Node& detector) {
        return name_of(detector) == stem && pixel_numbers_of(detector);
      })) {
    return std::nullopt;
  }
  return monitor->attribute("NX_class") == "NXmonitor" ? name_of(*monitor) : stem;
}

/// Whether `--events` names another group of the same monitor, and not this one.
bool is_passed_over(const Contents& contents, const EventGroupPlace& place,
                    const std::string& monitor, const ReadOptions& options) {
  const auto is_chosen = [&](const EventGroupPlace& one) {
    return std::ranges::any_of(options.events,
                               [&](const auto& name) { return is_named(one, name); });
  };
  return !is_chosen(place) && std::ranges::any_of(contents.event_groups, [&](const auto& other) {
    return is_chosen(other) && monitor_name(contents, other) == monitor;
  });
}

/// Why a group that is no monitor's is not a detector's either. Empty if it is one.
std::string why_left_out(const EventGroupPlace& place, const ReadOptions& options, bool exported) {
  const auto named = [&](const std::string& name) { return is_named(place, name); };
  if (!options.events.empty())
    return std::ranges::any_of(options.events, named) ? "" : "--events does not name it";
  if (exported) return "";
  if (named("bank_error_events") || named("bank_unmapped_events"))
    return "the facility could give them no pixel";
  if (named("hits") && place.group.parent().find("neutrons"))
    return "they are the raw hits from which the neutrons were found";
  if (!place.component.empty() && place.component != "NXdetector")
    return fmt::format("they belong to an {}, not to a detector", place.component);
  return "";
}

void refuse_weights(const EventStream& stream) {
  const std::optional<Node> weights =
      find_any(stream.group, {"event_weight", "event_weights", "weight", "weights"});
  if (!weights || weights->size() < stream.size) return;
  std::vector<double> values;
  for (uint64_t first = 0; first < stream.size; first += values.size()) {
    values.resize(std::min(stream.size - first, EventStream::kMaxRead));
    weights->read(first, std::span(values));
    if (std::ranges::any_of(values, [](double weight) { return weight != 1; }))
      weights->fail("the events have weights, and Halvard counts each event as one neutron");
  }
}

/// The events of a detector that has one pixel need no ids.
uint32_t only_id_of(const Node& group) {
  for (const Node& detector : {group, group.parent()}) {
    const std::optional<Node> numbers = pixel_numbers_of(detector);
    if (numbers && numbers->size() == 1) return numbers->read<uint32_t>()[0];
  }
  group.fail("it has no event_id, and belongs to no NXmonitor or detector of one pixel");
}

void check_fields(EventStream& stream) {
  if (!stream.offsets.holds_numbers() || stream.offsets.shape().size() != 1)
    stream.offsets.fail("it must be a list of numbers");
  const bool growing = stream.group.is_being_written();
  if (stream.kind == Kind::kDetector && stream.size > 0 &&
      (!stream.ids || (stream.ids->size() == 0 && !growing))) {
    stream.ids.reset();
    stream.only_id = only_id_of(stream.group);
  }
  if (stream.ids && growing) {
    stream.size = std::min(stream.size, stream.ids->size());
  } else if (stream.ids && stream.ids->shape() != stream.offsets.shape()) {
    stream.group.fail(
        fmt::format("it has {} ids for {} times of flight", stream.ids->size(), stream.size));
  }
  if (!growing) stream.offsets.require_stored();
  if (!growing && stream.ids) stream.ids->require_stored();
  refuse_weights(stream);
}

bool share_a_pulse(const EventStream& one, const EventStream& other) {
  return std::ranges::any_of(one.slices, [&](const Slice& slice) {
    return std::ranges::binary_search(other.slices, slice.pulse, {}, &Slice::pulse);
  });
}

void refuse_shared_pulses(const EventStream& one, const EventStream& other, std::string_view what) {
  if (!share_a_pulse(one, other)) return;
  throw Error(
      "{} and {} have events of the same {} and pulses, so one may repeat the other; name the "
      "groups to count with --events",
      one.group.path(), other.group.path(), what);
}

void refuse_repeated_detectors(const Recording& recording) {
  std::unordered_map<uint32_t, const EventStream*> owners;
  std::map<const EventStream*, PixelRange> spans;
  for (const EventStream& stream : recording.streams) {
    if (stream.kind != Kind::kDetector || stream.size == 0) continue;
    std::vector<uint32_t> ids = stream.read(0, std::min(stream.size, kComparedEvents)).ids;
    std::ranges::sort(ids);
    ids.erase(std::ranges::unique(ids).begin(), ids.end());
    std::map<const EventStream*, size_t> shared;
    for (const uint32_t id : ids) ++shared[owners.emplace(id, &stream).first->second];
    // Few events in a large detector may have no pixel in common, though they lie among each other.
    const uint32_t middle = ids[ids.size() / 2];
    for (const auto& [other, span] : spans) {
      const size_t count = shared[other];
      const bool overlap =
          count > kMostStrayIds || (count * 10 >= ids.size() && (count > 1 || ids.size() == 1));
      const bool mingled = span.first <= middle && middle <= span.last &&
                           stream.group.parent().path() == other->group.parent().path() &&
                           stream.group.parent().attribute("NX_class") == "NXdetector";
      if (overlap || mingled) refuse_shared_pulses(*other, stream, "pixels");
    }
    spans[&stream] = {ids[ids.size() / 10], ids[ids.size() - 1 - ids.size() / 10]};
  }
}

}  // namespace

void open_streams(Recording& recording, const ReadOptions& options, const Note& note) {
  const std::vector<EventGroupPlace>& places = recording.contents.event_groups;
  for (const std::string& name : options.events) {
    if (std::ranges::none_of(places, [&](const auto& place) { return is_named(place, name); }))
      throw Error("--events names '{}', and the file has no such group of events", name);
  }
  const bool exported = is_export(recording.contents.entry);
  for (const EventGroupPlace& place : places) {
    const Node& group = place.group;
    const std::optional<Node> offsets = time_offsets_of(group);
    if (!offsets || (offsets->size() == 0 && !group.find("event_time_zero"))) continue;
    EventStream stream{Kind::kDetector,     name_of(group), group,
                       event_ids_of(group), *offsets,       offsets->size()};
    // A bank may have the name of one of these collections.
    const std::string apart = exported && place.component.empty() ? group.parent().name() : "";
    if (apart == kRejectedEvents) {
      stream.kind = Kind::kRejected;
    } else if (apart == kMaskedEvents) {
      stream.kind = Kind::kMasked;
    } else if (apart == kUndeclaredEvents) {
      stream.kind = Kind::kUndeclared;
    } else if (apart == kLateEvents || apart == kUnplacedEvents) {
      continue;
    } else if (const std::optional<std::string> monitor = monitor_name(recording.contents, place)) {
      if (is_passed_over(recording.contents, place, *monitor, options)) continue;
      stream.kind = Kind::kMonitor;
      stream.name = *monitor;
      stream.ids.reset();
    } else if (const std::string cause = why_left_out(place, options, exported); !cause.empty()) {
      if (stream.size > 0)
        note(
            fmt::format("{}: its {} events are left out, as {}", group.path(), stream.size, cause));
      continue;
    }
    check_fields(stream);
    recording.streams.push_back(std::move(stream));
  }
  if (recording.streams.empty()) {
    throw Error(
        "{} has no events of a detector or a monitor; --events takes a group as a detector's",
        options.file.string());
  }
}

void refuse_repeated_events(const Recording& recording, const ReadOptions& options) {
  if (options.events.empty()) refuse_repeated_detectors(recording);
  std::multimap<std::string, const EventStream*> monitors;
  for (const EventStream& stream : recording.streams) {
    if (stream.kind != Kind::kMonitor) continue;
    for (auto [other, end] = monitors.equal_range(stream.name); other != end; ++other)
      refuse_shared_pulses(*other->second, stream, "monitor");
    monitors.emplace(stream.name, &stream);
  }
}

}  // namespace halvard::nexus
