#pragma once

#include "pipeline/frames/frame_state.hpp"
#include "storage/log/client.hpp"

namespace halvard::root {

/// Finds what became of sensors before commits recorded that, as in 8c0f843. It searches the timing
/// stream for the last change of description, and for each back to the oldest reading that may be
/// in force.
class SensorHistory {
 public:
  using Done = std::function<void(std::vector<SensorChange>)>;

  /// `done` gets them in order, as far back as the stream is not lost. The first two references
  /// outlive it.
  SensorHistory(log::Client& log, const Instrument& instrument, const FrameState& frame_state,
                Done done);

 private:
  /// What was ordered as of an entry.
  struct Sight {
    Offset entry;
    Pulse closed;
    Revision revision;
    int64_t received_ns = 0;
    std::vector<PlannedChange> planned;
  };
  /// The last reading of a sensor that has been edited.
  struct Suspect {
    SourceIndex source = 0;
    Reading reading;
    int64_t saved_ns = 0;
  };

  /// Learns when the suspects from `index` on were saved, and then begins the search.
  void date_suspects(size_t index);
  void note_change(const Sight& before);
  void look_at(Offset entry);
  void read(Offset entry, std::function<void(Record)> take);
  void see(Sight sight);
  void finish();

  log::Client& log_;
  const Instrument& instrument_;
  Done done_;
  Pulse oldest_;
  /// The change that is being looked for is after the one, and no later than the other.
  std::optional<Sight> before_;
  Sight since_;
  std::vector<Suspect> suspects_;
  std::vector<SensorChange> changes_;
  /// A source may still hold readings from before the last change, whatever their pulses.
  bool has_last_change_ = false;
  std::unique_ptr<log::Reader> reader_;
};

}  // namespace halvard::root
