#include "adapters/nexus/feed.hpp"

#include <algorithm>
#include <limits>

namespace halvard::nexus {
namespace {

constexpr size_t kHelpingsAhead = 4;
/// A read from the file, or a thread, costs as much as a few thousand events.
constexpr uint64_t kManyEvents = 16384;

/// Each is from the stream with that number.
using EventsBySource = std::vector<std::pair<size_t, EventList>>;

/// A time that was not known stays so.
void count_from_later(EventList& events, int64_t by_ns) {
  for (int32_t& tof_ns : events.tofs_ns) {
    if (tof_ns != std::numeric_limits<int32_t>::max())
      tof_ns = static_cast<int32_t>(std::clamp<int64_t>(tof_ns - by_ns, INT32_MIN, INT32_MAX));
  }
}

Feed::Helping pack_helping(const Instrument& instrument, const Router& router, Pulse pulse,
                           EventsBySource parts, bool ends_pulse) {
  Feed::Helping helping{.ends_pulse = ends_pulse};
  std::vector<EventList> by_source(instrument.sources.size());
  for (auto& [stream, events] : parts) {
    helping.events += events.tofs_ns.size();
    helping.clamped += std::ranges::count(events.tofs_ns, std::numeric_limits<int32_t>::max());
    router.deal(stream, std::move(events), by_source);
  }
  for (const EventList& events : by_source) {
    helping.batches.push_back(event_batches(pulse, events.ids, events.tofs_ns));
  }
  return helping;
}

}  // namespace

Feed::Feed(const Instrument& instrument, const Recording& recording, const Router& router,
           Pulse first)
    : instrument_(instrument),
      recording_(recording),
      router_(router),
      first_(first),
      places_(recording.streams.size()) {}

Feed::Helping Feed::next() {
  while (helpings_.size() < kHelpingsAhead && pulse_ < recording_.length) start_helping();
  Helping helping = helpings_.front().get();
  helpings_.pop_front();
  return helping;
}

void Feed::start_helping() {
  EventsBySource parts;
  uint64_t room = EventStream::kMaxRead;
  for (size_t stream = 0; stream < places_.size(); ++stream) {
    const std::vector<Slice>& slices = recording_.streams[stream].slices;
    Place& place = places_[stream];
    while (room > 0 && router_.plays(stream) && place.slice < slices.size() &&
           slices[place.slice].pulse == pulse_) {
      const Slice& slice = slices[place.slice];
      const uint64_t count = std::min(slice.count - place.done, room);
      parts.emplace_back(stream, read(stream, slice.first + place.done, count));
      if (slice.earlier_ns != 0) count_from_later(parts.back().second, slice.earlier_ns);
      room -= count;
      place.done = (place.done + count) % slice.count;
      if (place.done == 0) ++place.slice;
    }
  }
  const bool many = EventStream::kMaxRead - room >= kManyEvents;
  helpings_.push_back(std::async(many ? std::launch::async : std::launch::deferred, pack_helping,
                                 std::cref(instrument_), std::cref(router_), first_ + pulse_,
                                 std::move(parts), room > 0));
  if (room > 0) ++pulse_;
}

EventList Feed::read(size_t stream, uint64_t first, uint64_t count) {
  const EventStream& from = recording_.streams[stream];
  if (count >= kManyEvents / 2) return from.read(first, count);
  Place& place = places_[stream];
  if (first < place.ahead_first || first + count > place.ahead_first + place.ahead.tofs_ns.size()) {
    place.ahead = from.read(first, std::min(kManyEvents, from.size - first));
    place.ahead_first = first;
  }
  const auto part = [&](const auto& values) {
    const std::span all(values);
    return all.empty() ? all : all.subspan(first - place.ahead_first, count);
  };
  EventList events;
  events.append(part(place.ahead.ids), part(place.ahead.tofs_ns));
  return events;
}

}  // namespace halvard::nexus
