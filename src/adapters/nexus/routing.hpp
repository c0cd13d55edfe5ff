#pragma once

#include <optional>
#include <vector>

#include "adapters/nexus/replay.hpp"
#include "adapters/nexus/spectrum_map.hpp"
#include "model/instrument/event_distributor.hpp"
#include "model/instrument/pixels.hpp"

namespace halvard::nexus {

/// Decides which of an instrument's sources sends each of a file's events.
class Router {
 public:
  /// Throws `Error` if most of the first events have ids that the instrument lacks, unless
  /// `allow_unknown`. `instrument` and `recording` outlive the router.
  Router(const Instrument& instrument, const Recording& recording, const ReplayOptions& options,
         const Note& note);

  /// Whether the instrument has a source for this one of the recording's streams.
  bool plays(size_t stream) const { return routes_[stream].source.has_value(); }
  /// What the file says that one of the instrument's sources lacked.
  const Gaps& gaps_of(SourceIndex source) const { return gaps_[source]; }
  const std::string& omission_of(SourceIndex source) const { return omissions_[source]; }
  /// The banks that the file has no group of events for, though it has one for their source.
  const std::vector<uint32_t>& absent_banks() const { return absent_banks_; }
  /// Appends `events` to the entries of `by_source`.
  void deal(size_t stream, EventList events, std::vector<EventList>& by_source) const;

 private:
  struct Route {
    /// With `by_id`, only the events whose ids the instrument lacks go there.
    std::optional<SourceIndex> source;
    bool by_id = false;
  };

  /// Makes the sources that the file has no group of events for not live.
  void mark_absent(const Instrument& instrument, const Recording& recording, const Note& note);
  /// By bank, whether the file has a group of events for it.
  std::vector<bool> find_banks(const Instrument& instrument, const Recording& recording) const;
  /// Sets `present` for the banks that have any of `ids`, which are the file's.
  void mark_owners(std::vector<uint32_t> ids, std::vector<bool>& present) const;
  /// The same for those that the file says a detector's stream is for. Returns whether it says.
  bool mark_stated(const Instrument& instrument, const Recording& recording,
                   const EventStream& stream, std::vector<bool>& present) const;
  void route_loss(const Instrument& instrument, const Loss& loss);
  /// Tallies a stream's events that are in no pulse as left out, with the sources they are for.
  void tally_before_pulses(size_t index, const EventStream& stream);
  /// Adds the route of a detector's stream, and returns how many of its first `sample` ids are
  /// known.
  uint64_t route_detector(const EventStream& stream, uint64_t sample);

  EventDistributor event_distributor_;
  PixelMap pixels_;
  /// In order of spectrum. Empty if events carry the instrument's own ids.
  const std::vector<MappedPixel>& spectra_;
  std::vector<Route> routes_;
  /// By source.
  std::vector<Gaps> gaps_;
  std::vector<std::string> omissions_;
  std::vector<uint32_t> absent_banks_;
};

}  // namespace halvard::nexus
