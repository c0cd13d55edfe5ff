#pragma once

#include <map>
#include <msgpack/adaptor/pair.hpp>
#include <string>
#include <utility>
#include <vector>

#include "formats/frame_commit.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard {

/// What becomes of the sensors when the description `now` replaces `before` at a pulse.
std::vector<SensorChange> sensor_changes(const Instrument& first, const Revision& before,
                                         const Revision& now, Pulse at);

/// When sensors were removed, moved or given another unit. It tells apart the sensors that releases
/// up to 14da856 began, which all have generation 0. A source that is behind still fills in windows
/// from before such a change, so readings are judged by window and not dropped.
class SensorLives {
 public:
  /// No window before `oldest_open` will be asked about again.
  void add(const SensorChange& change, Pulse oldest_open);
  /// Whether a reading of generation 0 is of a sensor that has ended by `pulse`. `given_ns` is its
  /// `readings_given_ns`.
  bool has_ended(SourceIndex source, const Reading& reading, int64_t given_ns, Pulse pulse,
                 const Revision& newest) const;
  /// Ends at a pulse the sensors that `now` lacks and that were never seen to end, as in stored
  /// data from before ends were recorded. `readings` are each source's last.
  std::vector<SensorChange> unrecorded_ends(
      const Instrument& first, const Revision& now,
      const std::vector<std::map<std::string, Reading>>& readings, Pulse at) const;

  MSGPACK_DEFINE(changes_)

 private:
  /// By source and name, in order.
  std::map<std::pair<SourceIndex, std::string>, std::vector<SensorChange>> changes_;
};

}  // namespace halvard
